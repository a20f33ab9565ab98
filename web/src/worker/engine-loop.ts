import type { DatagramBatch } from "../carrier/datagram-batch.js";
import type { CreateEngine, Engine } from "../engine-module.js";

declare const createGalewrightEngine: CreateEngine;

/** Starts the WebAssembly module. If it exits, the worker reports an uncaught error to the page. */
export async function loadEngineModule(module: WebAssembly.Module): Promise<CreateEngine> {
  if (!("RTCDataChannel" in globalThis)) throw new Error("galewright: this browser lacks RTCDataChannel in workers");
  const runtime = new Go();
  const instance = await WebAssembly.instantiate(module, runtime.importObject);
  void runtime.run(instance).finally((): void => reportError(new Error("the engine's WebAssembly module exited")));
  return createGalewrightEngine;
}

/** Advances the engine after each group of events and at its deadline. */
export class EngineLoop {
  private timer: ReturnType<typeof setTimeout> | undefined;
  private advanceQueued: boolean = false;
  private readonly timerFired = (): void => this.advanceEngine();

  constructor(
    private readonly engine: Engine,
    private readonly incoming: DatagramBatch,
  ) {}

  /** Returns the engine for passing events in the current task, and queues an advance. */
  enterEngine(): Engine {
    if (!this.advanceQueued) {
      this.advanceQueued = true;
      clearTimeout(this.timer);
      // It fires behind the events that already wait.
      this.timer = setTimeout(this.timerFired);
    }
    return this.engine;
  }

  advanceEngine(): void {
    this.advanceQueued = false;
    clearTimeout(this.timer);
    const delayMs = this.engine.advance(this.incoming.takeSize());
    if (delayMs !== null) this.timer = setTimeout(this.timerFired, Math.ceil(delayMs));
  }
}
