// The entries that hold a technician's part of the call's recording. internal/peer/backfill names the chunks.

import { Entry } from "./entry.js";

/** No transfer has the ID 0, so the chunks count as unfinished data, and are deleted when the session has ended. */
const ENTRY_PREFIX = "0000000000000000.recording-";
/** A locator is this prefix and the names of an upload's chunks, separated by commas. */
const LOCATOR_PREFIX = "recording:";

export type ReadableEntry = Pick<Entry, "size" | "readBytes" | "openBlob">;

export function getChunkEntryName(chunkName: string): string {
  return ENTRY_PREFIX + chunkName;
}

export function listChunkNames(entryNames: string[]): string[] {
  return entryNames
    .filter((name: string): boolean => name.startsWith(ENTRY_PREFIX))
    .map((name: string): string => name.slice(ENTRY_PREFIX.length));
}

export function isLocator(name: string): boolean {
  return name.startsWith(LOCATOR_PREFIX);
}

/** Returns the chunks of `locator` as one entry, or undefined if one of them is missing. */
export async function findUpload(key: string, locator: string): Promise<ReadableEntry | undefined> {
  const findChunk = (name: string): Promise<Entry | undefined> => Entry.findEntry(key, getChunkEntryName(name), false);
  const chunks = await Promise.all(locator.slice(LOCATOR_PREFIX.length).split(",").map(findChunk));
  return chunks.every((chunk: Entry | undefined): chunk is Entry => chunk !== undefined)
    ? concatenateEntries(chunks)
    : undefined;
}

export function concatenateEntries(parts: ReadableEntry[]): ReadableEntry {
  const size = parts.reduce((sum: number, part: ReadableEntry): number => sum + part.size, 0);
  const readBytes = async (start: number = 0, end: number = Infinity): Promise<Uint8Array> => {
    const bytes = new Uint8Array(Math.max(Math.min(end, size) - start, 0));
    let offset = 0;
    for (const part of parts) {
      if (offset < end && offset + part.size > start)
        bytes.set(await part.readBytes(Math.max(start - offset, 0), end - offset), Math.max(offset - start, 0));
      offset += part.size;
    }
    return bytes;
  };
  const openBlob = async (): Promise<Blob> =>
    new Blob(await Promise.all(parts.map((part: ReadableEntry): Promise<Blob> => part.openBlob())));
  return { size, readBytes, openBlob };
}
