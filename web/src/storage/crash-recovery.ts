// Replays the redo log for a page that may have no session, and so no storage worker.

import { releaseProxy, wrap } from "comlink";
import { retryLoad, sleep, waitForWorker } from "../loading.js";
import { cacheUntilFailure } from "./errors.js";
import { deleteExpiredLogs, listLostEntries } from "./redo-log.js";
import type { SessionStore } from "./session-store.js";

export function createStorageWorker(): Worker {
  return new Worker(new URL("./storage-worker.js", import.meta.url), { type: "module" });
}

async function replayInWorker(loadTimeoutMs: number): Promise<void> {
  const worker = createStorageWorker();
  const { port1, port2 } = new MessageChannel();
  const store = wrap<SessionStore>(port2);
  try {
    await waitForWorker(worker, "storage-worker.js", sleep(loadTimeoutMs));
    worker.postMessage(port1, [port1]);
    await store.recoverEntries();
  } finally {
    // This use keeps `store` alive. Comlink closes the port of a garbage collected proxy, even during a call.
    store[releaseProxy]();
    worker.terminate();
  }
}

const recoverOnce = cacheUntilFailure(async (): Promise<void> => {
  await deleteExpiredLogs();
  if ((await listLostEntries()).length > 0) await retryLoad(replayInWorker);
});

/** A failure must not hide the other files, whose deletion may be its remedy. The next call tries again. */
export function recoverStoredFiles(): Promise<void> {
  return recoverOnce().catch((error: unknown): void => console.warn("galewright: cannot replay the redo log:", error));
}
