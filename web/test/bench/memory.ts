import { readFile } from "node:fs/promises";
import type { CDPSession, Page, WebWorker } from "puppeteer-core";
import type { Role } from "../../src/index.js";
import type { Call } from "../support/call.js";
import type { EnvironmentOptions } from "../support/environment.js";
import type { Network } from "../support/network.js";

const MIB = 2 ** 20;
/** A Chromium process belongs to the first type whose pattern matches its command line. */
const PROCESS_TYPES: Record<string, RegExp> = {
  renderer: /--type=renderer/,
  network: /NetworkService/,
  utility: /--type=/,
  browser: /--user-data-dir=/,
};

/** Resolves to the worker's instance of Go's wasm_exec.js at the next call into the engine. */
const FIND_RUNTIME_SCRIPT = `new Promise((resolve) => {
  const resume = Go.prototype._resume;
  Go.prototype._resume = function () {
    Go.prototype._resume = resume;
    resolve(this);
    this._resume();
  };
})`;

/** The probe is omitted, because its canvases fill about 500 MiB of Chromium's shared memory. */
export const MEMORY_OPTIONS: EnvironmentOptions = {
  browsers: { field: "chromium", expert: "chromium" },
  initScript: "",
};

type Sizes = Record<string, number>;

/** Returns the anonymous and shared-memory PSS. Mapped files are excluded: other browsers change their share. */
async function measureProcesses(network: Network, role: Role): Promise<Sizes> {
  const sizes: Sizes = { total: 0, renderer: 0, network: 0, utility: 0, browser: 0 };
  for (const processId of await network.listProcessIds(role)) {
    const readProcessFile = (name: string): Promise<string> =>
      readFile(`/proc/${processId}/${name}`, "utf8").catch((): string => "");
    const commandLine = await readProcessFile("cmdline");
    const type = Object.keys(PROCESS_TYPES).find((name: string): boolean => !!PROCESS_TYPES[name]?.test(commandLine));
    if (!type) continue;
    for (const [, sizeKib] of (await readProcessFile("smaps_rollup")).matchAll(/Pss_(?:Anon|Shmem):\s*(\d+)/g)) {
      for (const name of ["total", type]) sizes[name] = (sizes[name] ?? 0) + 1024 * Number(sizeKib);
    }
  }
  return sizes;
}

/** Returns the size of JavaScript objects, DOM objects and ArrayBuffers, garbage included. */
async function measureHeap(session: CDPSession): Promise<number> {
  const { usedSize, embedderHeapUsedSize, backingStorageSize } = await session.send("Runtime.getHeapUsage");
  return usedSize + embedderHeapUsedSize + backingStorageSize;
}

function findWorker(page: Page, name: string): WebWorker {
  const worker = page.workers().find((candidate: WebWorker): boolean => candidate.url().endsWith(`/${name}.js`));
  if (!worker) throw new Error(`the page has no worker ${name}.js`);
  return worker;
}

async function createPeerMeter(network: Network, role: Role, page: Page): Promise<() => Promise<Sizes>> {
  const pageSession = await page.createCDPSession();
  const engineWorker = findWorker(page, "engine-worker");
  const runtime = await engineWorker.evaluateHandle(FIND_RUNTIME_SCRIPT);
  return async (): Promise<Sizes> => ({
    ...(await measureProcesses(network, role)),
    pageHeap: await measureHeap(pageSession),
    engineHeap: await measureHeap(engineWorker.client),
    storageHeap: await measureHeap(findWorker(page, "storage-worker").client),
    wasm: await runtime.evaluate((go: unknown): number => (go as { mem: DataView }).mem.byteLength),
  });
}

export type PrintMemory = (labels: Record<string, string | number>) => Promise<void>;

/** The result prints one CSV row for each Chromium peer: the elapsed seconds, `labels`, and sizes in MiB. */
export async function createMemoryPrinter(network: Network, call: Call): Promise<PrintMemory> {
  const meters = {
    field: await createPeerMeter(network, "field", call.field.page),
    expert: await createPeerMeter(network, "expert", call.expert.page),
  };
  const startTime = Date.now();
  let hasHeader = false;
  return async (labels: Record<string, string | number>): Promise<void> => {
    const seconds = Math.round((Date.now() - startTime) / 1000);
    for (const [role, measurePeer] of Object.entries(meters)) {
      const row: Record<string, string | number> = { role, seconds, ...labels };
      for (const [name, size] of Object.entries(await measurePeer())) row[name] = (size / MIB).toFixed(1);
      if (!hasHeader) console.log(Object.keys(row).join());
      hasHeader = true;
      console.log(Object.values(row).join());
    }
  };
}
