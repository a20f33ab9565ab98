// A private window or a privacy setting can deny each kind of storage. A call needs none of them; files need all.

import { hasName } from "./errors.js";

/** internal/peer/browser/wasm recognizes this error by its name, and fails the transfer at once. */
export class StorageDeniedError extends Error {
  override readonly name: string = "StorageDeniedError";

  /** To a reader, denied storage is empty. */
  toNotFoundError(): DOMException {
    return new DOMException(this.message, "NotFoundError");
  }
}

/** internal/peer/browser/wasm recognizes this error by its name, and the call page by its message. Both try again. */
export class StorageUnreadableError extends Error {
  override readonly name: string = "StorageUnreadableError";

  constructor(cause: unknown) {
    super(`galewright: browser storage is unreadable, as on a full disk (${String(cause)})`, { cause });
  }
}

export function isChromium(): boolean {
  return navigator.userAgent.includes("Chrome/");
}

export function throwUnreadableError(cause: unknown): never {
  throw cause instanceof StorageUnreadableError ? cause : new StorageUnreadableError(cause);
}

export function ignoreUnreadableStorage(error: unknown): undefined {
  if (!(error instanceof StorageUnreadableError)) throw error;
}

/** Returns undefined if `access` succeeds, and otherwise an error that names `interfaceName`. */
async function findDenial(
  interfaceName: string,
  access: () => Promise<unknown>,
): Promise<StorageDeniedError | undefined> {
  try {
    await access();
    return undefined;
  } catch (cause: unknown) {
    return describeDenial(interfaceName, cause);
  }
}

function describeDenial(interfaceName: string, cause: unknown): StorageDeniedError {
  return new StorageDeniedError(
    `the browser denies ${interfaceName}, as in a private window or with site data blocked (${String(cause)})`,
  );
}

export function findLockDenial(): Promise<StorageDeniedError | undefined> {
  return findDenial("Web Locks", (): Promise<unknown> => navigator.locks.query());
}

/** Returns why this browser cannot store files, if it cannot. */
export async function findFileDenial(): Promise<StorageDeniedError | undefined> {
  // A private window of Firefox shows itself only here. Any other failure, as on a full disk, is temporary.
  const accessFileSystem = (): Promise<unknown> =>
    navigator.storage.getDirectory().catch((cause: unknown): void => {
      if (hasName(cause, "SecurityError")) throw cause;
    });
  return (await findDenial("the origin private file system", accessFileSystem)) ?? findLockDenial();
}

/** Returns a StorageDeniedError if a setting kept IndexedDB from opening, and otherwise `cause`, as on a full disk. */
export async function classifyOpenError(cause: unknown): Promise<unknown> {
  // Chromium reports both blocked site data and an I/O error as UnknownError, but the setting also denies Web Locks.
  const isDenied = !(cause instanceof DOMException) || hasName(cause, "SecurityError") || (await findLockDenial());
  return isDenied ? describeDenial("IndexedDB", cause) : cause;
}

export function ignoreDenial(error: unknown): undefined {
  if (!(error instanceof StorageDeniedError)) throw error;
}

/** Runs `use` under the Web Lock `name`. Without Web Locks, tabs share no storage that it would protect. */
export async function runUnderLock(name: string, use: () => Promise<void> | void): Promise<void> {
  await ((await findLockDenial()) ? use() : navigator.locks.request(name, use));
}
