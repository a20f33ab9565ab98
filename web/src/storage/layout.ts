import { deleteInstanceRecord, STORAGE_NAME } from "./instance.js";

async function openTopDirectory(): Promise<FileSystemDirectoryHandle> {
  return (await navigator.storage.getDirectory()).getDirectoryHandle(STORAGE_NAME, { create: true });
}

/** Opens the directory whose files internal/peer/browser/filestore names. `key` identifies a session and role. */
export async function openSessionDirectory(key: string): Promise<FileSystemDirectoryHandle> {
  return (await openTopDirectory()).getDirectoryHandle(key, { create: true });
}

export function getDataFileName(transferId: string): string {
  return `${transferId}.data`;
}

/** Returns the name of the Web Lock that the running instance holds. */
export function getLockName(key: string): string {
  return `${STORAGE_NAME}/${key}`;
}

/** Waits until no instance runs, then deletes the files and the record of `key`. */
export async function deleteSessionData(key: string): Promise<void> {
  await navigator.locks.request(getLockName(key), async (): Promise<void> => {
    const { name } = await openSessionDirectory(key);
    await deleteInstanceRecord(key);
    await (await openTopDirectory()).removeEntry(name, { recursive: true });
  });
}
