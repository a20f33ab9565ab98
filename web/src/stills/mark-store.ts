// The marks of a call in browser storage, one item for each record. `deleteStoredData` removes them with the files.

import { listDurableItems, removeItemsByPrefix, updateDurableItem } from "../storage/durable-items.js";
import { formatKey, STORAGE_NAME } from "../storage/layout.js";
import { listStoredSessions } from "../storage/stored-files.js";
import type { StoredSession, StoredSessionId } from "../storage/types.js";
import { MarkSet } from "./mark-set.js";
import { isMark, type Mark, type MarkRecord } from "./mark.js";

/** How long the marks of a call without received files stay after their last change. */
const RETENTION_MS = 7 * 24 * 3_600_000;

export interface StoredRecord {
  record: MarkRecord;
  /** Is present if this browser has created the record. */
  local?: { imageName: string; isInFile: boolean };
}

function formatPrefix(call: StoredSessionId): string {
  return `${STORAGE_NAME}/${formatKey(call)}/marks/`;
}

export async function loadRecords(call: StoredSessionId): Promise<StoredRecord[]> {
  const items = await listDurableItems(formatPrefix(call));
  return [...items.values()].map((text: string): StoredRecord => JSON.parse(text) as StoredRecord);
}

/** A mark does not replace the tombstone that another tab has stored. */
export function saveRecord(call: StoredSessionId, stored: StoredRecord): Promise<void> {
  return updateDurableItem(formatPrefix(call) + stored.record.id, (text: string | undefined): string =>
    text && isMark(stored.record) && !isMark((JSON.parse(text) as StoredRecord).record)
      ? text
      : JSON.stringify({ ...stored, savedAt: Date.now() }),
  );
}

export async function deleteExpiredMarks(currentCall: StoredSessionId): Promise<void> {
  const saveTimes = new Map<string, number>();
  for (const [key, text] of await listDurableItems(`${STORAGE_NAME}/`)) {
    const prefix = /^.*\/marks\/(?=[0-9a-f]{16}$)/.exec(key)?.[0];
    if (prefix)
      saveTimes.set(prefix, Math.max(saveTimes.get(prefix) ?? 0, (JSON.parse(text) as { savedAt: number }).savedAt));
  }
  for (const [prefix, savedAt] of saveTimes) if (Date.now() - savedAt <= RETENTION_MS) saveTimes.delete(prefix);
  saveTimes.delete(formatPrefix(currentCall));
  if (saveTimes.size === 0) return;
  const isInUse = ({ isOpen, files }: StoredSession): boolean => isOpen || files.length > 0;
  for (const session of (await listStoredSessions()).filter(isInUse)) saveTimes.delete(formatPrefix(session));
  for (const prefix of saveTimes.keys()) await removeItemsByPrefix(prefix);
}

/** Returns the marks that this browser has of `call`, the oldest first. It needs no session. */
export async function listStoredMarks(call: StoredSessionId): Promise<Mark[]> {
  const set = new MarkSet();
  set.mergeRecords((await loadRecords(call)).map(({ record }: StoredRecord): MarkRecord => record));
  return set.listMarks();
}
