// A browser frees the disk space of a deleted Blob only once every thread has garbage collected its references to it,
// which an idle thread may never do. No interface releases a Blob, but a large allocation starts a collection.

import { STORAGE_NAME } from "./layout.js";

const CHANNEL_NAME = `${STORAGE_NAME}/blob-release`;
/** Exceeds the growth at which Chromium and Firefox collect. The buffer is never touched, so it occupies no memory. */
const ALLOCATION_SIZE = 128 << 20;
const ALLOCATION_INTERVAL_MS = 500;
/** The first allocation starts an incremental collection, and the others make it finish. */
const ALLOCATION_COUNT = 4;

let channel: BroadcastChannel | undefined;
let remainingCount = 0;

function allocateGarbage(): void {
  if (--remainingCount > 0) setTimeout(allocateGarbage, ALLOCATION_INTERVAL_MS);
  new ArrayBuffer(ALLOCATION_SIZE);
}

function scheduleCollection(): void {
  if (remainingCount === 0) setTimeout(allocateGarbage);
  remainingCount = ALLOCATION_COUNT;
}

/** Must be called by each thread that stores or gets a Blob. `dropReferences` precedes each collection. */
export function watchBlobDeletions(dropReferences?: () => void): void {
  (channel ??= new BroadcastChannel(CHANNEL_NAME)).onmessage = (): void => {
    dropReferences?.();
    scheduleCollection();
  };
}

/** Makes every thread of the origin release the deleted Blobs that it no longer uses. */
export function releaseDeletedBlobs(): void {
  const sender = new BroadcastChannel(CHANNEL_NAME);
  sender.postMessage(null);
  sender.close();
}
