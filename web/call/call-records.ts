// What the page remembers of each call, across reloads and closed tabs.

import type { StoredSessionId } from "../src/index.js";
import { getKeyValueStore, listKeys } from "../src/storage/key-value.js";

const KEY_PREFIX = "galewright-call/";
/** It equals the time for which the SDK keeps the unfinished files of a call. */
const RETENTION_MS = 7 * 24 * 3_600_000;

interface StoredRecord {
  savedAt: number;
  value: unknown;
}

function formatKey({ role, sessionId }: StoredSessionId, name: string): string {
  return `${KEY_PREFIX}${role}.${sessionId}/${name}`;
}

function readRecord(key: string): StoredRecord | null {
  return JSON.parse(getKeyValueStore().getItem(key) ?? "null") as StoredRecord | null;
}

export function loadRecord(call: StoredSessionId, name: string): unknown {
  return readRecord(formatKey(call, name))?.value;
}

/** Returns whether the browser had space for `value`. */
export function saveRecord(call: StoredSessionId, name: string, value: unknown): boolean {
  try {
    getKeyValueStore().setItem(formatKey(call, name), JSON.stringify({ savedAt: Date.now(), value }));
    return true;
  } catch (error: unknown) {
    console.warn(`cannot store the call's ${name}:`, error);
    return false;
  }
}

export function deleteExpiredRecords(): void {
  for (const key of listKeys(getKeyValueStore(), KEY_PREFIX)) {
    if (Date.now() - (readRecord(key)?.savedAt ?? 0) > RETENTION_MS) getKeyValueStore().removeItem(key);
  }
}
