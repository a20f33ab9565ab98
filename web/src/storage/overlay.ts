// An entry that gives no access handle can still be read. Its later writes go to IndexedDB, and cover its content.
// An empty marker entry shows that it has such an overlay, so that reading any other entry needs no IndexedDB.

import type { DBSchema, IDBPDatabase } from "idb";
import { Database, type WriteTransaction } from "./database.js";
import { ignoreMissing } from "./errors.js";
import { insertExtent, sliceExtents, type Extent } from "./extents.js";
import { readEntry, STORAGE_NAME } from "./layout.js";

const MARKER_SUFFIX = ".overlay";
/** Bounds the memory of an import, which flushes only at its end. */
const MAX_PENDING_SIZE = 4 << 20;

/** The start count orders a late flush of a replaced instance before all flushes of its successor. */
type FlushKey = [key: string, markerName: string, startCount: number, sequenceNumber: number];

interface Flush {
  /** The concatenated data of `writes`. */
  data: Blob;
  writes: { offset: number; size: number }[];
}

interface Schema extends DBSchema {
  flushes: { key: FlushKey; value: Flush };
}
type Connection = IDBPDatabase<Schema>;

const database = new Database<Schema>(`${STORAGE_NAME}-overlays`, (connection: Connection): unknown =>
  connection.createObjectStore("flushes"),
);
let flushCount = 0;

/** Accepts the name of an entry or of its marker. */
export function getOverlayMarkerName(name: string): string {
  return name.endsWith(MARKER_SUFFIX) ? name : name + MARKER_SUFFIX;
}

function buildKeyRange(directory: FileSystemDirectoryHandle, name: string): IDBKeyRange {
  const prefix = [directory.name, getOverlayMarkerName(name)];
  return IDBKeyRange.bound(prefix, [...prefix, Infinity]);
}

export async function hasOverlay(directory: FileSystemDirectoryHandle, name: string): Promise<boolean> {
  return (await ignoreMissing(directory.getFileHandle(getOverlayMarkerName(name)))) !== undefined;
}

export async function listOverlaidEntries(directory: FileSystemDirectoryHandle): Promise<string[]> {
  const names = (await ignoreMissing(Array.fromAsync(directory.keys()))) ?? [];
  return names.flatMap((name: string): string[] =>
    name.endsWith(MARKER_SUFFIX) ? [name.slice(0, -MARKER_SUFFIX.length)] : [],
  );
}

async function loadExtents(directory: FileSystemDirectoryHandle, base: File): Promise<Extent[]> {
  const flushes = await database.useConnection((connection: Connection): Promise<Flush[]> =>
    connection.getAll("flushes", buildKeyRange(directory, base.name)),
  );
  const extents: Extent[] = [{ offset: 0, data: base }];
  for (const { data, writes } of flushes) {
    let dataOffset = 0;
    for (const { offset, size } of writes)
      insertExtent(extents, { offset, data: data.slice(dataOffset, (dataOffset += size)) });
  }
  return extents;
}

/** Returns the content of a session's entry, with its overlay applied. */
export async function readOverlaidEntry(directory: FileSystemDirectoryHandle, name: string): Promise<File | undefined> {
  const base = await readEntry(directory, name);
  if (!base || !(await hasOverlay(directory, name))) return base;
  return new File([sliceExtents(await loadExtents(directory, base))], name, { lastModified: base.lastModified });
}

export async function removeOverlay(directory: FileSystemDirectoryHandle, name: string): Promise<void> {
  if (!(await hasOverlay(directory, name))) return;
  await database.commitDurably((transaction: WriteTransaction<Schema>): Promise<void> =>
    transaction.objectStore("flushes").delete(buildKeyRange(directory, name)),
  );
  await ignoreMissing(directory.removeEntry(getOverlayMarkerName(name)));
}

export interface OverlayOptions {
  directory: FileSystemDirectoryHandle;
  file: FileSystemFileHandle;
  /** Of the writing instance. */
  startCount: number;
  /** Precedes each commit. It checks the ownership, and creates the marker durably. */
  prepareCommit: () => Promise<void>;
}

/** Replaces the access handle of one entry. */
export class Overlay {
  private readonly pendingWrites = new Set<{ offset: number; data: Uint8Array<ArrayBuffer> }>();
  private pendingSize: number = 0;
  private extents: Promise<Extent[]> | undefined;

  constructor(private readonly options: OverlayOptions) {}

  hasPendingWrites(): boolean {
    return this.pendingSize > 0;
  }

  async isEmpty(): Promise<boolean> {
    const { directory, file } = this.options;
    return !this.hasPendingWrites() && !(await hasOverlay(directory, file.name)) && (await file.getFile()).size === 0;
  }

  /** Returns the number of bytes read, as an access handle does. */
  async read(buffer: Uint8Array, { at }: { at: number }): Promise<number> {
    const { directory, file } = this.options;
    await this.flush();
    try {
      const extents = await (this.extents ??= file.getFile().then(loadExtents.bind(undefined, directory)));
      const data = new Uint8Array(await sliceExtents(extents, at, at + buffer.length).arrayBuffer());
      buffer.set(data);
      return data.length;
    } catch (error: unknown) {
      // A last write of a replaced instance invalidates the snapshot of the entry.
      this.extents = undefined;
      // NotFoundError would make the caller take the entry for missing.
      throw new DOMException(`cannot read ${file.name}: ${String(error)}`, "NotReadableError");
    }
  }

  async write(data: Uint8Array, offset: number): Promise<void> {
    if (this.pendingSize >= MAX_PENDING_SIZE) await this.flush();
    if (data.length > 0) this.pendingWrites.add({ offset, data: data.slice() });
    this.pendingSize += data.length;
  }

  async flush(): Promise<void> {
    if (!this.hasPendingWrites()) return;
    const { directory, file, startCount, prepareCommit } = this.options;
    await prepareCommit();
    const key: FlushKey = [directory.name, getOverlayMarkerName(file.name), startCount, ++flushCount];
    const committedWrites = [...this.pendingWrites];
    const [parts, writes]: [BlobPart[], Flush["writes"]] = [[], []];
    for (const { offset, data } of committedWrites) {
      const previous = writes.at(-1);
      if (previous && previous.offset + previous.size === offset) previous.size += data.length;
      else writes.push({ offset, size: data.length });
      parts.push(data);
    }
    await database.commitDurably((transaction: WriteTransaction<Schema>): Promise<unknown> =>
      transaction.objectStore("flushes").put({ data: new Blob(parts), writes }, key),
    );
    this.extents = undefined;
    for (const write of committedWrites) if (this.pendingWrites.delete(write)) this.pendingSize -= write.data.length;
  }

  /** Keeps the pending writes for the next flush. */
  close(): void {
    this.extents = undefined;
  }
}
