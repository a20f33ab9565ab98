import { releaseDeletedBlobs } from "./blob-release.js";
import { isQuotaError } from "./errors.js";
import { STORAGE_NAME } from "./layout.js";
import type { StorageChange } from "./types.js";

/** Calls `listener` after each change made by any tab of this origin. The result removes the listener. */
export function watchStorage(listener: (change: StorageChange) => void): () => void {
  const channel = new BroadcastChannel(STORAGE_NAME);
  channel.onmessage = (event: MessageEvent<StorageChange>): void => listener(event.data);
  return (): void => channel.close();
}

export function broadcastChange(change: StorageChange): void {
  const channel = new BroadcastChannel(STORAGE_NAME);
  channel.postMessage(change);
  channel.close();
}

/** Rethrows the error of a write, after telling every tab if storage is full. */
export function reportFullStorage(error: unknown): never {
  if (isQuotaError(error)) {
    broadcastChange("full");
    // A deleted file may have been in use until now.
    releaseDeletedBlobs();
  }
  throw error;
}
