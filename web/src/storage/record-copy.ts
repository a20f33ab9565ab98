// A copy of each instance record in OPFS. On a full disk Chromium's IndexedDB does not open, not even for reading,
// but a file can still be read and overwritten.

import { findFileDenial } from "./availability.js";
import { ignoreMissing } from "./errors.js";
import { readEntry, STORAGE_NAME } from "./layout.js";
import { useSyncHandle, writeFully } from "./sync-handle.js";

export interface VersionedState {
  state: Uint8Array;
  /** Rises with each state of a session and role. Version 0.1 did not store it. */
  stateVersion?: number;
}

/** What IndexedDB holds for one session and role. */
export interface InstanceRecord extends VersionedState {
  storeId: string;
  /** Identifies the newest instance, which alone may write. */
  startCount: number;
  /** When an instance last ran, in milliseconds since 1970. Version 0.1 did not store it. */
  openedAt?: number;
}

const DIRECTORY_NAME = `${STORAGE_NAME}-records`;
/** A file holds a SHA-256 of the rest, a line of JSON with the record's scalars, the state, and padding. */
const DIGEST_SIZE = 32;
const LINE_FEED = 10;
/** Lets the state grow while storage is full. */
const PADDING_SIZE = 4096;

async function openDirectory(create: boolean): Promise<FileSystemDirectoryHandle | undefined> {
  if (await findFileDenial()) return undefined;
  return ignoreMissing((await navigator.storage.getDirectory()).getDirectoryHandle(DIRECTORY_NAME, { create }));
}

async function computeDigest(data: Uint8Array<ArrayBuffer>): Promise<Uint8Array> {
  return new Uint8Array(await crypto.subtle.digest("SHA-256", data));
}

async function encodeRecord({ state, ...scalars }: InstanceRecord): Promise<Uint8Array> {
  const header = new TextEncoder().encode(`${JSON.stringify({ ...scalars, stateSize: state.length })}\n`);
  const data = new Uint8Array(DIGEST_SIZE + header.length + state.length);
  data.set(header, DIGEST_SIZE);
  data.set(state, DIGEST_SIZE + header.length);
  data.set(await computeDigest(data.subarray(DIGEST_SIZE)));
  return data;
}

async function decodeRecord(data: Uint8Array<ArrayBuffer>): Promise<InstanceRecord> {
  const stateOffset = data.indexOf(LINE_FEED, DIGEST_SIZE) + 1;
  const header = new TextDecoder().decode(data.subarray(DIGEST_SIZE, stateOffset));
  const { stateSize, ...scalars } = JSON.parse(header) as Omit<InstanceRecord, "state"> & { stateSize: number };
  const digest = await computeDigest(data.subarray(DIGEST_SIZE, stateOffset + stateSize));
  if (digest.join() !== data.subarray(0, DIGEST_SIZE).join()) throw new Error("the record does not match its digest");
  return { ...scalars, state: data.slice(stateOffset, stateOffset + stateSize) };
}

/** Returns undefined if there is no copy, and rejects if it is damaged. */
export async function loadRecordCopy(key: string): Promise<InstanceRecord | undefined> {
  const directory = await openDirectory(false);
  const file = directory && (await readEntry(directory, key));
  return file?.size ? decodeRecord(new Uint8Array(await file.arrayBuffer())) : undefined;
}

/** It runs only in a worker, and its calls must not overlap. A lack of space leaves the previous copy intact. */
export async function saveRecordCopy(key: string, record: InstanceRecord): Promise<void> {
  // Firefox reads IndexedDB on a full disk, and does not tolerate an access to OPFS there.
  if (navigator.userAgent.includes("Firefox/")) return;
  const [data, directory] = await Promise.all([encodeRecord(record), openDirectory(true)]);
  if (!directory) return;
  await useSyncHandle(
    await directory.getFileHandle(key, { create: true }),
    (handle: FileSystemSyncAccessHandle): void => {
      const size = handle.getSize();
      try {
        if (size < data.length + PADDING_SIZE)
          writeFully(handle, new Uint8Array(data.length + 2 * PADDING_SIZE - size), size);
      } catch (error: unknown) {
        if (size < data.length) throw error;
      }
      writeFully(handle, data, 0);
      handle.flush();
    },
  );
}

export async function removeRecordCopy(key: string): Promise<void> {
  const directory = await openDirectory(false);
  if (directory) await ignoreMissing(directory.removeEntry(key));
}
