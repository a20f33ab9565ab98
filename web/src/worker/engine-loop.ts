import type { DatagramBatch } from "../carrier/datagram-batch.js";
import type { LinkCommands } from "../engine-api/paths.js";
import type { CreateEngine, Engine } from "../engine-module.js";

declare const createGalewrightEngine: (...parameters: Parameters<CreateEngine>) => Promise<Omit<Engine, "advance">>;

/** The exports of internal/peer/browser/wasm/datagrams.go. */
interface ModuleExports {
  mem: WebAssembly.Memory;
  allocateIncomingBatch(size: number): number;
  advance(): number;
  getOutgoingSize(): number;
  takeOutgoingBatch(): number;
}

/** A call can grow the module's memory, which detaches its buffer, so each view is made after the call. */
function advanceModule(exports: ModuleExports, links: LinkCommands, incoming: Uint8Array): number {
  if (incoming.length > 0) {
    const address = exports.allocateIncomingBatch(incoming.length) >>> 0;
    new Uint8Array(exports.mem.buffer, address).set(incoming);
  }
  const delayMs = exports.advance();
  const size = exports.getOutgoingSize();
  if (size > 0) {
    const address = exports.takeOutgoingBatch() >>> 0;
    links.sendDatagrams(new Uint8Array(exports.mem.buffer, address, size));
  }
  return delayMs;
}

/** Starts the WebAssembly module. If it exits, the worker reports an uncaught error to the page. */
export async function loadEngineModule(module: WebAssembly.Module): Promise<CreateEngine> {
  if (!("RTCDataChannel" in globalThis)) throw new Error("galewright: this browser lacks RTCDataChannel in workers");
  const runtime = new Go();
  const instance = await WebAssembly.instantiate(module, runtime.importObject);
  void runtime.run(instance).finally((): void => reportError(new Error("the engine's WebAssembly module exited")));
  const exports = instance.exports as unknown as ModuleExports;
  return async (...parameters: Parameters<CreateEngine>): Promise<Engine> => ({
    ...(await createGalewrightEngine(...parameters)),
    advance: advanceModule.bind(undefined, exports, parameters[1].links),
  });
}

/** Advances the engine after each group of events and at its deadline. */
export class EngineLoop {
  private timer: ReturnType<typeof setTimeout> | undefined;
  private isAdvanceQueued: boolean = false;
  private readonly handleTimer = (): void => this.advanceEngine();

  constructor(
    private readonly engine: Engine,
    private readonly incoming: DatagramBatch,
  ) {}

  /** Returns the engine for passing events in the current task, and queues an advance. */
  enterEngine(): Engine {
    if (!this.isAdvanceQueued) {
      this.isAdvanceQueued = true;
      clearTimeout(this.timer);
      // It fires behind the events that already wait.
      this.timer = setTimeout(this.handleTimer);
    }
    return this.engine;
  }

  advanceEngine(): void {
    this.isAdvanceQueued = false;
    clearTimeout(this.timer);
    const delayMs = this.engine.advance(this.incoming.takeRecords());
    if (delayMs < Infinity) this.timer = setTimeout(this.handleTimer, Math.ceil(delayMs));
  }
}
