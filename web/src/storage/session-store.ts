import { transfer } from "comlink";
import { createSHA256 } from "hash-wasm";
import { sleep } from "../loading.js";
import {
  findFileDenial,
  findLockDenial,
  ignoreUnreadableStorage,
  isChromium,
  runUnderLock,
  type StorageDeniedError,
} from "./availability.js";
import { BLOCK_SIZE, readBlocks } from "./blob-reader.js";
import { broadcastChange, reportFullStorage } from "./changes.js";
import { EntryOpener, type EntryHandle } from "./entry-opener.js";
import { cacheUntilFailure, ignoreMissing, ignoreStorageFailure, isQuotaError, logFailure } from "./errors.js";
import { addFileMarker } from "./file-marker.js";
import { Instance, type InstanceRecord, type VersionedState } from "./instance.js";
import { getLockName, getTakeoverLockName, openSessionDirectory } from "./layout.js";
import { syncEntryNames } from "./name-sync.js";
import { Overlay } from "./overlay.js";
import { IDLE_RETENTION_MS, removeIdleSessions } from "./reclamation.js";
import {
  deleteExpiredLogs,
  isEntryLost,
  logCreation,
  logWrites,
  mayBeSyncingNames,
  removeEntry,
  replayLostEntries,
  type LoggedWrite,
} from "./redo-log.js";
import { SpaceReserve } from "./space-reserve.js";
import { isOpen, writeFully } from "./sync-handle.js";

const LOG_EXPIRY_INTERVAL_MS = 5000;
/** A name sync that fails for lack of space fills the disk for a moment, so it is repeated rarely. */
const NAME_SYNC_RETRY_INTERVAL_MS = 120_000;
const HANDLE_IDLE_TIMEOUT_MS = 500;
const USE_TIME_INTERVAL_MS = 3_600_000;

/** The copy of an outgoing file holds no saved chunk, and its loss fails the transfer with that reason. */
function needsRedoLog(name: string): boolean {
  return !name.endsWith(".source");
}

/**
 * The stored data of one session and role. It has its own worker, because a flush blocks its thread.
 *
 * An access handle is exclusive among all tabs, and ownership is checked after acquiring one. So once a
 * newer instance has opened a file, no older instance can write to it.
 */
export class SessionStore {
  private key!: string;
  private instance!: Instance;
  private opener!: EntryOpener;
  private denial: StorageDeniedError | undefined;
  /** Created by the first write. */
  private directory: FileSystemDirectoryHandle | undefined;
  private readonly handles = new Map<string, Promise<EntryHandle>>();
  /** The writes to each entry that its next flush adds to the redo log. */
  private readonly unloggedWrites = new Map<string, LoggedWrite[]>();
  private reserve = new SpaceReserve();
  private openingCount: number = 0;
  private idleTimer: ReturnType<typeof setTimeout> | undefined;
  private readonly replacement: PromiseWithResolvers<void> = Promise.withResolvers();
  /** Files wait for it, because they could take the free space that it has found. */
  private nameSync: Promise<unknown> | undefined;
  private nameSyncFailedAt: number = -Infinity;
  /** Tells whether a write has failed since the start of the last trim of the redo log. */
  private hasFailedWrite: boolean = false;
  private newestImport: Promise<unknown> = Promise.resolve();

  /** Undoes the effects of a power loss on all sessions. */
  readonly recoverEntries: () => Promise<void> = cacheUntilFailure((): Promise<void> =>
    replayLostEntries((): Promise<void> => this.reserve.requireFreeSpace()),
  );

  private readonly markFileUse: () => Promise<void> = cacheUntilFailure((): Promise<void> => addFileMarker(this.key));

  /** Deletes the expired logs of all sessions. */
  trimRedoLog(minAgeMs?: number): Promise<void> {
    const needsSpace = this.hasFailedWrite;
    this.hasFailedWrite = false;
    return deleteExpiredLogs((): Promise<void> => this.syncNames(), needsSpace, minAgeMs);
  }

  /** Must complete before any of the following methods is called. */
  async openSession(key: string, fallback: VersionedState | undefined): Promise<InstanceRecord> {
    this.key = key;
    // The outer lock makes the order of start counts equal to the order of steals.
    await runUnderLock(getTakeoverLockName(key), async (): Promise<void> => {
      if (!(await findLockDenial())) await this.stealLock(getLockName(key));
      this.instance = await Instance.takeOver(key, fallback);
    });
    await this.startInstance();
    return this.instance.record;
  }

  /** Replaces openSession in the successor of a blocked worker. It takes the session from no newer instance. */
  async resumeSession(key: string, record: InstanceRecord): Promise<void> {
    this.key = key;
    this.instance = Instance.resumeInstance(key, record);
    await runUnderLock(getTakeoverLockName(key), (): Promise<void> =>
      this.instance
        .checkOwnership()
        .catch(ignoreStorageFailure)
        .then(
          (): Promise<void> => this.stealLock(getLockName(key)),
          (): void => this.replacement.resolve(),
        ),
    );
    await this.startInstance();
  }

  mayLackState(): boolean {
    return this.instance.mayLackState;
  }

  answerPing(): true {
    return true;
  }

  private async startInstance(): Promise<void> {
    this.opener = new EntryOpener(this.instance);
    this.instance.onStorageCleared = (): void => this.abandonHandles();
    this.denial = this.instance.getDenial() ?? (await findFileDenial());
    removeIdleSessions(IDLE_RETENTION_MS).catch((error: unknown): void =>
      console.warn("galewright: cannot remove idle sessions:", error),
    );
    void this.replacement.promise.then((): void => {
      this.instance.markReplaced();
      // The newer instance needs the exclusive handles at once, also if this page's thread is blocked or frozen.
      this.closeHandles();
    });
    void this.trimRedoLogPeriodically();
    setInterval(
      (): void => void this.instance.saveRecord().catch(logFailure("record the time of use")),
      USE_TIME_INTERVAL_MS,
    );
  }

  /** Resolves when another tab opens the session, online or not. */
  waitForReplacement(): Promise<void> {
    return this.replacement.promise;
  }

  /** Returns false if the state is not in both IndexedDB and OPFS, so that the page must store it too. */
  async saveState(state: VersionedState): Promise<boolean> {
    // A repeated write must not overwrite a newer state.
    Object.assign(this.instance.record, state);
    await this.runWrite((): Promise<void> => this.instance.saveRecord());
    return this.instance.isCopied(state);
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
      const readSize = await (await this.openFile(name, false)).read(block, { at: offset });
      if (readSize === 0) return hash.digest("binary");
      hash.update(block.subarray(0, readSize));
      offset += readSize;
      // Besides ending a replaced instance's work, this lets other calls run.
      await this.instance.checkOwnership();
    }
  }

  /** Returns the filled part of `data`. Like writeFile, it moves the buffer back to the caller for reuse. */
  async readFile(name: string, offset: number, data: Uint8Array<ArrayBuffer>): Promise<Uint8Array> {
    const readSize = await (await this.openFile(name, false)).read(data, { at: offset });
    return transfer(data.subarray(0, readSize), [data.buffer]);
  }

  async writeFile(name: string, offset: number, data: Uint8Array<ArrayBuffer>): Promise<Uint8Array> {
    await this.nameSync;
    await this.runWrite(async (): Promise<void> => {
      let handle = await this.openFile(name, true);
      const isEmpty = handle instanceof Overlay ? await handle.isEmpty() : handle.getSize() === 0;
      await this.reserve.requireReserve();
      if (needsRedoLog(name) && isEmpty) await logCreation([this.key, name]);
      handle = await this.openFile(name, true);
      if (handle instanceof Overlay) await handle.write(data, offset);
      else writeFully(handle, data, offset);
    });
    if (needsRedoLog(name) && data.length > 0) {
      if (!this.unloggedWrites.has(name)) this.unloggedWrites.set(name, []);
      this.unloggedWrites.get(name)?.push({ offset, data: data.slice() });
    }
    return transfer(data, [data.buffer]);
  }

  async flushFile(name: string): Promise<void> {
    // After a failed flush, the caller repeats its writes.
    const writes = this.unloggedWrites.get(name);
    this.unloggedWrites.delete(name);
    await this.runWrite(async (): Promise<void> => (await this.openFile(name, false)).flush());
    if (writes) {
      await this.runWrite(async (): Promise<void> => {
        await this.reserve.requireReserve();
        await logWrites([this.key, name], writes);
      });
    }
    await this.instance.checkOwnership();
    if (name.endsWith(".published")) broadcastChange("changed");
  }

  async closeFile(name: string): Promise<void> {
    const opening = this.handles.get(name);
    if (!opening) return;
    // The check detects cleared storage.
    const [handle] = await Promise.allSettled([opening, this.instance.checkOwnership()]);
    if (this.handles.get(name) !== opening) return;
    this.handles.delete(name);
    if (handle.status === "fulfilled") handle.value.close();
  }

  async removeFile(name: string): Promise<void> {
    await this.closeFile(name);
    this.unloggedWrites.delete(name);
    this.opener.forgetEntry(name);
    // Full storage must not prevent freeing space.
    await this.instance.checkOwnership().catch(ignoreStorageFailure);
    const directory = await ignoreMissing(this.openDirectory(false));
    if (directory) await removeEntry(directory, name);
  }

  /** Serves only to remove leftovers, so unreadable storage gives no names and does not prevent the call. */
  async listFiles(): Promise<string[]> {
    const directory = await ignoreMissing(this.openDirectory(false)).catch(ignoreUnreadableStorage);
    return directory ? Array.fromAsync(directory.keys()) : [];
  }

  private async trimRedoLogPeriodically(): Promise<never> {
    for (;;) {
      await sleep(LOG_EXPIRY_INTERVAL_MS);
      if (this.hasFailedWrite || performance.now() - this.nameSyncFailedAt >= NAME_SYNC_RETRY_INTERVAL_MS)
        await this.trimRedoLog().catch(logFailure("trim the redo log"));
    }
  }

  private async syncNames(): Promise<void> {
    if (!isChromium()) return;
    const sync = this.reserve.requireFreeSpace().then(syncEntryNames);
    await (this.nameSync = sync.catch((): void => void (this.nameSyncFailedAt = performance.now())));
    this.restartIdleTimer();
    return sync;
  }

  private runWrite(write: () => Promise<void>): Promise<void> {
    return write().catch(async (error: unknown): Promise<never> => {
      if (isQuotaError(error)) {
        this.reserve.releaseSpace();
        this.closeHandles();
      }
      // On a full disk, IndexedDB also fails with other errors than QuotaExceededError.
      if (!(await mayBeSyncingNames())) this.hasFailedWrite = true;
      return reportFullStorage(error);
    });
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

  /** Firefox needs disk space to close a handle. If a later reload has none, files need the slower overlays. */
  private closeHandles(): void {
    this.reserve.close();
    const closeHandle = async (opening: Promise<EntryHandle>): Promise<void> => (await opening).close();
    void Promise.allSettled([...this.handles.values()].map(closeHandle));
    this.handles.clear();
  }

  private restartIdleTimer(): void {
    clearTimeout(this.idleTimer);
    this.idleTimer = setTimeout((): void => void this.closeIdleHandles(), HANDLE_IDLE_TIMEOUT_MS);
  }

  private async closeIdleHandles(): Promise<void> {
    const { idleTimer } = this;
    // The check detects cleared storage.
    if (this.key) await Promise.allSettled([this.instance.checkOwnership()]);
    if (idleTimer === this.idleTimer && this.openingCount === 0 && this.unloggedWrites.size === 0) this.closeHandles();
  }

  /** In Chromium, a handle to a file of cleared storage still accepts writes, and closing it blocks the thread for ever. */
  private abandonHandles(): void {
    this.directory = undefined;
    this.reserve = new SpaceReserve();
    this.opener = new EntryOpener(this.instance);
    this.handles.clear();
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
    const { denial } = this;
    if (denial) throw create ? denial : denial.toNotFoundError();
    return (this.directory ??= await openSessionDirectory(this.key, create));
  }

  /** The result is valid only until the caller's next await. */
  private async openFile(name: string, create: boolean): Promise<EntryHandle> {
    this.openingCount++;
    try {
      // The check detects cleared storage, whose directory and reserve are gone.
      if (create && !this.handles.has(name)) await this.instance.checkOwnership();
      const handle = await this.getHandle(name, create);
      if (handle instanceof Overlay || isOpen(handle)) return handle;
      // Firefox closes every handle when the site's data is cleared.
      await this.closeFile(name);
      return await this.getHandle(name, create);
    } finally {
      this.openingCount--;
      this.restartIdleTimer();
    }
  }

  private getHandle(name: string, create: boolean): Promise<EntryHandle> {
    let handle = this.handles.get(name);
    if (!handle) {
      this.handles.set(name, (handle = this.acquireHandle(name, create)));
      handle.catch((): void => {
        if (this.handles.get(name) === handle) this.handles.delete(name);
      });
    }
    return handle;
  }

  /** A replay that fails, as for lack of space, blocks only the entries that need it. */
  private async recoverEntry(name: string): Promise<void> {
    await this.recoverEntries().catch(async (error: unknown): Promise<void> => {
      if (!(await isEntryLost([this.key, name]))) return;
      this.hasFailedWrite = true;
      reportFullStorage(error);
    });
  }

  private async acquireHandle(name: string, create: boolean): Promise<EntryHandle> {
    if (!this.denial && create) {
      await this.reserve.requireFreeSpace();
      void this.markFileUse().catch(logFailure("record that the session has files"));
    }
    if (!this.denial && needsRedoLog(name)) await this.recoverEntry(name);
    const handle = await this.opener.openEntry(await this.openDirectory(create), name, create);
    try {
      await this.instance.checkOwnership();
    } catch (error: unknown) {
      handle.close();
      throw error;
    }
    return handle;
  }
}
