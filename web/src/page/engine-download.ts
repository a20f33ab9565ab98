import { LoadError, retryLoad, sleep } from "../loading.js";
import { consumeStream } from "../streams.js";

/** The size of engine.wasm, which scripts/build.ts inserts. A compressed response does not state it. */
declare const ENGINE_MODULE_SIZE: number;

/** The compilation, which later sessions of the page share. */
let compilation: Promise<WebAssembly.Module> | undefined;

const CHECK_INTERVAL_MS = 1000;

/** One attempt to download and compile the module. */
class ModuleDownload {
  private readonly url = new URL("./engine.wasm", import.meta.url);
  private readonly cancellation = new AbortController();
  private loadedSize: number = 0;
  private progressedAt: number = performance.now();
  private hasEnded: boolean = false;

  constructor(
    private readonly onProgress: ((ratio: number) => void) | undefined,
    private readonly idleTimeoutMs: number,
  ) {}

  async compileModule(): Promise<WebAssembly.Module> {
    void this.abortIfDead();
    try {
      const response = await fetch(this.url, { signal: this.cancellation.signal });
      const type = response.headers.get("Content-Type") ?? "";
      if (!response.ok || type.toLowerCase() !== "application/wasm")
        throw new Error(`status ${response.status} and type "${type}", expected 200 and "application/wasm"`);
      const [, compiled] = await Promise.allSettled([
        this.countBytes(response.clone()),
        WebAssembly.compileStreaming(response),
      ]);
      if (compiled.status === "rejected") throw compiled.reason;
      return compiled.value;
    } catch (cause: unknown) {
      // Firefox can end a truncated response without an error, so the size tells whether the network has failed.
      throw this.loadedSize < ENGINE_MODULE_SIZE ? new LoadError("engine.wasm", cause, this.loadedSize > 0) : cause;
    } finally {
      this.hasEnded = true;
    }
  }

  private async countBytes({ body }: Response): Promise<void> {
    if (!body) return;
    await consumeStream(body.getReader(), ({ length }: Uint8Array): void => {
      this.progressedAt = performance.now();
      this.loadedSize += length;
      this.onProgress?.(Math.min(this.loadedSize / ENGINE_MODULE_SIZE, 1));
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
      if (loadedSize === this.loadedSize && loadedSize < ENGINE_MODULE_SIZE)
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
  compilation = retryLoad((timeoutMs: number): Promise<WebAssembly.Module> =>
    new ModuleDownload(onProgress, timeoutMs).compileModule(),
  );
  compilation.catch((): void => void (compilation = undefined));
  return compilation;
}
