import { transfer } from "comlink";
import { createSHA256 } from "hash-wasm";
import { findLockDenial, runUnderLock } from "./availability.js";
import { BLOCK_SIZE, readBlocks } from "./blob-reader.js";
import { broadcastChange } from "./changes.js";
import { ignoreMissing, ignoreQuotaError } from "./errors.js";
import { Instance, type InstanceRecord, type VersionedState } from "./instance.js";
import { getLockName, getTakeoverLockName, openSessionDirectory } from "./layout.js";
import { IDLE_RETENTION_MS, removeIdleSessions, writeWithReclamation } from "./reclamation.js";

/**
 * The stored data of one session and role. It has its own worker, because a flush blocks its thread.
 *
 * An access handle is exclusive among all tabs, and ownership is checked after acquiring one. So once a
 * newer instance has opened a file, no older instance can write to it.
 */
export class SessionStore {
  private key!: string;
  private instance!: Instance;
  /** Created by the first write, so that a call without files needs no quota. */
  private directory: FileSystemDirectoryHandle | undefined;
  private readonly handles = new Map<string, Promise<FileSystemSyncAccessHandle>>();
  /** Chromium never settles createSyncAccessHandle if its file handle is garbage collected meanwhile. */
  private readonly openingFiles = new Set<FileSystemFileHandle>();
  private readonly replacement: PromiseWithResolvers<void> = Promise.withResolvers();
  private newestImport: Promise<unknown> = Promise.resolve();

  /** Must complete before any other method is called. */
  async openSession(key: string, fallback: VersionedState | undefined): Promise<InstanceRecord> {
    this.key = key;
    // The outer lock makes the order of start counts equal to the order of steals.
    await runUnderLock(getTakeoverLockName(key), async (): Promise<void> => {
      if (!(await findLockDenial())) await this.stealLock(getLockName(key));
      this.instance = await Instance.takeOver(key, fallback);
    });
    removeIdleSessions(IDLE_RETENTION_MS).catch((error: unknown): void =>
      console.warn("galewright: cannot remove idle sessions:", error),
    );
    return this.instance.record;
  }

  /** Resolves when another tab opens the session, online or not. */
  waitForReplacement(): Promise<void> {
    return this.replacement.promise;
  }

  /** Returns false if the browser denies IndexedDB, so that nothing was stored. */
  async saveState(state: VersionedState): Promise<boolean> {
    // A repeated write must not overwrite a newer state.
    Object.assign(this.instance.record, state);
    await writeWithReclamation((): Promise<void> => this.instance.saveRecord());
    return this.instance.getDenial() === undefined;
  }

  /** Copies `blob` durably and returns its SHA-256. Imports run in order, one at a time, which bounds memory. */
  importFile(name: string, blob: Blob): Promise<Uint8Array> {
    const copyBlob = (): Promise<Uint8Array> => this.copyBlob(name, blob);
    return (this.newestImport = this.newestImport.then(copyBlob, copyBlob));
  }

  /** Returns the SHA-256 of the whole file. WebCrypto cannot hash incrementally. */
  async hashFile(name: string): Promise<Uint8Array> {
    const hash = await createSHA256();
    const block = new Uint8Array(BLOCK_SIZE);
    for (let offset = 0; ;) {
      const readSize = (await this.openFile(name, false)).read(block, { at: offset });
      if (readSize === 0) return hash.digest("binary");
      hash.update(block.subarray(0, readSize));
      offset += readSize;
      // Besides ending a replaced instance's work, this lets other calls run.
      await this.instance.checkOwnership();
    }
  }

  /** Returns the filled part of `data`. Like writeFile, it moves the buffer back to the caller for reuse. */
  async readFile(name: string, offset: number, data: Uint8Array<ArrayBuffer>): Promise<Uint8Array> {
    const readSize = (await this.openFile(name, false)).read(data, { at: offset });
    return transfer(data.subarray(0, readSize), [data.buffer]);
  }

  async writeFile(name: string, offset: number, data: Uint8Array<ArrayBuffer>): Promise<Uint8Array> {
    await writeWithReclamation(async (): Promise<void> => {
      const writtenSize = (await this.openFile(name, true)).write(data, { at: offset });
      // Firefox reports a lack of quota as a short write.
      if (writtenSize !== data.length) {
        throw new DOMException(`wrote ${writtenSize} of ${data.length} bytes to ${name}`, "QuotaExceededError");
      }
    });
    return transfer(data, [data.buffer]);
  }

  async flushFile(name: string): Promise<void> {
    (await this.openFile(name, false)).flush();
    await this.instance.checkOwnership();
    if (name.endsWith(".published")) broadcastChange("changed");
  }

  async closeFile(name: string): Promise<void> {
    const handle = this.handles.get(name);
    this.handles.delete(name);
    (await handle?.catch((): undefined => undefined))?.close();
  }

  async removeFile(name: string): Promise<void> {
    await this.closeFile(name);
    // A lack of quota shows that no newer claim exists, and must not prevent freeing space.
    await this.instance.checkOwnership().catch(ignoreQuotaError);
    const directory = await ignoreMissing(this.openDirectory(false));
    if (directory) await ignoreMissing(directory.removeEntry(name));
  }

  async listFiles(): Promise<string[]> {
    const directory = await ignoreMissing(this.openDirectory(false));
    return directory ? Array.fromAsync(directory.keys()) : [];
  }

  private async copyBlob(name: string, blob: Blob): Promise<Uint8Array> {
    try {
      const hash = await createSHA256();
      for await (const { offset, data } of readBlocks(blob)) hash.update(await this.writeFile(name, offset, data));
      await this.flushFile(name);
      await this.closeFile(name);
      return hash.digest("binary");
    } catch (error: unknown) {
      await this.removeFile(name);
      throw error;
    }
  }

  /** Holds the lock until the worker ends or another instance steals it. */
  private stealLock(name: string): Promise<void> {
    return new Promise((resolve: () => void): void => {
      const holdLock = (): Promise<void> => {
        resolve();
        return this.replacement.promise;
      };
      navigator.locks.request(name, { steal: true }, holdLock).catch((): void => this.replacement.resolve());
    });
  }

  private async openDirectory(create: boolean): Promise<FileSystemDirectoryHandle> {
    const denial = this.instance.getDenial();
    if (denial) throw create ? denial : denial.toNotFoundError();
    return (this.directory ??= await openSessionDirectory(this.key, create));
  }

  private openFile(name: string, create: boolean): Promise<FileSystemSyncAccessHandle> {
    let handle = this.handles.get(name);
    if (!handle) {
      this.handles.set(name, (handle = this.acquireHandle(name, create)));
      handle.catch((): void => {
        if (this.handles.get(name) === handle) this.handles.delete(name);
      });
    }
    return handle;
  }

  private async acquireHandle(name: string, create: boolean): Promise<FileSystemSyncAccessHandle> {
    const file = await (await this.openDirectory(create)).getFileHandle(name, { create });
    this.openingFiles.add(file);
    const handle = await file.createSyncAccessHandle().finally((): void => void this.openingFiles.delete(file));
    try {
      await this.instance.checkOwnership();
    } catch (error: unknown) {
      handle.close();
      throw error;
    }
    return handle;
  }
}
