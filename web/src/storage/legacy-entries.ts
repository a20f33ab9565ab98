// Reads and deletes the entries of the releases up to cea17701, and never writes one. Such an entry has three layers:
//
// 1. A file in the origin private file system (OPFS), in the directory STORAGE_NAME/KEY.
// 2. A redo log in IndexedDB, with the writes of its first minutes. It counts if a power loss has erased the file.
// 3. An overlay in IndexedDB, with the writes made while the file could not be opened. A marker entry announces it.

import type { DBSchema, IDBPDatabase } from "idb";
import { findFileDenial, isChromium, throwUnreadableError } from "./availability.js";
import { Database, type WriteTransaction } from "./database.js";
import { ignoreMissing, ignoreQuotaError } from "./errors.js";
import { insertExtent, sliceExtents, type Extent } from "./extents.js";
import { readEntry, STORAGE_NAME } from "./layout.js";

const MARKER_SUFFIX = ".overlay";

type EntryPath = [key: string, name: string];

interface LoggedEntry {
  path: EntryPath;
  /** In milliseconds since 1970, or null if a replay of the log was interrupted. */
  createdAt: number | null;
}

interface LogSchema extends DBSchema {
  entries: { key: EntryPath; value: LoggedEntry };
  flushes: {
    key: number;
    value: { path: EntryPath; writes: { offset: number; data: Uint8Array<ArrayBuffer> }[] };
    indexes: { path: EntryPath };
  };
}

interface OverlayFlush {
  /** The concatenated data of `writes`. */
  data: Blob;
  writes: { offset: number; size: number }[];
}

interface OverlaySchema extends DBSchema {
  flushes: { key: [key: string, markerName: string, startCount: number, sequenceNumber: number]; value: OverlayFlush };
}

const logDatabase = new Database<LogSchema>(
  `${STORAGE_NAME}-redo-log`,
  (connection: IDBPDatabase<LogSchema>): void => {
    connection.createObjectStore("entries", { keyPath: "path" });
    connection.createObjectStore("flushes", { autoIncrement: true }).createIndex("path", "path");
  },
  true,
);
const overlayDatabase = new Database<OverlaySchema>(
  `${STORAGE_NAME}-overlays`,
  (connection: IDBPDatabase<OverlaySchema>): unknown => connection.createObjectStore("flushes"),
  true,
);

/** Without its index, Chromium can present an empty root. Only a creation tells that from one that is empty. */
async function requireReadableIndex(root: FileSystemDirectoryHandle): Promise<void> {
  if (!isChromium() || (await Array.fromAsync(root.keys()).catch((): string[] => [])).length > 0) return;
  await root.getDirectoryHandle(STORAGE_NAME, { create: true }).catch(ignoreQuotaError);
}

async function findTopDirectory(): Promise<FileSystemDirectoryHandle | undefined> {
  if (await findFileDenial()) return undefined;
  const root = await navigator.storage.getDirectory();
  const top = await ignoreMissing(root.getDirectoryHandle(STORAGE_NAME));
  if (!top) await requireReadableIndex(root);
  return top;
}

async function findDirectory(key: string): Promise<FileSystemDirectoryHandle | undefined> {
  const top = await findTopDirectory().catch(throwUnreadableError);
  return top && ignoreMissing(top.getDirectoryHandle(key)).catch(throwUnreadableError);
}

async function listChildNames(directory: FileSystemDirectoryHandle | undefined): Promise<string[]> {
  return (directory && (await ignoreMissing(Array.fromAsync(directory.keys())).catch(throwUnreadableError))) ?? [];
}

async function listLoggedEntries(query?: IDBKeyRange | EntryPath): Promise<LoggedEntry[]> {
  const readEntries = (connection: IDBPDatabase<LogSchema>): Promise<LoggedEntry[]> =>
    connection.getAll("entries", query);
  return (await logDatabase.readIfPresent(readEntries)) ?? [];
}

export async function listLegacyKeys(): Promise<string[]> {
  const keys = await listChildNames(await findTopDirectory().catch(throwUnreadableError));
  return [...keys, ...(await listLoggedEntries()).map(({ path }: LoggedEntry): string => path[0])];
}

export async function listLegacyNames(key: string): Promise<Set<string>> {
  const logged = await listLoggedEntries(IDBKeyRange.bound([key], [key, []]));
  const names = [
    ...(await listChildNames(await findDirectory(key))),
    ...logged.map(({ path }: LoggedEntry): string => path[1]),
  ];
  return new Set(names.filter((name: string): boolean => !name.endsWith(MARKER_SUFFIX)));
}

async function applyRedoLog(extents: Extent[], path: EntryPath): Promise<void> {
  await logDatabase.readIfPresent(async (connection: IDBPDatabase<LogSchema>): Promise<void> => {
    for (const id of await connection.getAllKeysFromIndex("flushes", "path", path)) {
      for (const { offset, data } of (await connection.get("flushes", id))?.writes ?? [])
        insertExtent(extents, { offset, data: new Blob([data]) });
    }
  });
}

function buildOverlayRange(markerPath: EntryPath): IDBKeyRange {
  return IDBKeyRange.bound(markerPath, [...markerPath, Infinity]);
}

async function applyOverlay(extents: Extent[], markerPath: EntryPath): Promise<void> {
  const readFlushes = (connection: IDBPDatabase<OverlaySchema>): Promise<OverlayFlush[]> =>
    connection.getAll("flushes", buildOverlayRange(markerPath));
  for (const { data, writes } of (await overlayDatabase.readIfPresent(readFlushes)) ?? []) {
    let dataOffset = 0;
    for (const { offset, size } of writes)
      insertExtent(extents, { offset, data: data.slice(dataOffset, (dataOffset += size)) });
  }
}

async function findFile([key, name]: EntryPath): Promise<File | undefined> {
  const directory = await findDirectory(key);
  return directory && readEntry(directory, name).catch(throwUnreadableError);
}

/** Returns undefined if no earlier release has stored the entry. */
export async function openLegacyEntry(key: string, name: string): Promise<File | undefined> {
  const [file, [logged]] = await Promise.all([findFile([key, name]), listLoggedEntries([key, name])]);
  if (!file && !logged) return undefined;
  const extents: Extent[] = file ? [{ offset: 0, data: file }] : [];
  if (!file || logged?.createdAt === null) await applyRedoLog(extents, [key, name]);
  await applyOverlay(extents, [key, name + MARKER_SUFFIX]);
  return new File([sliceExtents(extents)], name, {
    lastModified: file?.lastModified ?? logged?.createdAt ?? undefined,
  });
}

async function deleteLogs(paths: EntryPath[]): Promise<void> {
  if (paths.length === 0 || !(await logDatabase.isPresent())) return;
  await logDatabase.commitDurably(async (transaction: WriteTransaction<LogSchema>): Promise<void> => {
    const flushes = transaction.objectStore("flushes");
    for (const path of paths) {
      const ids = await flushes.index("path").getAllKeys(path);
      await Promise.all(ids.map((id: number): Promise<void> => flushes.delete(id)));
      await transaction.objectStore("entries").delete(path);
    }
  });
}

/** Deletes all layers of each of `names`, and the directory of `key` once it is empty. */
export async function removeLegacyEntries(key: string, names: string[]): Promise<void> {
  const markerPaths = names.map((name: string): EntryPath => [key, name + MARKER_SUFFIX]);
  const paths = [...names.map((name: string): EntryPath => [key, name]), ...markerPaths];
  const directory = await findDirectory(key);
  if (directory) for (const [, name] of paths) await ignoreMissing(directory.removeEntry(name));
  if (await overlayDatabase.isPresent()) {
    await overlayDatabase.commitDurably((transaction: WriteTransaction<OverlaySchema>): Promise<unknown> => {
      const flushes = transaction.objectStore("flushes");
      return Promise.all(markerPaths.map((path: EntryPath): Promise<void> => flushes.delete(buildOverlayRange(path))));
    });
  }
  await deleteLogs(paths);
  // The removal of a directory that is not empty fails.
  if (directory) await Promise.allSettled([(await findTopDirectory())?.removeEntry(key)]);
}

/** Deletes the redo log of each file that has existed for `minAgeMs`, and what held no data. */
export async function reclaimLegacySpace(minAgeMs: number): Promise<void> {
  const expired: EntryPath[] = [];
  for (const { path, createdAt } of await listLoggedEntries())
    if (Date.now() - (createdAt ?? Infinity) >= minAgeMs && (await findFile(path))) expired.push(path);
  await deleteLogs(expired);
  if (await findFileDenial()) return;
  // An empty cache recorded that a session had files.
  for (const name of await caches.keys())
    if (name.startsWith(STORAGE_NAME) && name.endsWith("/has-files")) await caches.delete(name);
  const root = await navigator.storage.getDirectory();
  await ignoreMissing(root.removeEntry(`${STORAGE_NAME}-probe`));
}
