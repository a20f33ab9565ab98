// Chromium appends the names of OPFS entries to the log of a LevelDB database, and never syncs that log. LevelDB does
// sync the table into which it moves a full write buffer, and it accepts no third buffer until that has finished.

import { STORAGE_NAME } from "./layout.js";
import { useSyncHandle, writeFully } from "./sync-handle.js";

const WRITE_BUFFER_SIZE = 4 << 20;
const FILLER_NAME: string = `${STORAGE_NAME}-filler-`.padEnd(1 << 16, "0");
/** Creating and removing an entry writes its name three times. The rest allows for the last write to each buffer. */
const FILLER_COUNT: number = Math.ceil((2 * WRITE_BUFFER_SIZE) / (3 * FILLER_NAME.length)) + 4;
/** The filler takes about 6 MB. If it fills the disk, Chromium reports existing entries as missing. */
const REQUIRED_FREE_SIZE = 32 << 20;
const PROBE_BLOCK_SIZE = 1 << 20;

function probeFreeSpace(handle: FileSystemSyncAccessHandle): void {
  const block = new Uint8Array(PROBE_BLOCK_SIZE);
  try {
    for (let offset = 0; offset < REQUIRED_FREE_SIZE; offset += block.length) writeFully(handle, block, offset);
  } finally {
    handle.truncate(0);
  }
}

/** Makes the names of all existing entries durable, or rejects. It runs only in a worker, and in one tab at a time. */
export async function syncEntryNames(): Promise<void> {
  const root = await navigator.storage.getDirectory();
  await useSyncHandle(await root.getFileHandle(`${STORAGE_NAME}-probe`, { create: true }), probeFreeSpace);
  for (let index = 0; index < FILLER_COUNT; index++) {
    await root.getDirectoryHandle(FILLER_NAME, { create: true });
    await root.removeEntry(FILLER_NAME);
  }
}
