// Access to received files that needs no session, token or network.

import { broadcastChange } from "./changes.js";
import { Entry, listEntryKeys, removeEntries } from "./entry.js";
import { logFailure } from "./errors.js";
import { getMarkTime, setMark } from "./eviction-marks.js";
import { classifyEntries, formatKey, getEntryName, isSessionOpen, parseKey, type EntryKind } from "./layout.js";
import type { FileDescription, StoredFile, StoredFileId, StoredSession } from "./types.js";
import { separateWithheldFiles } from "./withheld-files.js";

/** Describes a file of which only `name` and `size` are known. */
export function buildDescription(name: string, size: number): FileDescription {
  return { name, size, directory: "", originalName: "", mimeType: "", metadata: "" };
}

/** Version 0.1 wrote an empty marker, and a crash can leave a partial one. */
function parseMarker(text: string): FileDescription | undefined {
  try {
    return JSON.parse(text) as FileDescription;
  } catch {
    return undefined;
  }
}

async function describeFile(id: StoredFileId, marker: Entry, data: Entry): Promise<StoredFile> {
  return {
    ...buildDescription(`received-${id.transferId}`, data.size),
    ...parseMarker(new TextDecoder().decode(await marker.readBytes())),
    ...id,
    receivedAt: data.modifiedAt,
    evictable: (await getMarkTime(id)) !== null,
  };
}

async function readStoredSession(key: string): Promise<StoredSession> {
  const entries = await Entry.listEntries(key);
  const { receivedIds, unfinishedNames } = classifyEntries(new Set(entries.keys()));
  const files: StoredFile[] = [];
  for (const transferId of receivedIds) {
    const [marker, data] = [
      entries.get(getEntryName(transferId, "published")),
      entries.get(getEntryName(transferId, "data")),
    ];
    if (!marker || !data) continue;
    // A file that another tab deletes meanwhile must not hide the others.
    const file = await describeFile({ ...parseKey(key), transferId }, marker, data).catch(
      logFailure(`read transfer ${transferId}`),
    );
    // A removal from OPFS that fails in Firefox can still erase the content.
    if (file?.size === data.size) files.push(file);
  }
  files.sort((first: StoredFile, second: StoredFile): number => second.receivedAt - first.receivedAt);
  let unfinishedBytes = 0;
  for (const name of unfinishedNames) unfinishedBytes += entries.get(name)?.size ?? 0;
  return { ...parseKey(key), isOpen: await isSessionOpen(key), ...separateWithheldFiles(files), unfinishedBytes };
}

/** Lists what this browser stores for the page's origin. Each session's files are ordered newest first. */
export async function listStoredSessions(): Promise<StoredSession[]> {
  return Promise.all([...(await listEntryKeys())].map(readStoredSession));
}

/** The result is backed by browser storage, not by memory. Rejects with NotFoundError if the file is missing. */
export async function openStoredFile(id: StoredFileId): Promise<File> {
  const findEntry = (kind: EntryKind): Promise<Entry | undefined> =>
    Entry.findEntry(formatKey(id), getEntryName(id.transferId, kind));
  // In this order, the data is complete if the marker exists.
  const [marker, data] = [await findEntry("published"), await findEntry("data")];
  if (!marker || !data) {
    throw new DOMException(
      `galewright: this browser holds no received file for transfer ${id.transferId}`,
      "NotFoundError",
    );
  }
  const file = await describeFile(id, marker, data);
  if (data.size !== file.size) {
    throw new Error(
      `galewright: browser storage holds ${data.size} of ${file.size} bytes of transfer ${id.transferId}`,
    );
  }
  // An opaque type keeps a browser from rendering the other peer's content in this origin.
  return new File([await data.openBlob()], file.name, { type: "application/octet-stream" });
}

/**
 * Allows or forbids the SDK to delete the file when storage is full. Allow it once a copy exists elsewhere.
 * The change takes effect at once. Once the promise has resolved, no crash makes a file evictable again.
 */
export function setStoredFileEvictable(id: StoredFileId, evictable: boolean): Promise<void> {
  const commit = setMark(id, evictable);
  broadcastChange("changed");
  return commit;
}

/** Succeeds if the file is already gone. */
export async function deleteStoredFile(id: StoredFileId): Promise<void> {
  const kinds: EntryKind[] = ["data", "digests", "published"];
  await removeEntries(
    formatKey(id),
    kinds.map((kind: EntryKind): string => getEntryName(id.transferId, kind)),
  );
  await setStoredFileEvictable(id, false);
}
