// An entry is a named, sparse file of a session and role: its writes in IndexedDB, over what an earlier release stored.

import { logFailure } from "./errors.js";
import { insertExtent, sliceExtents, type Extent } from "./extents.js";
import { listLegacyKeys, listLegacyNames, openLegacyEntry, removeLegacyEntries } from "./legacy-entries.js";
import { deleteWrites, listWrites, loadValues, type WriteKey, type WritePrefix } from "./write-database.js";

/** Is a snapshot. A read rejects with StorageUnreadableError, and never takes unreadable storage for a missing entry. */
export class Entry {
  readonly size: number;
  /** The time of the last write, in milliseconds since 1970. */
  readonly modifiedAt: number;

  private constructor(
    private readonly writes: WriteKey[],
    private readonly base: File | undefined,
  ) {
    this.size = base?.size ?? 0;
    for (const [, , , , offset, size] of writes) this.size = Math.max(this.size, offset + size);
    this.modifiedAt = writes.at(-1)?.[6] ?? base?.lastModified ?? 0;
  }

  /** Returns undefined if the entry is missing. `mayBeLegacy` is false if no earlier release has stored it. */
  static async findEntry(key: string, name: string, mayBeLegacy: boolean = true): Promise<Entry | undefined> {
    const writes = await listWrites([key, name]);
    return Entry.buildEntry(writes, mayBeLegacy ? await openLegacyEntry(key, name) : undefined);
  }

  /** Returns the entries of `key` by name, except those whose part from an earlier release is unreadable. */
  static async listEntries(key: string): Promise<Map<string, Entry>> {
    const writesByName = Map.groupBy(await listWrites([key]), ([, name]: WriteKey): string => name);
    const legacyNames = await listLegacyNames(key);
    const entries = new Map<string, Entry>();
    for (const name of new Set([...writesByName.keys(), ...legacyNames])) {
      const base = legacyNames.has(name)
        ? await openLegacyEntry(key, name).catch(logFailure(`read ${name}`))
        : undefined;
      const entry = Entry.buildEntry(writesByName.get(name) ?? [], base);
      if (entry) entries.set(name, entry);
    }
    return entries;
  }

  private static buildEntry(writes: WriteKey[], base: File | undefined): Entry | undefined {
    return base || writes.length > 0 ? new Entry(writes, base) : undefined;
  }

  /** Returns the whole content. For a received file it refers to the disk, and so takes no memory. */
  async openBlob(): Promise<Blob> {
    const extents: Extent[] = this.base ? [{ offset: 0, data: this.base }] : [];
    for (const [index, value] of (await loadValues(this.writes)).entries()) {
      const data = value instanceof Blob ? value : new Blob([value]);
      if (data.size > 0) insertExtent(extents, { offset: this.writes[index]?.[4] ?? 0, data });
    }
    return sliceExtents(extents);
  }

  /** Returns the bytes from offset `start` to `end`, or to the end of the entry. */
  async readBytes(start: number = 0, end: number = Infinity): Promise<Uint8Array> {
    const writes = this.writes.filter(
      ([, , , , offset, size]: WriteKey): boolean => offset < end && offset + size > start,
    );
    const bytes = new Uint8Array(Math.max(Math.min(end, this.size) - start, 0));
    if (this.base && start < this.base.size)
      bytes.set(new Uint8Array(await this.base.slice(start, start + bytes.length).arrayBuffer()));
    for (const [index, value] of (await loadValues(writes)).entries()) {
      const offset = writes[index]?.[4] ?? 0;
      const range = [Math.max(start - offset, 0), start + bytes.length - offset] as const;
      bytes.set(
        value instanceof Blob ? await readChunks(value.slice(...range)) : value.subarray(...range),
        Math.max(offset - start, 0),
      );
    }
    return bytes;
  }
}

/** Chunks whose file on the disk is damaged read as zeros. They then fail their digests, and are sent again. */
async function readChunks(blob: Blob): Promise<Uint8Array> {
  return new Uint8Array(
    (await blob.arrayBuffer().catch(logFailure("read stored chunks"))) ?? new ArrayBuffer(blob.size),
  );
}

/** Returns each session and role that has entries. */
export async function listEntryKeys(): Promise<Set<string>> {
  return new Set([...(await listWrites([])).map(([key]: WriteKey): string => key), ...(await listLegacyKeys())]);
}

export async function listEntryNames(key: string): Promise<Set<string>> {
  return new Set([
    ...(await listWrites([key])).map(([, name]: WriteKey): string => name),
    ...(await listLegacyNames(key)),
  ]);
}

/** Succeeds for missing entries. `mayBeLegacy` is false if no earlier release has stored any of `names`. */
export async function removeEntries(key: string, names: string[], mayBeLegacy: boolean = true): Promise<void> {
  // On a full disk, IndexedDB can delete only after this has freed space.
  if (mayBeLegacy) await removeLegacyEntries(key, names);
  await deleteWrites(names.map((name: string): WritePrefix => [key, name]));
}
