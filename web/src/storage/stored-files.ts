// Access to received files that needs no session, token or network.

import { broadcastChange } from "./changes.js";
import { recoverStoredFiles } from "./crash-recovery.js";
import { ignoreMissing, logFailure } from "./errors.js";
import { getMarkTime, setMark } from "./eviction-marks.js";
import {
  classifyEntries,
  formatKey,
  getEntryName,
  isSessionOpen,
  listSessionDirectories,
  openSessionDirectory,
  parseKey,
  readEntry,
} from "./layout.js";
import { getOverlayMarkerName, readOverlaidEntry } from "./overlay.js";
import { removeEntry } from "./redo-log.js";
import type { FileDescription, StoredFile, StoredFileId, StoredSession } from "./types.js";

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

/** A read fails if the marker is written between its two steps, which happens at most once. */
async function readMarker(directory: FileSystemDirectoryHandle, transferId: string): Promise<string | undefined> {
  const readText = async (): Promise<string | undefined> =>
    (await readOverlaidEntry(directory, getEntryName(transferId, "published")))?.text();
  return ignoreMissing(readText().catch(readText));
}

async function readStoredFile(
  directory: FileSystemDirectoryHandle,
  transferId: string,
): Promise<{ file: StoredFile; data: File | Error } | undefined> {
  // The marker is created empty and then written. The digests are deleted after that, so they are checked first.
  const hasDigests = await ignoreMissing(directory.getFileHandle(getEntryName(transferId, "digests")));
  const dataName = getEntryName(transferId, "data");
  // On a full disk Chromium cannot read an overlay. Its file still exists.
  const describeFailure = (cause: unknown): Error =>
    new Error(`galewright: cannot read transfer ${transferId}, as on a full disk (${String(cause)})`, { cause });
  const [marker, data] = await Promise.all([
    readMarker(directory, transferId),
    readOverlaidEntry(directory, dataName).catch(describeFailure),
  ]);
  const base = data instanceof Error ? await readEntry(directory, dataName) : data;
  if (marker === undefined || !data || !base) return undefined;
  const description = parseMarker(marker);
  if (!description && hasDigests && (await isSessionOpen(directory.name))) return undefined;
  const id = { ...parseKey(directory.name), transferId };
  const file = {
    ...buildDescription(`received-${transferId}`, base.size),
    ...description,
    ...id,
    receivedAt: base.lastModified,
    evictable: (await getMarkTime(id)) !== null,
  };
  return { file, data };
}

async function readStoredSession(directory: FileSystemDirectoryHandle): Promise<StoredSession> {
  const { receivedIds, unfinishedNames } = await classifyEntries(directory);
  const files: StoredFile[] = [];
  for (const transferId of receivedIds) {
    // An unreadable file must not hide the others.
    const stored = await readStoredFile(directory, transferId).catch(logFailure(`read transfer ${transferId}`));
    // A removal that fails in Firefox can still erase the content.
    if (stored && (stored.data instanceof Error || stored.data.size === stored.file.size)) files.push(stored.file);
  }
  files.sort((first: StoredFile, second: StoredFile): number => second.receivedAt - first.receivedAt);
  let unfinishedBytes = 0;
  for (const name of unfinishedNames)
    if (name !== getOverlayMarkerName(name))
      unfinishedBytes += (await readOverlaidEntry(directory, name).catch(logFailure(`read ${name}`)))?.size ?? 0;
  return { ...parseKey(directory.name), isOpen: await isSessionOpen(directory.name), files, unfinishedBytes };
}

/** Lists what this browser stores for the page's origin. Each session's files are ordered newest first. */
export async function listStoredSessions(): Promise<StoredSession[]> {
  await recoverStoredFiles();
  return Promise.all((await listSessionDirectories()).map(readStoredSession));
}

/** The result is backed by browser storage, not by memory. Rejects with NotFoundError if the file is missing. */
export async function openStoredFile(id: StoredFileId): Promise<File> {
  await recoverStoredFiles();
  const directory = await ignoreMissing(openSessionDirectory(formatKey(id)));
  const stored = directory && (await readStoredFile(directory, id.transferId));
  if (!stored) {
    throw new DOMException(
      `galewright: this browser holds no received file for transfer ${id.transferId}`,
      "NotFoundError",
    );
  }
  const { file, data } = stored;
  if (data instanceof Error) throw data;
  if (data.size !== file.size) {
    throw new Error(
      `galewright: browser storage holds ${data.size} of ${file.size} bytes of transfer ${id.transferId}`,
    );
  }
  // An opaque type keeps a browser from rendering the other peer's content in this origin.
  return new File([data], file.name, { type: "application/octet-stream" });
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
  await recoverStoredFiles();
  const directory = await ignoreMissing(openSessionDirectory(formatKey(id)));
  if (!directory) return;
  for (const kind of ["data", "digests", "published"] as const) {
    await removeEntry(directory, getEntryName(id.transferId, kind));
  }
  await setStoredFileEvictable(id, false);
}
