// On a full disk IndexedDB can neither read nor delete, so no file could be downloaded or removed to make space.
// A file in OPFS therefore holds some space, and is emptied when a write fails. It is used only in the storage worker.

import { isChromium } from "./availability.js";
import { isQuotaError } from "./errors.js";
import { STORAGE_NAME } from "./layout.js";
import { openSyncHandle, writeFully } from "./sync-handle.js";

const RESERVE_SIZE = 3 << 19;
/** The size to which the file must be able to grow. Chromium rounds the quota of an open file up to a power of two. */
const PROBE_SIZE = 2 << 20;
/** How long a failed attempt to fill the reserve counts. Each one fills the disk for a moment. */
const FAILURE_VALIDITY_MS = 900;
/** After this time without a write the file is closed, and checked again by the next write. */
const IDLE_TIMEOUT_MS = 3000;

let handle: FileSystemSyncAccessHandle | undefined;
let idleTimer: ReturnType<typeof setTimeout> | undefined;
let isFilled = false;
let failure: { error: unknown; time: number } | undefined;
let newestUse: Promise<unknown> = Promise.resolve();

function runInOrder(use: () => Promise<void> | void): Promise<void> {
  return (newestUse = newestUse.then(use, use));
}

async function openFile(create: boolean): Promise<FileSystemSyncAccessHandle> {
  const root = await navigator.storage.getDirectory();
  return (handle ??= await openSyncHandle(await root.getFileHandle(`${STORAGE_NAME}-reserve`, { create })));
}

function closeFile(): void {
  handle?.close();
  handle = undefined;
}

async function emptyFile(): Promise<void> {
  isFilled = false;
  await Promise.allSettled([openFile(false).then((opened: FileSystemSyncAccessHandle): void => opened.truncate(0))]);
  closeFile();
}

async function fillFile(): Promise<void> {
  const opened = await openFile(true);
  const size = Math.min(opened.getSize(), RESERVE_SIZE);
  writeFully(opened, new Uint8Array(PROBE_SIZE - size), size);
  opened.truncate(RESERVE_SIZE);
}

/** Precedes a write of file data. After a release or a pause, it rejects unless there is space beside the reserve. */
export function requireReserve(): Promise<void> {
  clearTimeout(idleTimer);
  idleTimer = setTimeout(resetReserve, IDLE_TIMEOUT_MS);
  return runInOrder(async (): Promise<void> => {
    if (isFilled) return;
    if (failure && performance.now() - failure.time < FAILURE_VALIDITY_MS) throw failure.error;
    try {
      await fillFile();
      isFilled = true;
      // Firefox opens no file on a full disk. In Chromium, closing one of cleared storage blocks the worker for ever.
      if (isChromium()) closeFile();
    } catch (error: unknown) {
      // Any other failure, as while another session has the file open, must not hold up the files.
      if (!isQuotaError(error)) {
        closeFile();
        return;
      }
      await emptyFile();
      failure = { error, time: performance.now() };
      throw error;
    }
  });
}

/** Rethrows `error`, which is that of IndexedDB. A full disk has many names, so any failure counts. */
export async function releaseReserve(error: unknown): Promise<never> {
  await runInOrder(emptyFile);
  throw error;
}

/** Makes the next write check the reserve. It must follow the clearing of the site's data. */
export function resetReserve(): void {
  void runInOrder((): void => {
    closeFile();
    isFilled = false;
  });
}
