// The IndexedDB database that holds the content of all entries, as the writes that produced them. A strict
// transaction is the only operation of a browser that makes both the bytes and their name durable.

import type { DBSchema, IDBPDatabase } from "idb";
import { StorageUnreadableError } from "./availability.js";
import { releaseDeletedBlobs, watchBlobDeletions } from "./blob-release.js";
import { Database, type WriteTransaction } from "./database.js";
import { isContentEntry, STORAGE_NAME } from "./layout.js";

/** A Blob is a file of its own, whose extra sync is not worth a smaller write. */
const MIN_BLOB_SIZE = 16 << 10;

/**
 * Later writes cover earlier ones. The start count orders a late write of a replaced instance before all writes of its
 * successor. The key has all metadata, so that a listing loads no value.
 */
export type WriteKey = [
  key: string,
  name: string,
  startCount: number,
  sequenceNumber: number,
  offset: number,
  size: number,
  timeMs: number,
];

/** Selects all writes, those of a session and role, or those of one entry. */
export type WritePrefix = [] | [key: string] | [key: string, name: string];

/** A browser gives a stored Blob as a reference to the disk, and bytes as a copy in memory. */
export type WriteValue = Blob | Uint8Array<ArrayBuffer>;

export interface EntryWrite {
  name: string;
  offset: number;
  data: Uint8Array<ArrayBuffer>;
}

interface Schema extends DBSchema {
  writes: { key: WriteKey; value: WriteValue };
}
type Connection = IDBPDatabase<Schema>;

const database = new Database<Schema>(`${STORAGE_NAME}-files`, (connection: Connection): unknown =>
  connection.createObjectStore("writes"),
);
let writeCount = 0;

/** In a worker of Firefox, a connection keeps every Blob that it has stored. */
function closeConnection(): void {
  database.closeConnection();
}

function buildRange(prefix: WritePrefix): IDBKeyRange {
  // An array sorts after every string and number.
  return IDBKeyRange.bound(prefix, [...prefix, []]);
}

/** Stores all of `writes` durably, or none. It awaits no request, so a suspended tab leaves no transaction open. */
export async function commitWrites(key: string, startCount: number, writes: EntryWrite[]): Promise<void> {
  const buildValue = async ({ name, data }: EntryWrite): Promise<WriteValue> => {
    // A view would be stored with its whole buffer.
    if (!isContentEntry(name) || data.length < MIN_BLOB_SIZE)
      return data.length === data.buffer.byteLength ? data : data.slice();
    watchBlobDeletions(closeConnection);
    const blob = new Blob([data]);
    // Chromium fetches the content of a Blob from its tab later. This read waits for that.
    await blob.slice(-1).arrayBuffer();
    return blob;
  };
  const values = await Promise.all(writes.map(buildValue));
  await database.commitDurably((transaction: WriteTransaction<Schema>): Promise<unknown> => {
    const requests = writes.map(({ name, offset, data }: EntryWrite, index: number): Promise<unknown> => {
      const writeKey: WriteKey = [key, name, startCount, ++writeCount, offset, data.length, Date.now()];
      return transaction.objectStore("writes").put(values[index] as WriteValue, writeKey);
    });
    transaction.commit();
    return Promise.all(requests);
  });
}

/** Returns the keys in the order of their writes, for each entry. */
export async function listWrites(prefix: WritePrefix): Promise<WriteKey[]> {
  const readKeys = (connection: Connection): Promise<WriteKey[]> => connection.getAllKeys("writes", buildRange(prefix));
  return (await database.readIfPresent(readKeys)) ?? [];
}

/** Returns the value of each of `keys`. It rejects if one has been deleted. */
export async function loadValues(keys: WriteKey[]): Promise<WriteValue[]> {
  if (keys.length === 0) return [];
  watchBlobDeletions(closeConnection);
  const values = await database.readIfPresent((connection: Connection): Promise<(WriteValue | undefined)[]> => {
    const { store, done } = connection.transaction("writes");
    done.catch((): void => undefined);
    return Promise.all(keys.map((key: WriteKey): Promise<WriteValue | undefined> => store.get(key)));
  });
  if (!values || values.includes(undefined))
    throw new StorageUnreadableError(`${keys[0]?.[1] ?? ""} was deleted during a read`);
  return values as WriteValue[];
}

/** Deletes the writes of each prefix in one transaction, which needs no quota. */
export async function deleteWrites(prefixes: WritePrefix[]): Promise<void> {
  if (!(await database.isPresent())) return;
  await database.commitDurably((transaction: WriteTransaction<Schema>): Promise<unknown> => {
    const store = transaction.objectStore("writes");
    const requests = prefixes.map((prefix: WritePrefix): Promise<void> => store.delete(buildRange(prefix)));
    transaction.commit();
    return Promise.all(requests);
  });
  if (prefixes.some(([, name]: WritePrefix): boolean => name === undefined || isContentEntry(name)))
    releaseDeletedBlobs();
}
