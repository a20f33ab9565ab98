// Records which sessions have written files, as the name of an empty cache. A Chromium that starts on a full disk
// can read those names, although it opens neither IndexedDB nor OPFS.

import { isChromium } from "./availability.js";
import { STORAGE_NAME } from "./layout.js";

function formatCacheName(key: string): string {
  return `${STORAGE_NAME}/${key}/has-files`;
}

export async function addFileMarker(key: string): Promise<void> {
  if (isChromium()) await caches.open(formatCacheName(key));
}

/** Returns false if the names are unreadable too, as in an origin whose storage could never be created. */
export function hasFileMarker(key: string): Promise<boolean> {
  return caches.has(formatCacheName(key)).catch((): boolean => false);
}

export async function removeFileMarker(key: string): Promise<void> {
  if (isChromium()) await Promise.allSettled([caches.delete(formatCacheName(key))]);
}
