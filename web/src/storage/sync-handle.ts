// Synchronous access to OPFS files, which only a worker has.

/** Chromium never settles createSyncAccessHandle if its file handle is garbage collected meanwhile. */
const openingFiles = new Set<FileSystemFileHandle>();

export async function openSyncHandle(file: FileSystemFileHandle): Promise<FileSystemSyncAccessHandle> {
  openingFiles.add(file);
  try {
    return await file.createSyncAccessHandle();
  } finally {
    openingFiles.delete(file);
  }
}

export async function useSyncHandle(
  file: FileSystemFileHandle,
  use: (handle: FileSystemSyncAccessHandle) => Promise<void> | void,
): Promise<void> {
  const handle = await openSyncHandle(file);
  try {
    await use(handle);
  } finally {
    handle.close();
  }
}

export function writeFully(handle: FileSystemSyncAccessHandle, data: Uint8Array, offset: number): void {
  const writtenSize = handle.write(data, { at: offset });
  // Firefox reports a lack of quota as a short write.
  if (writtenSize !== data.length) {
    throw new DOMException(`wrote ${writtenSize} of ${data.length} bytes at offset ${offset}`, "QuotaExceededError");
  }
}
