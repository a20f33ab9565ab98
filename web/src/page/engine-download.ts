import { LoadError, retryLoad, sleep } from "../loading.js";
import { consumeStream } from "../streams.js";

/** The size of engine.wasm, which scripts/build.ts inserts. A compressed response does not state it. */
declare const ENGINE_MODULE_SIZE: number;
/** Its SHA-256, in Base64. */
declare const ENGINE_MODULE_DIGEST: string;

/** The compilation, which later sessions of the page share. */
let compilation: Promise<WebAssembly.Module> | undefined;

const CHECK_INTERVAL_MS = 1000;
/** A browser accepts a range only uncompressed, which is about this many times larger. */
const COMPRESSION_RATIO = 5;

/** What the attempts of one download share. Sizes count uncompressed bytes. */
interface PartialModule {
  blocks: Uint8Array<ArrayBuffer>[];
  size: number;
  /** The bytes that were received and then discarded. */
  discardedSize: number;
  /** False once the server has answered with an unusable range. */
  isResumable: boolean;
}

/** One attempt to download and compile the module. */
class ModuleDownload {
  private readonly url = new URL("./engine.wasm", import.meta.url);
  private readonly cancellation = new AbortController();
  private loadedSize: number = 0;
  private progressedAt: number = performance.now();
  private hasEnded: boolean = false;

  constructor(
    private readonly partial: PartialModule,
    private readonly onProgress: ((ratio: number) => void) | undefined,
    private readonly idleTimeoutMs: number,
  ) {}

  async compileModule(): Promise<WebAssembly.Module> {
    void this.abortIfDead();
    try {
      const response = await fetch(this.url, { signal: this.cancellation.signal, ...this.buildRangeOptions() });
      if (response.status === 416) this.partial.isResumable = false;
      const type = response.headers.get("Content-Type") ?? "";
      if (!response.ok || type.toLowerCase() !== "application/wasm")
        throw new Error(`status ${response.status} and type "${type}", expected 200 and "application/wasm"`);
      if (response.status === 206) return await this.compileRemainder(response);
      this.discardBlocks();
      const [, compiled] = await Promise.allSettled([
        this.collectBlocks(response.clone()),
        WebAssembly.compileStreaming(response),
      ]);
      if (compiled.status === "rejected") throw compiled.reason;
      return compiled.value;
    } catch (cause: unknown) {
      // Firefox can end a truncated response without an error, so the size tells whether the network has failed.
      throw this.partial.size < ENGINE_MODULE_SIZE ? new LoadError("engine.wasm", cause, this.loadedSize > 0) : cause;
    } finally {
      this.hasEnded = true;
    }
  }

  /** Resumes if that is cheaper than a compressed restart, or if a restart has failed too. */
  private buildRangeOptions(): RequestInit {
    const { size, discardedSize, isResumable } = this.partial;
    const resumes =
      isResumable &&
      size > 0 &&
      (discardedSize > 0 || ENGINE_MODULE_SIZE - size < ENGINE_MODULE_SIZE / COMPRESSION_RATIO);
    return resumes ? { cache: "no-store", headers: { Range: `bytes=${size}-` } } : {};
  }

  private async compileRemainder(response: Response): Promise<WebAssembly.Module> {
    // Some servers apply the range to the compressed file.
    if (!response.headers.has("Content-Encoding")) {
      await Promise.allSettled([this.collectBlocks(response)]);
      if (
        this.partial.size < ENGINE_MODULE_SIZE &&
        response.headers.get("Content-Range")?.endsWith(`/${ENGINE_MODULE_SIZE}`)
      )
        throw new Error(`the response ended at offset ${this.partial.size}`);
      const module = this.joinBlocks();
      const digest = new Uint8Array(await crypto.subtle.digest("SHA-256", module));
      if (btoa(String.fromCharCode(...digest)) === ENGINE_MODULE_DIGEST) return WebAssembly.compile(module);
    }
    this.partial.isResumable = false;
    this.cancellation.abort();
    this.discardBlocks();
    throw new Error("the range does not continue the received part");
  }

  private joinBlocks(): Uint8Array<ArrayBuffer> {
    const module = new Uint8Array(this.partial.size);
    let offset = 0;
    for (const block of this.partial.blocks) {
      module.set(block, offset);
      offset += block.length;
    }
    return module;
  }

  private discardBlocks(): void {
    Object.assign(this.partial, { blocks: [], size: 0, discardedSize: this.partial.discardedSize + this.partial.size });
  }

  private async collectBlocks({ body }: Response): Promise<void> {
    if (!body) return;
    await consumeStream(body.getReader(), (block: Uint8Array<ArrayBuffer>): void => {
      this.progressedAt = performance.now();
      this.loadedSize += block.length;
      this.partial.size += block.length;
      this.partial.blocks.push(block);
      this.onProgress?.(Math.min(this.partial.size / ENGINE_MODULE_SIZE, 1));
    });
  }

  /**
   * A connection from an address that is gone stays silent for ever, but one that only suffers an outage resumes. So a
   * download that has begun is aborted only if it stays silent after its server has answered another request.
   */
  private async abortIfDead(): Promise<void> {
    while (!this.hasEnded) {
      await sleep(CHECK_INTERVAL_MS);
      const { loadedSize } = this;
      if (performance.now() - this.progressedAt < this.idleTimeoutMs / 2) continue;
      if (loadedSize > 0 && !(await this.probeServer())) continue;
      // TCP's backoff can last as long as the outage did.
      await sleep(Math.min(performance.now() - this.progressedAt, 2 * this.idleTimeoutMs));
      if (loadedSize === this.loadedSize && this.partial.size < ENGINE_MODULE_SIZE)
        this.cancellation.abort(new Error("the connection is silent"));
    }
  }

  private async probeServer(): Promise<boolean> {
    const request = { method: "HEAD", cache: "no-store", signal: AbortSignal.timeout(this.idleTimeoutMs) } as const;
    return (await fetch(this.url, request).catch((): null => null)) !== null;
  }
}

/** Downloads and compiles the engine. On a slow link this takes most of a first join, so it starts before all else. */
export function compileEngine(onProgress?: (ratio: number) => void): Promise<WebAssembly.Module> {
  if (compilation) return compilation;
  const partial: PartialModule = { blocks: [], size: 0, discardedSize: 0, isResumable: true };
  compilation = retryLoad((timeoutMs: number): Promise<WebAssembly.Module> =>
    new ModuleDownload(partial, onProgress, timeoutMs).compileModule(),
  );
  compilation.catch((): void => void (compilation = undefined));
  return compilation;
}
