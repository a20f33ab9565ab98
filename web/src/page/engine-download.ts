import { consumeStream } from "../streams.js";

/** The size of engine.wasm, which scripts/build.ts inserts. A compressed response does not state it. */
declare const ENGINE_MODULE_SIZE: number;

/** The compilation, which later sessions of the page share. */
let compilation: Promise<WebAssembly.Module> | undefined;

async function downloadModule(onProgress: ((ratio: number) => void) | undefined): Promise<WebAssembly.Module> {
  const response = await fetch(new URL("./engine.wasm", import.meta.url));
  const copy = onProgress && response.clone().body;
  let loadedSize = 0;
  if (copy) {
    void consumeStream(copy.getReader(), ({ length }: Uint8Array): void =>
      onProgress(Math.min((loadedSize += length) / ENGINE_MODULE_SIZE, 1)),
    );
  }
  return WebAssembly.compileStreaming(response);
}

/** Downloads and compiles the engine. On a slow link this takes most of a first join, so it starts before all else. */
export function compileEngine(onProgress?: (ratio: number) => void): Promise<WebAssembly.Module> {
  if (compilation) return compilation;
  compilation = downloadModule(onProgress);
  compilation.catch((): void => void (compilation = undefined));
  return compilation;
}
