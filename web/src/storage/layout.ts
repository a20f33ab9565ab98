// Each session and role has a key, which names its directory, its IndexedDB record and its Web Locks.

import type { Role } from "../types.js";
import { findFileDenial, findLockDenial, isChromium, openRootDirectory, throwFileSystemError } from "./availability.js";
import { ignoreMissing, ignoreQuotaError } from "./errors.js";
import type { StoredSessionId } from "./types.js";

/** The name of the IndexedDB database and of the top directory. It carries the format version. */
export const STORAGE_NAME = "galewright-v1";

/** A file is named TRANSFER_ID.KIND, with a hexadecimal ID. internal/peer/browser/filestore describes the kinds. */
export type EntryKind = "source" | "data" | "digests" | "published";

export function formatKey({ role, sessionId }: StoredSessionId): string {
  return `${role}.${sessionId}`;
}

export function parseKey(key: string): StoredSessionId {
  const separatorIndex = key.indexOf(".");
  return { role: key.slice(0, separatorIndex) as Role, sessionId: key.slice(separatorIndex + 1) };
}

/** Returns the name of the Web Lock that the running instance holds. */
export function getLockName(key: string): string {
  return `${STORAGE_NAME}/${key}`;
}

/** Returns the name of the Web Lock under which an instance starts. */
export function getTakeoverLockName(key: string): string {
  return `${getLockName(key)}/takeover`;
}

export function isSessionOpen(key: string): Promise<boolean> {
  return isLockHeld(getLockName(key));
}

export async function isLockHeld(lockName: string): Promise<boolean> {
  if (await findLockDenial()) return false;
  const { held = [] } = await navigator.locks.query();
  return held.some(({ name }: LockInfo): boolean => name === lockName);
}

/** Without its index, Chromium can also present an empty root. Only a creation tells that from one that is empty. */
async function requireReadableIndex(root: FileSystemDirectoryHandle): Promise<void> {
  if (!isChromium() || (await Array.fromAsync(root.keys()).catch((): string[] => [])).length > 0) return;
  await root.getDirectoryHandle(STORAGE_NAME, { create: true }).catch(throwFileSystemError).catch(ignoreQuotaError);
}

/** Where the browser denies storage, the directory is missing and cannot be created. */
async function openTopDirectory(create: boolean): Promise<FileSystemDirectoryHandle> {
  const denial = await findFileDenial();
  if (denial) throw create ? denial : denial.toNotFoundError();
  const root = await openRootDirectory();
  const top = await ignoreMissing(root.getDirectoryHandle(STORAGE_NAME, { create }));
  if (top) return top;
  await requireReadableIndex(root);
  return root.getDirectoryHandle(STORAGE_NAME, { create });
}

/** Rejects with NotFoundError if the directory is missing and `create` is false. */
export async function openSessionDirectory(key: string, create: boolean = false): Promise<FileSystemDirectoryHandle> {
  return (await openTopDirectory(create)).getDirectoryHandle(key, { create });
}

export async function removeSessionDirectory(key: string): Promise<void> {
  const top = await ignoreMissing(openTopDirectory(false));
  if (top) await ignoreMissing(top.removeEntry(key, { recursive: true }));
}

export async function listSessionDirectories(): Promise<FileSystemDirectoryHandle[]> {
  const top = await ignoreMissing(openTopDirectory(false));
  return top ? ((await Array.fromAsync(top.values())) as FileSystemDirectoryHandle[]) : [];
}

export async function readEntry(directory: FileSystemDirectoryHandle, name: string): Promise<File | undefined> {
  const handle = await ignoreMissing(directory.getFileHandle(name));
  return handle && ignoreMissing(handle.getFile());
}

export function getEntryName(transferId: string, kind: EntryKind): string {
  return `${BigInt(transferId).toString(16).padStart(16, "0")}.${kind}`;
}

/** Returns the IDs of the received files, and the names of the entries that belong to no received file. */
export async function classifyEntries(
  directory: FileSystemDirectoryHandle,
): Promise<{ receivedIds: string[]; unfinishedNames: string[] }> {
  const names = new Set(await ignoreMissing(Array.fromAsync(directory.keys())));
  const receivedIds = new Set<string>();
  const unfinishedNames: string[] = [];
  for (const name of names) {
    const transferId = BigInt(`0x${name.slice(0, 16)}`).toString();
    if (names.has(getEntryName(transferId, "published"))) receivedIds.add(transferId);
    else unfinishedNames.push(name);
  }
  return { receivedIds: [...receivedIds], unfinishedNames };
}
