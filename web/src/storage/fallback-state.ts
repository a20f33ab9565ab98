// Keeps the engine's state in localStorage, which has its own quota, while files have used up that of IndexedDB,
// or while the browser denies IndexedDB. It runs on the page's thread.

import type { VersionedState } from "./instance.js";
import { getKeyValueStore } from "./key-value.js";
import { STORAGE_NAME } from "./layout.js";

function formatItemKey(key: string): string {
  return `${STORAGE_NAME}/${key}/state`;
}

export function saveFallbackState(key: string, { state, stateVersion }: VersionedState): void {
  getKeyValueStore().setItem(formatItemKey(key), JSON.stringify({ state: [...state], stateVersion }));
}

export function loadFallbackState(key: string): VersionedState | undefined {
  const text = getKeyValueStore().getItem(formatItemKey(key));
  if (text === null) return undefined;
  const { state, stateVersion } = JSON.parse(text) as { state: number[]; stateVersion: number };
  return { state: Uint8Array.from(state), stateVersion };
}

export function removeFallbackState(key: string): void {
  getKeyValueStore().removeItem(formatItemKey(key));
}
