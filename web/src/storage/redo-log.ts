// flush() covers the content of an OPFS file, but not its name: Chromium appends names to a log that it never syncs.
// So the flushed writes to a new entry are also kept in IndexedDB, until its name has been synced and is old.

import type { DBSchema, IDBPDatabase } from "idb";
import { sleep } from "../loading.js";
import { ignoreDenial, runUnderLock } from "./availability.js";
import { Database, type WriteTransaction } from "./database.js";
import { ignoreMissing, logFailure } from "./errors.js";
import { isLockHeld, openSessionDirectory, STORAGE_NAME } from "./layout.js";
import { getOverlayMarkerName, removeOverlay } from "./overlay.js";
import { useSyncHandle, writeFully } from "./sync-handle.js";

/**
 * Covers what syncEntryNames does not, such as Chromium's record of a new origin. Linux writes a dirty page within 35 s
 * by default. The rest allows for a busy disk and for power-saving settings.
 */
const WRITEBACK_TIMEOUT_MS = 120_000;
/** How long the lock stays held after a failed name sync, so that mayBeSyncingNames covers the failures that it caused. */
const FAILURE_REPORT_DELAY_MS = 1000;

/** The key of a session and role, and the name of an entry in its directory. */
type EntryPath = [key: string, name: string];

export interface LoggedWrite {
  offset: number;
  data: Uint8Array;
}

interface LoggedEntry {
  path: EntryPath;
  /** In milliseconds since 1970. It is null from the start of a replay until its end. */
  createdAt: number | null;
}

interface Schema extends DBSchema {
  entries: { key: EntryPath; value: LoggedEntry };
  flushes: { key: number; value: { path: EntryPath; writes: LoggedWrite[] }; indexes: { path: EntryPath } };
}
type Connection = IDBPDatabase<Schema>;
type Transaction = WriteTransaction<Schema>;

const LOG_NAME = `${STORAGE_NAME}-redo-log`;
const database = new Database<Schema>(LOG_NAME, (connection: Connection): void => {
  connection.createObjectStore("entries", { keyPath: "path" });
  connection.createObjectStore("flushes", { autoIncrement: true }).createIndex("path", "path");
});

/** Starts the log of an entry that exists and is still empty. */
export async function logCreation(path: EntryPath): Promise<void> {
  await database.commitDurably((transaction: Transaction): Promise<unknown> =>
    transaction.objectStore("entries").put({ path, createdAt: Date.now() }),
  );
}

/** Does nothing once the entry's log has expired. */
export function logWrites(path: EntryPath, writes: LoggedWrite[]): Promise<void> {
  return database.commitDurably(async (transaction: Transaction): Promise<void> => {
    if (await transaction.objectStore("entries").getKey(path))
      await transaction.objectStore("flushes").add({ path, writes });
  });
}

function deleteLogs(queries: (EntryPath | IDBKeyRange)[]): Promise<void> {
  return database
    .commitDurably(async (transaction: Transaction): Promise<void> => {
      const flushes = transaction.objectStore("flushes");
      for (const query of queries) {
        const ids = await flushes.index("path").getAllKeys(query);
        await Promise.all(ids.map((id: number): Promise<void> => flushes.delete(id)));
        await transaction.objectStore("entries").delete(query);
      }
    })
    .catch(ignoreDenial);
}

/** Runs `remove`, which deletes the entries of `key` whose names start with `namePrefix`, and prevents their replay. */
export async function removeWithLogs(key: string, namePrefix: string, remove: () => Promise<unknown>): Promise<void> {
  const range = IDBKeyRange.bound([key, namePrefix], [key, `${namePrefix}\uffff`]);
  const [deletion] = await Promise.allSettled([deleteLogs([range])]);
  await ignoreMissing(remove());
  // On a full disk, IndexedDB can delete only after the removal has freed space.
  if (deletion.status === "rejected") await deleteLogs([range]);
}

/** Deletes an entry of a session's directory, its overlay and its log. Succeeds if it is missing. */
export function removeEntry(directory: FileSystemDirectoryHandle, name: string): Promise<void> {
  return removeWithLogs(directory.name, name, async (): Promise<void> => {
    await ignoreMissing(directory.removeEntry(name));
    await removeOverlay(directory, name);
  });
}

async function listEntries(): Promise<LoggedEntry[]> {
  const readEntries = (connection: Connection): Promise<LoggedEntry[]> => connection.getAll("entries");
  return (await database.useConnection(readEntries).catch(ignoreDenial)) ?? [];
}

/** After a power loss, such an entry may exist only in the log. */
export async function hasLoggedEntries(key: string): Promise<boolean> {
  return (await listEntries()).some(({ path }: LoggedEntry): boolean => path[0] === key);
}

async function openEntry([key, name]: EntryPath, create: boolean): Promise<FileSystemFileHandle> {
  return (await openSessionDirectory(key, create)).getFileHandle(name, { create });
}

async function isLost({ path, createdAt }: LoggedEntry): Promise<boolean> {
  return createdAt === null || !(await ignoreMissing(openEntry(path, false)));
}

export async function listLostEntries(): Promise<EntryPath[]> {
  const paths: EntryPath[] = [];
  for (const entry of await listEntries()) if (await isLost(entry)) paths.push(entry.path);
  return paths;
}

/** Tells whether the entry, or the marker of its overlay, still needs its replay. */
export async function isEntryLost([key, name]: EntryPath): Promise<boolean> {
  const markerName = getOverlayMarkerName(name);
  return (await listLostEntries()).some(
    ([lostKey, lostName]: EntryPath): boolean => lostKey === key && getOverlayMarkerName(lostName) === markerName,
  );
}

/** Returns the entries that exist and have done so for `minAgeMs`. */
export async function listExpiredEntries(minAgeMs: number = WRITEBACK_TIMEOUT_MS): Promise<LoggedEntry[]> {
  const entries: LoggedEntry[] = [];
  for (const entry of await listEntries()) {
    if (Date.now() - (entry.createdAt ?? Infinity) >= minAgeMs && !(await isLost(entry))) entries.push(entry);
  }
  return entries;
}

/** Differs for an entry that has been created again. */
function formatEntry({ path, createdAt }: LoggedEntry): string {
  return JSON.stringify([path, createdAt]);
}

/** The entries that existed at the start of the last `syncNames`, so that a batch of files shares one. */
let syncedEntries = new Set<string>();

/**
 * Deletes the log of each entry that has existed for `minAgeMs`, after `syncNames`. If that fails, the logs of unsynced
 * entries are kept, unless `needsSpace` says that a write waits for their space.
 */
export async function deleteExpiredLogs(
  syncNames: () => Promise<void>,
  needsSpace: boolean,
  minAgeMs?: number,
): Promise<void> {
  const isSynced = (entry: LoggedEntry): boolean => syncedEntries.has(formatEntry(entry));
  await runUnderLock(LOG_NAME, async (): Promise<void> => {
    let expired = await listExpiredEntries(minAgeMs);
    if (!expired.every(isSynced)) {
      const existing = await listExpiredEntries(-Infinity);
      const isSuccessful = await syncNames().then((): boolean => true, logFailure("sync the names of stored files"));
      if (isSuccessful) syncedEntries = new Set(existing.map(formatEntry));
      else await sleep(FAILURE_REPORT_DELAY_MS);
      expired = await listExpiredEntries(minAgeMs);
      if (isSuccessful || !needsSpace) expired = expired.filter(isSynced);
    }
    if (expired.length > 0) await deleteLogs(expired.map(({ path }: LoggedEntry): EntryPath => path));
  });
}

/** The name sync of any worker can fill the disk for a moment. A write that fails meanwhile shows no lack of space. */
export function mayBeSyncingNames(): Promise<boolean> {
  return isLockHeld(LOG_NAME).catch((): boolean => false);
}

/** Returns false if the entry has been deleted. */
function setCreationTime(path: EntryPath, createdAt: number | null): Promise<boolean> {
  return database.commitDurably(async (transaction: Transaction): Promise<boolean> => {
    const entries = transaction.objectStore("entries");
    return Boolean((await entries.getKey(path)) && (await entries.put({ path, createdAt })));
  });
}

function replayWrites(path: EntryPath, handle: FileSystemSyncAccessHandle): Promise<void> {
  return database.useConnection(async (connection: Connection): Promise<void> => {
    for (const id of await connection.getAllKeysFromIndex("flushes", "path", path)) {
      const flush = await connection.get("flushes", id);
      for (const { offset, data } of flush?.writes ?? []) writeFully(handle, data, offset);
    }
    handle.flush();
  });
}

/** Creates the entries whose names a power loss has erased. It runs only in a worker. */
export async function replayLostEntries(requireFreeSpace: () => Promise<void>): Promise<void> {
  // A suspended tab can hold the lock.
  if ((await listLostEntries()).length === 0) return;
  await runUnderLock(LOG_NAME, async (): Promise<void> => {
    for (const path of await listLostEntries()) {
      await requireFreeSpace();
      if (!(await setCreationTime(path, null))) continue;
      await useSyncHandle(await openEntry(path, true), replayWrites.bind(undefined, path));
      await setCreationTime(path, Date.now());
    }
  });
}
