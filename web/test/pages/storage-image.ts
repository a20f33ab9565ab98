// Reads and replaces all of the SDK's browser storage, without a session.

import { deleteDB, openDB, type IDBPDatabase } from "idb";
import * as instance from "../../src/storage/instance.js";
import * as reclamation from "../../src/storage/reclamation.js";
import * as redoLog from "../../src/storage/redo-log.js";

/** One session's record and files. Bytes are in Base64. */
export interface StorageImage {
  key: string;
  record: { storeId: string; startCount: number; state: string; openedAt?: number };
  files: Record<string, string>;
}

declare global {
  var removeIdleSessions: typeof reclamation.removeIdleSessions;
  var listOpenTimes: typeof instance.listOpenTimes;
  /** Syncs no name. */
  var deleteExpiredLogs: (minAgeMs?: number) => Promise<void>;
  var countLoggedFlushes: () => Promise<number>;
  var restoreStorage: (image: StorageImage) => Promise<void>;
  /** Returns the names of the files of all sessions. */
  var listStorage: () => Promise<string[]>;
}

const STORAGE_NAME = "galewright-v1";

function decodeBytes(base64: string): Uint8Array<ArrayBuffer> {
  return Uint8Array.from(atob(base64), (character: string): number => character.charCodeAt(0));
}

async function openTopDirectory(): Promise<FileSystemDirectoryHandle> {
  return (await navigator.storage.getDirectory()).getDirectoryHandle(STORAGE_NAME, { create: true });
}

globalThis.removeIdleSessions = reclamation.removeIdleSessions;
globalThis.listOpenTimes = instance.listOpenTimes;
globalThis.deleteExpiredLogs = redoLog.deleteExpiredLogs.bind(undefined, (): Promise<void> => Promise.resolve(), false);
globalThis.countLoggedFlushes = async (): Promise<number> =>
  (await openDB(`${STORAGE_NAME}-redo-log`)).count("flushes");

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
  for await (const directory of (await openTopDirectory()).values()) {
    names.push(...(await Array.fromAsync((directory as FileSystemDirectoryHandle).keys()).catch((): string[] => [])));
  }
  return names;
};
