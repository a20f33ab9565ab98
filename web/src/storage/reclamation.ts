// Frees the browser storage of sessions that are over.

import { runUnderLock } from "./availability.js";
import { broadcastChange } from "./changes.js";
import { removeItemsByPrefix } from "./durable-items.js";
import { ignoreMissing } from "./errors.js";
import { deleteInstanceRecord, listOpenTimes } from "./instance.js";
import {
  classifyEntries,
  formatKey,
  getLockName,
  getTakeoverLockName,
  isSessionOpen,
  openSessionDirectory,
  readEntry,
  removeSessionDirectory,
  STORAGE_NAME,
} from "./layout.js";
import { listOverlaidEntries } from "./overlay.js";
import { removeEntry, removeWithLogs } from "./redo-log.js";
import type { StoredSessionId } from "./types.js";

/** How long the unfinished transfers of an unused session are kept. The other peer may keep that session alive. */
export const IDLE_RETENTION_MS = 7 * 24 * 3_600_000;

/** Waits until no tab runs the session, then deletes its partly received files and its copies of outgoing files. */
export async function deleteUnfinishedTransfers(id: StoredSessionId): Promise<void> {
  const key = formatKey(id);
  await runUnderLock(getLockName(key), (): void => undefined);
  await removeIfIdle(key, Infinity);
  broadcastChange("changed");
}

/** Waits until no instance runs, then deletes the files and the record of `key`. */
export async function deleteSessionData(key: string): Promise<void> {
  await runUnderLock(getLockName(key), (): Promise<void> => removeSession(key));
  await removeItemsByPrefix(`${STORAGE_NAME}/${key}/`);
  broadcastChange("changed");
}

async function removeSession(key: string): Promise<void> {
  await deleteInstanceRecord(key);
  const directory = await ignoreMissing(openSessionDirectory(key));
  if (directory) for (const name of await listOverlaidEntries(directory)) await removeEntry(directory, name);
  await removeWithLogs(key, "", (): Promise<void> => removeSessionDirectory(key));
}

/** Removes the unfinished transfers of `key`, unless it is open or was written after `cutoffTime`. */
async function removeIfIdle(key: string, cutoffTime: number, onEmpty?: (key: string) => Promise<void>): Promise<void> {
  await runUnderLock(getTakeoverLockName(key), async (): Promise<void> => {
    if (await isSessionOpen(key)) return;
    const directory = await ignoreMissing(openSessionDirectory(key));
    if (!directory) return onEmpty?.(key);
    const { receivedIds, unfinishedNames } = await classifyEntries(directory);
    for (const name of unfinishedNames) {
      if (((await readEntry(directory, name))?.lastModified ?? 0) > cutoffTime) return;
    }
    for (const name of unfinishedNames) await removeEntry(directory, name);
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
