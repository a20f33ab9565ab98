// Replays and trims the redo log for a page that may have no session, and so no storage worker.

import { releaseProxy, wrap, type Remote } from "comlink";
import { retryLoad, sleep, waitForWorker } from "../loading.js";
import { cacheUntilFailure, logFailure } from "./errors.js";
import { listExpiredEntries, listLostEntries } from "./redo-log.js";
import type { SessionStore } from "./session-store.js";

export function createStorageWorker(): Worker {
  return new Worker(new URL("./storage-worker.js", import.meta.url), { type: "module" });
}

async function runInWorker(use: (store: Remote<SessionStore>) => Promise<void>, loadTimeoutMs: number): Promise<void> {
  const worker = createStorageWorker();
  const { port1, port2 } = new MessageChannel();
  const store = wrap<SessionStore>(port2);
  try {
    await waitForWorker(worker, "storage-worker.js", sleep(loadTimeoutMs));
    worker.postMessage(port1, [port1]);
    await use(store);
  } finally {
    // This use keeps `store` alive. Comlink closes the port of a garbage collected proxy, even during a call.
    store[releaseProxy]();
    worker.terminate();
  }
}

const recoverOnce = cacheUntilFailure(async (): Promise<void> => {
  if ((await listExpiredEntries()).length > 0) {
    const trimLog = (store: Remote<SessionStore>): Promise<void> => store.trimRedoLog();
    void retryLoad(runInWorker.bind(undefined, trimLog)).catch(logFailure("trim the redo log"));
  }
  const replayLog = (store: Remote<SessionStore>): Promise<void> => store.recoverEntries();
  if ((await listLostEntries()).length > 0) await retryLoad(runInWorker.bind(undefined, replayLog));
});

/** A failure must not hide the other files, whose deletion may be its remedy. The next call tries again. */
export function recoverStoredFiles(): Promise<void> {
  return recoverOnce().catch((error: unknown): void => console.warn("galewright: cannot replay the redo log:", error));
}
