// Reads and replaces all of the SDK's browser storage, without a session.

import { deleteDB, openDB, type IDBPDatabase } from "idb";
import { listEntryKeys, listEntryNames } from "../../src/storage/entry.js";
import * as reclamation from "../../src/storage/reclamation.js";
import * as stateStore from "../../src/storage/state-store.js";
import { commitWrites, listWrites, type WriteKey } from "../../src/storage/write-database.js";

/** One session's record and files, as the releases up to cea17701 stored them. Bytes are in Base64. */
export interface StorageImage {
  key: string;
  record: { storeId: string; startCount: number; state: string; openedAt?: number };
  files: Record<string, string>;
}

declare global {
  var removeIdleSessions: typeof reclamation.removeIdleSessions;
  var removeExpiredRecordings: typeof reclamation.removeExpiredRecordings;
  var listOpenTimes: typeof stateStore.listOpenTimes;
  /** Replaces the stored bytes of all incoming files with zeros, and returns the number of changed records. */
  var damageStoredChunks: () => Promise<number>;
  /** A number is that many zero bytes. */
  var writeEntry: (key: string, name: string, content: string | number) => Promise<void>;
  var restoreStorage: (image: StorageImage) => Promise<void>;
  /** Returns the names of the files of all sessions. */
  var listStorage: () => Promise<string[]>;
}

const STORAGE_NAME = "galewright-v1";
const WRITE_SIZE = 4 << 20;

function decodeBytes(base64: string): Uint8Array<ArrayBuffer> {
  return Uint8Array.from(atob(base64), (character: string): number => character.charCodeAt(0));
}

async function openTopDirectory(): Promise<FileSystemDirectoryHandle> {
  return (await navigator.storage.getDirectory()).getDirectoryHandle(STORAGE_NAME, { create: true });
}

globalThis.removeIdleSessions = reclamation.removeIdleSessions;
globalThis.removeExpiredRecordings = reclamation.removeExpiredRecordings;
globalThis.listOpenTimes = stateStore.listOpenTimes;

globalThis.damageStoredChunks = async (): Promise<number> => {
  const keys = (await listWrites([])).filter(([, name]: WriteKey): boolean => name.endsWith(".data"));
  const database = await openDB(`${STORAGE_NAME}-files`);
  for (const key of keys) await database.put("writes", new Blob([new Uint8Array(key[5])]), key);
  database.close();
  return keys.length;
};

globalThis.writeEntry = async (key: string, name: string, content: string | number): Promise<void> => {
  if (typeof content === "string")
    return commitWrites(key, 1, [{ name, offset: 0, data: new TextEncoder().encode(content) }]);
  for (let offset = 0; offset < content; offset += WRITE_SIZE)
    await commitWrites(key, 1, [{ name, offset, data: new Uint8Array(Math.min(WRITE_SIZE, content - offset)) }]);
};

globalThis.restoreStorage = async ({ key, record, files }: StorageImage): Promise<void> => {
  await deleteDB(STORAGE_NAME);
  const database = await openDB(STORAGE_NAME, 1, {
    upgrade: (created: IDBPDatabase): void => void created.createObjectStore("instances"),
  });
  await database.put("instances", { ...record, state: decodeBytes(record.state) }, key);
  database.close();
  const directory = await (await openTopDirectory()).getDirectoryHandle(key, { create: true });
  for (const [name, content] of Object.entries(files)) {
    const handle = await directory.getFileHandle(name, { create: true });
    await new Blob([decodeBytes(content)]).stream().pipeTo(await handle.createWritable());
  }
};

globalThis.listStorage = async (): Promise<string[]> => {
  const names: string[] = [];
  for (const key of await listEntryKeys()) names.push(...(await listEntryNames(key)));
  return names;
};
