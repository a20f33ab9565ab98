// Records when a received file was marked evictable. A crash may lose a mark, but must never undo its removal.
//
// A change goes to localStorage and then to IndexedDB. While the quota is exceeded, IndexedDB accepts only removals.

import { listDurableItems, removeDurableItem, saveDurableItem } from "./durable-items.js";
import { logFailure } from "./errors.js";
import { getKeyValueStore, trySetItem } from "./key-value.js";
import { formatKey, STORAGE_NAME } from "./layout.js";
import type { StoredFileId } from "./types.js";

const REMOVED_MARK = "0";
/** An older mark in localStorage may be one whose removal a killed browser did not write. */
const PAGE_LOAD_TIME: number = Date.now();

function getMarkKey(id: StoredFileId): string {
  return `${STORAGE_NAME}/${formatKey(id)}/evictable/${id.transferId}`;
}

/** Returns when the file was marked evictable, if it is. */
export async function getMarkTime(id: StoredFileId): Promise<number | null> {
  const key = getMarkKey(id);
  const committed = await listDurableItems(key).catch((): undefined => undefined);
  const pending = getKeyValueStore().getItem(key);
  const isPendingValid = pending === REMOVED_MARK || Number(pending) >= PAGE_LOAD_TIME;
  return Number(isPendingValid ? pending : committed?.get(key)) || null;
}

/** Takes effect at once. It rejects if a removal cannot be made durable. */
export async function setMark(id: StoredFileId, isMarked: boolean): Promise<void> {
  const [key, value] = [getMarkKey(id), isMarked ? String(Date.now()) : REMOVED_MARK];
  trySetItem(key, value);
  if (isMarked) return saveDurableItem(key, value).catch(logFailure(`store the mark of transfer ${id.transferId}`));
  await removeDurableItem(key);
  if (getKeyValueStore().getItem(key) === value) getKeyValueStore().removeItem(key);
}
