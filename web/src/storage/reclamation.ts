// Frees browser storage. A received file is deleted only on request, or if it was marked evictable.

import { broadcastChange } from "./changes.js";
import { ignoreMissing, isQuotaError } from "./errors.js";
import { deleteInstanceRecord, listOpenTimes } from "./instance.js";
import {
  classifyEntries,
  formatKey,
  getEntryName,
  getLockName,
  getTakeoverLockName,
  isSessionOpen,
  openSessionDirectory,
  readEntry,
  removeSessionDirectory,
} from "./layout.js";
import { deleteStoredFile, listStoredSessions } from "./stored-files.js";
import type { StoredFile, StoredSessionId } from "./types.js";

/** The default session-idle-timeout, after which a transfer cannot resume. It applies when storage is full. */
const MIN_IDLE_RETENTION_MS = 24 * 3_600_000;
/** How long unfinished transfers are kept otherwise, which allows for a longer session-idle-timeout. */
export const IDLE_RETENTION_MS = 7 * MIN_IDLE_RETENTION_MS;
/** A page cannot observe the end of a download, so eviction waits for the time that a slow disk needs for a copy. */
const DOWNLOAD_START_MS = 10_000;
const DOWNLOAD_BYTES_PER_MS = 5000;

/** Waits until no tab runs the session, then deletes its partly received files and its copies of outgoing files. */
export async function deleteUnfinishedTransfers(id: StoredSessionId): Promise<void> {
  const key = formatKey(id);
  await navigator.locks.request(getLockName(key), (): void => undefined);
  await removeIfIdle(key, Infinity);
  broadcastChange("changed");
}

/** Waits until no instance runs, then deletes the files and the record of `key`. */
export async function deleteSessionData(key: string): Promise<void> {
  await navigator.locks.request(getLockName(key), (): Promise<void> => removeSession(key));
  broadcastChange("changed");
}

async function removeSession(key: string): Promise<void> {
  await deleteInstanceRecord(key);
  await removeSessionDirectory(key);
}

/** Removes the unfinished transfers of `key`, unless it is open or was written after `cutoffTime`. */
async function removeIfIdle(key: string, cutoffTime: number, onEmpty?: (key: string) => Promise<void>): Promise<void> {
  await navigator.locks.request(getTakeoverLockName(key), async (): Promise<void> => {
    if (await isSessionOpen(key)) return;
    const directory = await ignoreMissing(openSessionDirectory(key));
    if (!directory) return onEmpty?.(key);
    const { receivedIds, unfinishedNames } = await classifyEntries(directory);
    for (const name of unfinishedNames) {
      if (((await readEntry(directory, name))?.lastModified ?? 0) > cutoffTime) return;
    }
    for (const name of unfinishedNames) await ignoreMissing(directory.removeEntry(name));
    if (receivedIds.length === 0) await onEmpty?.(key);
  });
}

/** Removes everything but the received files of each session that has not been used for `retentionMs`. */
export async function removeIdleSessions(retentionMs: number): Promise<void> {
  const cutoffTime = Date.now() - retentionMs;
  for (const [key, openedAt] of await listOpenTimes()) {
    if (openedAt <= cutoffTime) await removeIfIdle(key, cutoffTime, removeSession);
  }
}

/** Deletes the file that has been evictable for longest, and returns whether there was one. */
async function evictFile(): Promise<boolean> {
  let oldest: { file?: StoredFile; evictableAt: number } = { evictableAt: Date.now() };
  for (const { files } of await listStoredSessions()) {
    for (const file of files.filter(({ evictable }: StoredFile): boolean => evictable)) {
      const marker = await readEntry(
        await openSessionDirectory(formatKey(file)),
        getEntryName(file.transferId, "evictable"),
      );
      const evictableAt = (marker?.lastModified ?? Infinity) + DOWNLOAD_START_MS + file.size / DOWNLOAD_BYTES_PER_MS;
      if (evictableAt < oldest.evictableAt) oldest = { file, evictableAt };
    }
  }
  if (oldest.file) await deleteStoredFile(oldest.file);
  return oldest.file !== undefined;
}

/** Repeats `write` while it fails for lack of quota and something can be freed. */
export async function writeWithReclamation<Result>(write: () => Promise<Result>): Promise<Result> {
  for (let failureCount = 0; ; failureCount++) {
    try {
      return await write();
    } catch (error: unknown) {
      if (!isQuotaError(error)) throw error;
      if (failureCount === 0) {
        await removeIdleSessions(MIN_IDLE_RETENTION_MS);
      } else if (!(await evictFile())) {
        broadcastChange("full");
        throw error;
      }
    }
  }
}
