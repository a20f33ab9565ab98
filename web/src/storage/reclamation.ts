// Frees the browser storage of sessions that are over.

import { runUnderLock } from "./availability.js";
import { broadcastChange } from "./changes.js";
import { removeItemsByPrefix } from "./durable-items.js";
import { listEntryNames, removeEntries } from "./entry.js";
import { deleteInstanceRecord, listOpenTimes } from "./state-store.js";
import { classifyEntries, formatKey, getLockName, getTakeoverLockName, isSessionOpen, STORAGE_NAME } from "./layout.js";
import { getChunkEntryName, listChunkNames } from "./recording-chunks.js";
import type { StoredSessionId } from "./types.js";

/** How long the record of an unused session without files is kept. */
export const IDLE_RETENTION_MS = 7 * 24 * 3_600_000;

/** How long the recording's buffer of an unused session is kept, as on a Go device. */
export const RECORDING_RETENTION_MS = 30 * 24 * 3_600_000;

/** Waits until no tab runs the session, then deletes its partly received files and its copies of outgoing files. */
export async function deleteUnfinishedTransfers(id: StoredSessionId): Promise<void> {
  const key = formatKey(id);
  await runUnderLock(getLockName(key), (): void => undefined);
  await runIfClosed(key, (names: Set<string>): Promise<void> =>
    removeEntries(key, classifyEntries(names).unfinishedNames),
  );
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
  await removeEntries(key, [...(await listEntryNames(key))]);
}

/** Runs `use` with the names of the entries of `key`, unless an instance runs. None can start meanwhile. */
function runIfClosed(key: string, use: (names: Set<string>) => Promise<void>): Promise<void> {
  return runUnderLock(getTakeoverLockName(key), async (): Promise<void> => {
    if (!(await isSessionOpen(key))) await use(await listEntryNames(key));
  });
}

/** Runs `use` for each session that has not been used for `retentionMs`, with the names of its entries. */
async function visitIdleSessions(
  retentionMs: number,
  use: (key: string, names: Set<string>) => Promise<void>,
): Promise<void> {
  const cutoffTime = Date.now() - retentionMs;
  for (const [key, openedAt] of await listOpenTimes()) {
    if (openedAt <= cutoffTime) await runIfClosed(key, (names: Set<string>): Promise<void> => use(key, names));
  }
}

/** Deletes the recording's buffer of each session that has not been used for `retentionMs`. */
export function removeExpiredRecordings(retentionMs: number): Promise<void> {
  return visitIdleSessions(retentionMs, async (key: string, names: Set<string>): Promise<void> => {
    const expiredNames = listChunkNames([...names]).map(getChunkEntryName);
    if (expiredNames.length === 0) return;
    await removeEntries(key, expiredNames);
    broadcastChange("changed");
  });
}

/**
 * Removes each session that has no file and has not been used for `retentionMs`. Age deletes no file, because the other
 * peer can keep a session alive.
 */
export function removeIdleSessions(retentionMs: number): Promise<void> {
  return visitIdleSessions(retentionMs, async (key: string, names: Set<string>): Promise<void> => {
    if (names.size === 0) await removeSession(key);
  });
}
