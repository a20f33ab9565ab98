// Deletes the received files that the application has marked evictable. It runs on the page's thread.

import { STORAGE_NAME } from "./layout.js";
import { deleteStoredFile, getMarkTime, listStoredSessions } from "./stored-files.js";
import type { StoredFile, StoredSession } from "./types.js";

/** A page cannot observe the end of a download, so eviction waits for the time that a slow disk needs for a copy. */
const DOWNLOAD_START_MS = 10_000;
const DOWNLOAD_BYTES_PER_MS = 5000;

function getEvictableTime(file: StoredFile): number {
  return (getMarkTime(file) ?? Infinity) + DOWNLOAD_START_MS + file.size / DOWNLOAD_BYTES_PER_MS;
}

/** Deletes evictable files, oldest mark first, until `neededSize` bytes are free. Returns whether it deleted any. */
export async function evictFiles(neededSize: number): Promise<boolean> {
  return navigator.locks.request(`${STORAGE_NAME}/eviction`, async (): Promise<boolean> => {
    const candidates = (await listStoredSessions())
      .flatMap(({ files }: StoredSession): StoredFile[] => files)
      .filter((file: StoredFile): boolean => getEvictableTime(file) <= Date.now())
      .sort((first: StoredFile, second: StoredFile): number => getEvictableTime(first) - getEvictableTime(second));
    let freedSize = 0;
    for (const file of candidates) {
      await deleteStoredFile(file);
      if ((freedSize += file.size) >= neededSize) break;
    }
    return candidates.length > 0;
  });
}
