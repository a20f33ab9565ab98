// Deletes the received files that the application has marked evictable. It runs on the page's thread.

import { logFailure } from "./errors.js";
import { getMarkTime } from "./eviction-marks.js";
import { STORAGE_NAME } from "./layout.js";
import { reclaimLegacySpace } from "./legacy-entries.js";
import { deleteStoredFile, listStoredSessions } from "./stored-files.js";
import type { StoredFile, StoredSession } from "./types.js";

/** A page cannot observe the end of a download, so eviction waits for the time that a slow disk needs for a copy. */
const DOWNLOAD_START_MS = 10_000;
const DOWNLOAD_BYTES_PER_MS = 5000;
/** Linux writes a dirty page within 35 s by default, after which a file of an earlier release needs no redo log. */
const WRITEBACK_TIMEOUT_MS = 120_000;

interface Candidate {
  file: StoredFile;
  evictableTime: number;
}

async function getEvictableTime(file: StoredFile): Promise<number> {
  return ((await getMarkTime(file)) ?? Infinity) + DOWNLOAD_START_MS + file.size / DOWNLOAD_BYTES_PER_MS;
}

/** Deletes evictable files, oldest mark first, until `neededSize` bytes are free. */
export async function evictFiles(neededSize: number): Promise<void> {
  await navigator.locks.request(`${STORAGE_NAME}/eviction`, async (): Promise<void> => {
    await reclaimLegacySpace(WRITEBACK_TIMEOUT_MS).catch(logFailure("reclaim the space of an earlier release"));
    const candidates: Candidate[] = [];
    for (const file of (await listStoredSessions()).flatMap(({ files }: StoredSession): StoredFile[] => files)) {
      if (file.evictable) candidates.push({ file, evictableTime: await getEvictableTime(file) });
    }
    candidates.sort((first: Candidate, second: Candidate): number => first.evictableTime - second.evictableTime);
    let freedSize = 0;
    for (const { file } of candidates) {
      // The mark is read again, because the user may have removed it meanwhile.
      if ((await getEvictableTime(file)) > Date.now()) continue;
      await deleteStoredFile(file);
      if ((freedSize += file.size) >= neededSize) break;
    }
  });
}
