import { transfer } from "comlink";
import { createSHA256 } from "hash-wasm";
import { findFileDenial, ignoreUnreadableStorage, StorageDeniedError, throwUnreadableError } from "./availability.js";
import { BLOCK_SIZE, readBlocks } from "./blob-reader.js";
import { broadcastChange, reportFullStorage } from "./changes.js";
import { Entry, listEntryNames, removeEntries } from "./entry.js";
import { cacheUntilFailure, ignoreStorageFailure } from "./errors.js";
import { listLegacyNames } from "./legacy-entries.js";
import { findUpload, isLocator, type ReadableEntry } from "./recording-chunks.js";
import { releaseReserve, requireReserve, resetReserve } from "./space-reserve.js";
import type { StateStore } from "./state-store.js";
import { commitWrites, type EntryWrite } from "./write-database.js";

/** How long an entry and its last block are kept for further reads. */
const CACHE_LIFETIME_MS = 5000;
/** The blocks of an import that share one sync. */
const IMPORT_BATCH_COUNT = 4;

/** Describes consecutive bytes of the data of a commit. */
export interface WriteRange {
  name: string;
  offset: number;
  size: number;
}

interface CachedEntry {
  entry: Promise<ReadableEntry>;
  block?: { offset: number; bytes: Promise<Uint8Array> };
}

/** The entries of one session and role, for internal/peer/browser/filestore. It runs in the storage worker. */
export class FileStore {
  private readonly cache = new Map<string, CachedEntry>();
  private newestImport: Promise<unknown> = Promise.resolve();
  private clearingCount: number = 0;
  private readonly listLegacyNames: () => Promise<Set<string>> = cacheUntilFailure((): Promise<Set<string>> =>
    listLegacyNames(this.owner.key),
  );

  private constructor(
    private readonly owner: StateStore,
    private readonly refusal: StateStore["refusal"],
  ) {}

  /** The claim of `owner` permits the writes. Where the browser denies storage, every entry is missing. */
  static async openStore(owner: StateStore): Promise<FileStore> {
    return new FileStore(owner, owner.refusal ?? (await findFileDenial()));
  }

  /** Stores all of `ranges` durably, or none, and creates their entries. */
  async commitWrites(ranges: WriteRange[], data: Uint8Array<ArrayBuffer>): Promise<void> {
    let position = 0;
    const buildWrite = ({ name, offset, size }: WriteRange): EntryWrite => ({
      name,
      offset,
      data: data.subarray(position, (position += size)),
    });
    await this.storeWrites(ranges.map(buildWrite));
    if (ranges.some(({ name }: WriteRange): boolean => name.endsWith(".published"))) broadcastChange("changed");
  }

  /** Copies `blob` durably and returns its SHA-256. Imports run in order, one at a time, which bounds memory. */
  importFile(name: string, blob: Blob): Promise<Uint8Array> {
    const copyBlob = (): Promise<Uint8Array> => this.copyBlob(name, blob);
    return (this.newestImport = this.newestImport.then(copyBlob, copyBlob));
  }

  /** Returns the SHA-256 of the whole entry. WebCrypto cannot hash incrementally. */
  async hashFile(name: string): Promise<Uint8Array> {
    const [hash, blob] = [await createSHA256(), await (await this.openEntry(name)).openBlob()];
    try {
      for await (const { data } of readBlocks(blob)) hash.update(data);
    } catch (cause: unknown) {
      // NotFoundError would make the caller take the entry for missing.
      throw new DOMException(`cannot read ${name}: ${String(cause)}`, "NotReadableError");
    }
    return hash.digest("binary");
  }

  /** Returns the filled part of `data`, and so moves the buffer back to the caller for reuse. */
  async readFile(name: string, offset: number, data: Uint8Array<ArrayBuffer>): Promise<Uint8Array> {
    const cached = this.getCachedEntry(name);
    let size = 0;
    try {
      const entry = await cached.entry;
      while (size < data.length && offset + size < entry.size) {
        const position = (offset + size) % BLOCK_SIZE;
        const start = offset + size - position;
        if (cached.block?.offset !== start)
          cached.block = {
            offset: start,
            bytes: entry.readBytes(start, start + BLOCK_SIZE).catch(throwUnreadableError),
          };
        const part = (await cached.block.bytes).subarray(position, position + data.length - size);
        data.set(part, size);
        size += part.length;
      }
    } catch (error: unknown) {
      this.cache.delete(name);
      throw error;
    }
    return transfer(data.subarray(0, size), [data.buffer]);
  }

  async removeFile(name: string): Promise<void> {
    if (this.refusal instanceof StorageDeniedError) return;
    if (this.refusal) throw this.refusal;
    // Full storage must not prevent freeing space.
    await this.owner.checkOwnership().catch(ignoreStorageFailure);
    await removeEntries(this.owner.key, [name], (await this.listLegacyNames()).has(name));
    this.cache.delete(name);
  }

  /** Serves only to remove leftovers, so unreadable storage gives no names and does not prevent the call. */
  async listFiles(): Promise<string[]> {
    return this.refusal ? [] : [...((await listEntryNames(this.owner.key).catch(ignoreUnreadableStorage)) ?? [])];
  }

  /** Must follow the clearing of the site's data. */
  handleClearing(): void {
    resetReserve();
    this.clearingCount++;
    this.cache.clear();
  }

  private async storeWrites(writes: EntryWrite[]): Promise<void> {
    const { owner, refusal } = this;
    if (refusal) throw refusal;
    await owner.checkOwnership().catch(reportFullStorage);
    const { clearingCount } = this;
    await requireReserve().catch(reportFullStorage);
    await commitWrites(owner.key, owner.record.startCount, writes).catch(releaseReserve).catch(reportFullStorage);
    for (const { name } of writes) this.cache.delete(name);
    // A successor may have read the entry before the commit.
    await owner.checkOwnership();
    if (this.clearingCount !== clearingCount) throw new Error("the site's data was cleared during a write");
  }

  private async copyBlob(name: string, blob: Blob): Promise<Uint8Array> {
    try {
      const hash = await createSHA256();
      const buffers: Uint8Array<ArrayBuffer>[] = [];
      let batch: EntryWrite[] = [];
      for await (const { offset, data } of readBlocks(blob)) {
        hash.update(data);
        const buffer = (buffers[batch.length] ??= new Uint8Array(data.length));
        buffer.set(data);
        batch.push({ name, offset, data: buffer.subarray(0, data.length) });
        if (batch.length < IMPORT_BATCH_COUNT && offset + data.length < blob.size) continue;
        await this.storeWrites(batch);
        batch = [];
      }
      return hash.digest("binary");
    } catch (error: unknown) {
      // The next instance removes a copy that stays.
      await this.removeFile(name).catch(ignoreStorageFailure);
      throw error;
    }
  }

  /** `name` may also be the locator of a recording's upload. */
  private async openEntry(name: string): Promise<ReadableEntry> {
    if (this.refusal) throw this.refusal instanceof StorageDeniedError ? this.refusal.toNotFoundError() : this.refusal;
    const entry = isLocator(name)
      ? await findUpload(this.owner.key, name)
      : await Entry.findEntry(this.owner.key, name, (await this.listLegacyNames()).has(name));
    if (!entry) throw new DOMException(`${name} is missing`, "NotFoundError");
    return entry;
  }

  private getCachedEntry(name: string): CachedEntry {
    let cached = this.cache.get(name);
    if (!cached) {
      this.cache.set(name, (cached = { entry: this.openEntry(name) }));
      setTimeout((): boolean => this.cache.delete(name), CACHE_LIFETIME_MS);
    }
    return cached;
  }
}
