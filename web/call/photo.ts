// The images of a call. The browser decodes them into a canvas, so another user's content never becomes a document.

import type { FileDescription, Presentation, StoredFileId, StoredSessionId } from "../src/index.js";
import * as sdk from "../src/index.js";
import { formatFileKey } from "./download-request.js";
import { listSentPhotos, openSentPhoto } from "./sent-photos.js";

/** A larger file is not decoded, because its pixels could exhaust the page's memory. */
const MAX_PHOTO_SIZE = 50_000_000;

/** A received image file, or one that this browser has sent. */
export type Photo = StoredFileId & Pick<FileDescription, "name" | "size">;

/** The owner closes `bitmap`. */
export interface DecodedPhoto extends Photo {
  sha256: string;
  bitmap: ImageBitmap;
}

/** By file key. */
const hashes = new Map<string, string>();

export function isPhoto({ mimeType, size }: Pick<FileDescription, "mimeType" | "size">): boolean {
  return /^image\/(jpeg|png|webp|avif|gif|bmp)$/.test(mimeType) && size <= MAX_PHOTO_SIZE;
}

export function isSameCall(first: StoredSessionId, second: StoredSessionId): boolean {
  return first.role === second.role && first.sessionId === second.sessionId;
}

async function openPhotoFile(photo: Photo): Promise<Blob> {
  return (await openSentPhoto(photo)) ?? sdk.openStoredFile(photo);
}

export async function hashPhoto(photo: Photo): Promise<string> {
  const sha256 = hashes.get(formatFileKey(photo)) ?? (await sdk.hashImage(await openPhotoFile(photo)));
  hashes.set(formatFileKey(photo), sha256);
  return sha256;
}

export async function decodePhoto(photo: Photo): Promise<DecodedPhoto> {
  return { ...photo, sha256: await hashPhoto(photo), bitmap: await createImageBitmap(await openPhotoFile(photo)) };
}

/** Returns the photo of `call` that this browser has with that content. */
export async function findPhoto(call: StoredSessionId, { sha256, size }: Presentation): Promise<Photo | undefined> {
  const stored = (await sdk.listStoredSessions()).find((session: StoredSessionId): boolean =>
    isSameCall(session, call),
  );
  for (const photo of [...(await listSentPhotos()), ...(stored?.files.filter(isPhoto) ?? [])])
    if (photo.size === size && (await hashPhoto(photo).catch(console.warn)) === sha256) return photo;
  return undefined;
}
