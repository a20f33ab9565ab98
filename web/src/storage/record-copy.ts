// A copy of each instance record in OPFS. On a full disk Chromium's IndexedDB does not open, not even for reading,
// but a file can still be read and overwritten.

import { findFileDenial } from "./availability.js";
import { cacheUntilFailure, ignoreMissing } from "./errors.js";
import { readEntry, STORAGE_NAME } from "./layout.js";
import { useSyncHandle, writeFully } from "./sync-handle.js";

export interface VersionedState {
  state: Uint8Array;
  /** Rises with each state of a session and role. Version 0.1 did not store it. */
  stateVersion?: number;
}

/** What IndexedDB holds for one session and role. */
export interface InstanceRecord extends VersionedState {
  /** Is "" while the record is unreadable. */
  storeId: string;
  /** Identifies the newest instance, which alone may write. */
  startCount: number;
  /** When an instance last ran, in milliseconds since 1970. Version 0.1 did not store it. */
  openedAt?: number;
  /** Whether the state counts as the newest only while its StateMarker is present. Earlier releases had none. */
  usesMarker?: boolean;
}

const DIRECTORY_NAME = `${STORAGE_NAME}-records`;
/** Any session allocates this file, for a later one that finds storage already full. No key equals its name. */
const SPARE_NAME = "spare";
/** A file holds a SHA-256 of the rest, a line of JSON with the record's scalars, the state, and padding. */
const DIGEST_SIZE = 32;
const LINE_FEED = 10;
/** Lets the state grow while storage is full. */
const PADDING_SIZE = 4096;

interface SpareRecord extends InstanceRecord {
  key?: string;
}

async function openDirectory(create: boolean): Promise<FileSystemDirectoryHandle | undefined> {
  if (await findFileDenial()) return undefined;
  return ignoreMissing((await navigator.storage.getDirectory()).getDirectoryHandle(DIRECTORY_NAME, { create }));
}

async function computeDigest(data: Uint8Array<ArrayBuffer>): Promise<Uint8Array> {
  return new Uint8Array(await crypto.subtle.digest("SHA-256", data));
}

async function encodeRecord({ state, ...scalars }: SpareRecord): Promise<Uint8Array> {
  const header = new TextEncoder().encode(`${JSON.stringify({ ...scalars, stateSize: state.length })}\n`);
  const data = new Uint8Array(DIGEST_SIZE + header.length + state.length);
  data.set(header, DIGEST_SIZE);
  data.set(state, DIGEST_SIZE + header.length);
  data.set(await computeDigest(data.subarray(DIGEST_SIZE)));
  return data;
}

async function decodeRecord(data: Uint8Array<ArrayBuffer>): Promise<SpareRecord> {
  const stateOffset = data.indexOf(LINE_FEED, DIGEST_SIZE) + 1;
  const header = new TextDecoder().decode(data.subarray(DIGEST_SIZE, stateOffset));
  const { stateSize, ...scalars } = JSON.parse(header) as Omit<InstanceRecord, "state"> & { stateSize: number };
  const digest = await computeDigest(data.subarray(DIGEST_SIZE, stateOffset + stateSize));
  if (digest.join() !== data.subarray(0, DIGEST_SIZE).join()) throw new Error("the record does not match its digest");
  return { ...scalars, state: data.slice(stateOffset, stateOffset + stateSize) };
}

async function readRecordFile(name: string): Promise<SpareRecord | undefined> {
  const directory = await openDirectory(false);
  const file = directory && (await readEntry(directory, name));
  return file?.size ? decodeRecord(new Uint8Array(await file.arrayBuffer())) : undefined;
}

async function readSpareRecord(expectedKey: string): Promise<InstanceRecord | undefined> {
  // An unused spare file holds zeros, which do not decode.
  const spare = await readRecordFile(SPARE_NAME).catch((): undefined => undefined);
  if (!spare) return undefined;
  const { key, ...record } = spare;
  return key === expectedKey ? record : undefined;
}

/** Returns undefined if there is no copy, and rejects if it is damaged. */
export async function loadRecordCopy(key: string): Promise<InstanceRecord | undefined> {
  const spare = await readSpareRecord(key);
  if (!spare) return readRecordFile(key);
  const own = await readRecordFile(key).catch((): undefined => undefined);
  return own && (own.stateVersion ?? 0) >= (spare.stateVersion ?? 0) ? own : spare;
}

async function writeRecordFile(name: string, data: Uint8Array): Promise<void> {
  const directory = await openDirectory(true);
  if (!directory) return;
  await useSyncHandle(
    await directory.getFileHandle(name, { create: true }),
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

const allocateSpareFile = cacheUntilFailure((): Promise<void> => writeRecordFile(SPARE_NAME, new Uint8Array()));

/** Firefox reads IndexedDB on a full disk, and does not tolerate an access to OPFS there. */
export function hasRecordCopies(): boolean {
  return !navigator.userAgent.includes("Firefox/");
}

/** It runs only in a worker, and its calls must not overlap. A lack of space leaves the previous copy intact. */
export async function saveRecordCopy(key: string, record: InstanceRecord): Promise<void> {
  if (!hasRecordCopies()) return;
  try {
    await writeRecordFile(key, await encodeRecord(record));
  } catch {
    return writeRecordFile(SPARE_NAME, await encodeRecord({ ...record, key }));
  }
  await Promise.allSettled([allocateSpareFile()]);
}

export async function removeRecordCopy(key: string): Promise<void> {
  const directory = await openDirectory(false);
  if (!directory) return;
  if (await readSpareRecord(key)) await ignoreMissing(directory.removeEntry(SPARE_NAME));
  await ignoreMissing(directory.removeEntry(key));
}
