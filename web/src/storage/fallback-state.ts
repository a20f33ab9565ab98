// Keeps the engine's state in localStorage, which has its own quota, while files have used up that of IndexedDB,
// or while the browser denies IndexedDB. It runs on the page's thread.

import { runUnderLock } from "./availability.js";
import { getKeyValueStore, isReloadedSubstitute, trySetItem } from "./key-value.js";
import { getLockName, isLockHeld, STORAGE_NAME } from "./layout.js";
import type { VersionedState } from "./state-store.js";

/** Browsers round their clocks. No browser stores a closure and restarts within this time. */
const CLOCK_TOLERANCE_MS = 100;

function formatItemKey(key: string): string {
  return `${STORAGE_NAME}/${key}/state`;
}

/** Removes the item if `saved` is undefined. */
export function saveFallbackState(key: string, saved: VersionedState | undefined): void {
  if (saved) getKeyValueStore().setItem(formatItemKey(key), JSON.stringify({ ...saved, state: [...saved.state] }));
  else removeFallbackState(key);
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

const CLOSURE_KEY = `${STORAGE_NAME}/closure`;

/** Follows the end of an instance of `key`, or of its page. */
export function recordClosure(key: string): void {
  trySetItem(CLOSURE_KEY, JSON.stringify({ key, time: Date.now() }));
}

/**
 * Tells whether an instance of `key` has closed since this page began to load, as in a reload. The browser has then not
 * been restarted, so localStorage has lost nothing.
 */
function hasClosedSincePageLoad(key: string): boolean {
  const closure = JSON.parse(getKeyValueStore().getItem(CLOSURE_KEY) ?? "{}") as { key?: string; time?: number };
  return closure.key === key && Date.now() - (closure.time ?? 0) <= performance.now() + CLOCK_TOLERANCE_MS;
}

function getStartedLockName(key: string): string {
  return `${getLockName(key)}/started`;
}

/** Tells other tabs until `closed` resolves that an instance of `key` runs, and has stored its first choices. */
export function announceStart(key: string, closed: Promise<void>): void {
  void Promise.allSettled([runUnderLock(getStartedLockName(key), (): Promise<void> => closed)]);
}

/** Tells whether a later loadFallbackState returns the newest choices. A tab that is still starting proves nothing. */
export async function isFallbackCurrent(key: string): Promise<boolean> {
  return hasClosedSincePageLoad(key) || isReloadedSubstitute() || isLockHeld(getStartedLockName(key));
}
