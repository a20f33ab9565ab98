// Small values that outlast a killed browser. Chromium writes localStorage to the disk up to a minute late.
// Where the browser denies IndexedDB, a change succeeds and stores nothing.

import type { DBSchema, IDBPDatabase } from "idb";
import { ignoreDenial } from "./availability.js";
import { Database, type WriteTransaction } from "./database.js";
import { getKeyValueStore, listKeys } from "./key-value.js";
import { STORAGE_NAME } from "./layout.js";

interface Schema extends DBSchema {
  items: { key: string; value: string };
}
type Transaction = WriteTransaction<Schema>;
type Change = (transaction: Transaction) => Promise<unknown>;

const database = new Database<Schema>(`${STORAGE_NAME}-items`, (connection: IDBPDatabase<Schema>): unknown =>
  connection.createObjectStore("items"),
);

/** The last transaction in the queue, until it starts. Deletions are not mixed with puts, so they need no quota. */
let openBatch: { kind: "put" | "delete"; changes: Change[] } | undefined;
let newestCommit: Promise<void> = Promise.resolve();

function commitInOrder(kind: "put" | "delete", change: Change): Promise<void> {
  if (openBatch?.kind === kind) {
    openBatch.changes.push(change);
    return newestCommit;
  }
  const batch = (openBatch = { kind, changes: [change] });
  const applyBatch = (transaction: Transaction): Promise<unknown> =>
    Promise.all(batch.changes.map((apply: Change): Promise<unknown> => apply(transaction)));
  const commitBatch = async (): Promise<void> => {
    if (openBatch === batch) openBatch = undefined;
    await database.commitDurably(applyBatch).catch(ignoreDenial);
  };
  return (newestCommit = newestCommit.then(commitBatch, commitBatch));
}

export function saveDurableItem(key: string, value: string): Promise<void> {
  return commitInOrder("put", (transaction: Transaction): Promise<unknown> =>
    transaction.objectStore("items").put(value, key),
  );
}

/** Replaces the item with the result of `update`, with no other tab's write in between. */
export function updateDurableItem(key: string, update: (value: string | undefined) => string): Promise<void> {
  return commitInOrder("put", async (transaction: Transaction): Promise<unknown> => {
    const items = transaction.objectStore("items");
    return items.put(update(await items.get(key)), key);
  });
}

export function removeDurableItem(key: string | IDBKeyRange): Promise<void> {
  return commitInOrder("delete", (transaction: Transaction): Promise<void> =>
    transaction.objectStore("items").delete(key),
  );
}

function buildPrefixRange(prefix: string): IDBKeyRange {
  return IDBKeyRange.bound(prefix, `${prefix}\uffff`);
}

/** Removes the items whose keys start with `prefix`, and their copies in localStorage. */
export function removeItemsByPrefix(prefix: string): Promise<void> {
  const store = getKeyValueStore();
  for (const key of listKeys(store, prefix)) store.removeItem(key);
  return removeDurableItem(buildPrefixRange(prefix));
}

/** Returns the items whose keys start with `prefix`, after all earlier changes. */
export async function listDurableItems(prefix: string): Promise<Map<string, string>> {
  const readItems = async (connection: IDBPDatabase<Schema>): Promise<[string, string][]> => {
    const [{ store, done }, range] = [connection.transaction("items"), buildPrefixRange(prefix)];
    const [keys, values] = await Promise.all([store.getAllKeys(range), store.getAll(range), done]);
    return keys.map((key: string, index: number): [string, string] => [key, values[index] ?? ""]);
  };
  await Promise.allSettled([newestCommit]);
  return new Map(await database.useConnection(readItems).catch(ignoreDenial));
}
