// What the page remembers of each call, across reloads and closed tabs. Each record is in localStorage, which a closing
// page can still write, and in IndexedDB, which outlasts a killed browser.

import type { StoredSessionId } from "../src/index.js";
import { listDurableItems, removeDurableItem, updateDurableItem } from "../src/storage/durable-items.js";
import { getKeyValueStore, listKeys, trySetItem } from "../src/storage/key-value.js";

const KEY_PREFIX = "galewright-call/";
const RETENTION_MS = 7 * 24 * 3_600_000;

interface StoredRecord {
  savedAt: number;
  value: unknown;
}

function formatKey({ role, sessionId }: StoredSessionId, name: string): string {
  return `${KEY_PREFIX}${role}.${sessionId}/${name}`;
}

function formatRecord(value: unknown, savedAt: number = Date.now()): string {
  return JSON.stringify({ savedAt, value });
}

function parseRecord(text: string | null | undefined): StoredRecord | null {
  return JSON.parse(text ?? "null") as StoredRecord | null;
}

/** Returns the copy in localStorage, which is outdated if the browser was killed. */
export function loadRecord(call: StoredSessionId, name: string): unknown {
  return parseRecord(getKeyValueStore().getItem(formatKey(call, name)))?.value;
}

/** Returns the copy in IndexedDB, which is outdated if storage was full or the page closed during a write. */
export async function loadDurableRecord(call: StoredSessionId, name: string): Promise<unknown> {
  const key = formatKey(call, name);
  return parseRecord((await listDurableItems(key)).get(key))?.value;
}

/**
 * Replaces each copy with the result of `update` for it. Resolves once that is durable, or as durable as a browser that
 * denies storage allows.
 */
export function updateRecord(call: StoredSessionId, name: string, update: (stored: unknown) => unknown): Promise<void> {
  const savedAt = Date.now();
  cacheRecord(call, name, update(loadRecord(call, name)));
  return updateDurableRecord(call, name, update, savedAt);
}

/** Writes only the copy in IndexedDB. */
export function updateDurableRecord(
  call: StoredSessionId,
  name: string,
  update: (stored: unknown) => unknown,
  savedAt: number = Date.now(),
): Promise<void> {
  return updateDurableItem(formatKey(call, name), (text: string | undefined): string =>
    formatRecord(update(parseRecord(text)?.value), savedAt),
  );
}

/** Replaces the copy in localStorage if the one in IndexedDB is newer. */
export async function restoreRecord(call: StoredSessionId, name: string): Promise<void> {
  const key = formatKey(call, name);
  const text = (await listDurableItems(key)).get(key);
  if (text && getSaveTime(text) > getSaveTime(getKeyValueStore().getItem(key))) trySetItem(key, text);
}

/** Writes only the copy in localStorage. */
export function cacheRecord(call: StoredSessionId, name: string, value: unknown): void {
  trySetItem(formatKey(call, name), formatRecord(value));
}

function getSaveTime(text: string | null): number {
  return parseRecord(text)?.savedAt ?? 0;
}

function isExpired(text: string | null): boolean {
  return Date.now() - getSaveTime(text) > RETENTION_MS;
}

export async function deleteExpiredRecords(): Promise<void> {
  const store = getKeyValueStore();
  for (const key of listKeys(store, KEY_PREFIX)) if (isExpired(store.getItem(key))) store.removeItem(key);
  for (const [key, text] of await listDurableItems(KEY_PREFIX)) if (isExpired(text)) await removeDurableItem(key);
}
