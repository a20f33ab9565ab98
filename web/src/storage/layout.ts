// Each session and role has a key, which names its entries, its record and its Web Locks.

import type { Role } from "../types.js";
import { findLockDenial } from "./availability.js";
import { ignoreMissing } from "./errors.js";
import type { StoredSessionId } from "./types.js";

/** The prefix of the names of all databases, locks and items. It carries the format version. */
export const STORAGE_NAME = "galewright-v1";

/** An entry is named TRANSFER_ID.KIND, with a hexadecimal ID. internal/peer/browser/filestore describes the kinds. */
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

export async function readEntry(directory: FileSystemDirectoryHandle, name: string): Promise<File | undefined> {
  const handle = await ignoreMissing(directory.getFileHandle(name));
  return handle && ignoreMissing(handle.getFile());
}

export function getEntryName(transferId: string, kind: EntryKind): string {
  return `${BigInt(transferId).toString(16).padStart(16, "0")}.${kind}`;
}

/** Tells whether the entry holds the bytes of an incoming file. */
export function isContentEntry(name: string): boolean {
  return name.endsWith(".data");
}

/** Returns the IDs of the received files, and the names of the entries that belong to no received file. */
export function classifyEntries(names: Set<string>): { receivedIds: string[]; unfinishedNames: string[] } {
  const receivedIds = new Set<string>();
  const unfinishedNames: string[] = [];
  for (const name of names) {
    const transferId = BigInt(`0x${name.slice(0, 16)}`).toString();
    if (names.has(getEntryName(transferId, "published"))) receivedIds.add(transferId);
    else unfinishedNames.push(name);
  }
  return { receivedIds: [...receivedIds], unfinishedNames };
}
