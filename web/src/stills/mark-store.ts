// The marks of a call in browser storage, one item for each record. `deleteStoredData` removes them with the files.

import { listDurableItems, updateDurableItem } from "../storage/durable-items.js";
import { formatKey, STORAGE_NAME } from "../storage/layout.js";
import type { StoredSessionId } from "../storage/types.js";
import { MarkSet } from "./mark-set.js";
import { isMark, type Mark, type MarkRecord } from "./mark.js";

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
    text && isMark(stored.record) && !isMark((JSON.parse(text) as StoredRecord).record) ? text : JSON.stringify(stored),
  );
}

/** Returns the marks that this browser has of `call`, the oldest first. It needs no session. */
export async function listStoredMarks(call: StoredSessionId): Promise<Mark[]> {
  const set = new MarkSet();
  set.mergeRecords((await loadRecords(call)).map(({ record }: StoredRecord): MarkRecord => record));
  return set.listMarks();
}
