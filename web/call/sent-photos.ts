// The SDK deletes its copy of an outgoing file after the transfer, but the sender also needs a photo to see its marks.
// So the page keeps each File, and stores a copy of those that it has shown, for use after a reload.

import { watchStorage, type StorageChange, type StoredFileId, type StoredSessionId } from "../src/index.js";
import { formatFileKey } from "./download-request.js";
import type { Photo } from "./photo.js";

const CACHE_NAME = "galewright-sent-photos";
/** Of all calls together. The oldest copies are deleted first. */
const MAX_STORED_SIZE = 200_000_000;
const RETENTION_MS = 7 * 24 * 3_600_000;

/** It is the query of the copy's URL. */
type CopyDescription = Photo & { savedAt: number };

/** The photos of the current call, by file key. */
const entries = new Map<string, { photo: Photo; file?: Blob; copyUrl?: string; storing?: Promise<void> }>();
let handleAddition: (photo: Photo) => void = (): void => undefined;
/** Resolves when `entries` has the copies of earlier page loads, or those are unreadable. */
let restoration: Promise<unknown> = Promise.resolve();

/** Deletes the copies beyond the limits, and returns the others by URL. */
async function pruneCopies(): Promise<Map<string, CopyDescription>> {
  const copies = new Map<string, CopyDescription>();
  if (!(await caches.has(CACHE_NAME))) return copies;
  const cache = await caches.open(CACHE_NAME);
  let totalSize = 0;
  for (const { url } of (await cache.keys()).toReversed()) {
    const copy = JSON.parse(decodeURIComponent(new URL(url).search.slice(1))) as CopyDescription;
    if ((totalSize += copy.size) > MAX_STORED_SIZE || Date.now() - copy.savedAt > RETENTION_MS) await cache.delete(url);
    else copies.set(url, copy);
  }
  return copies;
}

/** Calls `listener` with each photo of `call` that has a copy, and with each that is added later. */
export async function watchSentPhotos(call: StoredSessionId, listener: (photo: Photo) => void): Promise<void> {
  handleAddition = listener;
  // The user cannot delete the copies, so they must not keep a received file from being stored.
  watchStorage((change: StorageChange): void => {
    if (change === "full") deleteCopies().catch(console.warn);
  });
  const restored = restoreEntries(call);
  restoration = Promise.allSettled([restored]);
  await restored;
}

async function restoreEntries(call: StoredSessionId): Promise<void> {
  for (const [copyUrl, photo] of await pruneCopies()) {
    if (photo.role !== call.role || photo.sessionId !== call.sessionId) continue;
    entries.set(formatFileKey(photo), { photo, copyUrl });
    handleAddition(photo);
  }
}

async function deleteCopies(): Promise<void> {
  await caches.delete(CACHE_NAME);
}

export function addSentPhoto({ role, sessionId }: StoredSessionId, transferId: string, file: File): Photo {
  const photo = { role, sessionId, transferId, name: file.name, size: file.size };
  entries.set(formatFileKey(photo), { photo, file });
  handleAddition(photo);
  return photo;
}

export function findSentPhoto(id: StoredFileId): Photo | undefined {
  return entries.get(formatFileKey(id))?.photo;
}

export async function listSentPhotos(): Promise<Photo[]> {
  await restoration;
  return Array.from(entries.values(), ({ photo }: { photo: Photo }): Photo => photo);
}

export async function openSentPhoto(id: StoredFileId): Promise<Blob | undefined> {
  const { file, copyUrl } = entries.get(formatFileKey(id)) ?? {};
  return file ?? (copyUrl ? (await caches.match(copyUrl, { cacheName: CACHE_NAME }))?.blob() : undefined);
}

async function storeCopy(photo: Photo, file: Blob): Promise<void> {
  const copy: CopyDescription = { ...photo, savedAt: Date.now() };
  const cache = await caches.open(CACHE_NAME);
  await cache.put(`sent-photo?${encodeURIComponent(JSON.stringify(copy))}`, new Response(file));
  await pruneCopies();
}

/** Does nothing for a received photo, or for one that has a copy. */
export async function storeSentPhoto(id: StoredFileId): Promise<void> {
  const entry = entries.get(formatFileKey(id));
  if (entry?.file) await (entry.storing ??= storeCopy(entry.photo, entry.file));
}
