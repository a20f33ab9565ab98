// Synchronous access to OPFS files, which only a worker has.

import { hasName } from "./errors.js";

/** Chromium never settles createSyncAccessHandle if its file handle is garbage collected meanwhile. */
const openingFiles = new Set<FileSystemFileHandle>();

/** Never rejects with NotFoundError, which Firefox reports for an existing file on a full disk. */
export async function openSyncHandle(file: FileSystemFileHandle): Promise<FileSystemSyncAccessHandle> {
  openingFiles.add(file);
  try {
    return await file.createSyncAccessHandle();
  } catch (error: unknown) {
    throw hasName(error, "NotFoundError") ? new DOMException(`cannot open ${file.name}`, "NotReadableError") : error;
  } finally {
    openingFiles.delete(file);
  }
}

/** Tells whether openSyncHandle failed because the file is open elsewhere. WebKit uses the second name. */
export function isLockError(error: unknown): boolean {
  return hasName(error, "NoModificationAllowedError") || hasName(error, "InvalidStateError");
}

/**
 * If Firefox closes a handle on a full disk, it cannot record the file's size. From the origin's next page on,
 * openSyncHandle then fails with this error for every file, until the browser restarts.
 */
export function isUsageTrackingError(error: unknown): boolean {
  return hasName(error, "UnknownError");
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

export function isOpen(handle: FileSystemSyncAccessHandle | undefined): handle is FileSystemSyncAccessHandle {
  try {
    return handle?.getSize() !== undefined;
  } catch {
    return false;
  }
}
