import type { DBSchema, IDBPDatabase } from "idb";
import { sleep } from "../loading.js";
import { ignoreDenial, StorageDeniedError, StorageUnreadableError } from "./availability.js";
import { reportFullStorage } from "./changes.js";
import { Database, type WriteTransaction } from "./database.js";
import { ignoreQuotaError, logFailure } from "./errors.js";
import { STORAGE_NAME } from "./layout.js";
import {
  loadRecordCopy,
  removeRecordCopy,
  saveRecordCopy,
  type InstanceRecord,
  type VersionedState,
} from "./record-copy.js";
import { releaseReserve } from "./space-reserve.js";
import { StateMarker } from "./state-marker.js";

export type { InstanceRecord, VersionedState };

const TABLE = "instances";
/** Lets the browser finish clearing the site's data before the record is stored again. */
const CLEARING_CHECK_DELAY_MS = 500;

interface Schema extends DBSchema {
  [TABLE]: { key: string; value: InstanceRecord };
}
type Connection = IDBPDatabase<Schema>;
type Transaction = WriteTransaction<Schema>;

const database = new Database<Schema>(STORAGE_NAME, (connection: Connection): unknown =>
  connection.createObjectStore(TABLE),
);

/** internal/peer/browser/wasm recognizes this error by its name. */
class ReplacedError extends Error {
  override readonly name: string = "ReplacedError";
}

/** Begins the slow first opening of the database. */
export async function prepareDatabase(): Promise<void> {
  await Promise.allSettled([database.useConnection((): void => undefined)]);
}

export async function deleteInstanceRecord(key: string): Promise<void> {
  await removeRecordCopy(key);
  await new StateMarker(key).setPresent(false);
  await database
    .commitDurably((transaction: Transaction): Promise<void> => transaction.objectStore(TABLE).delete(key))
    .catch(ignoreDenial);
}

/** Returns `openedAt` for each key. A record without it gets the current time, from which its retention counts. */
export async function listOpenTimes(): Promise<Map<string, number>> {
  const times = new Map<string, number>();
  const readRecords = async (transaction: Transaction): Promise<void> => {
    for await (const cursor of transaction.objectStore(TABLE)) {
      const openedAt = cursor.value.openedAt ?? Date.now();
      times.set(cursor.key, openedAt);
      if (cursor.value.openedAt === undefined) await cursor.update({ ...cursor.value, openedAt });
    }
  };
  await database.commitDurably(readRecords).catch(ignoreDenial).catch(ignoreQuotaError);
  return times;
}

export function readRecord(key: string): Promise<InstanceRecord | undefined> {
  return database.useConnection((connection: Connection): Promise<InstanceRecord | undefined> =>
    connection.get(TABLE, key),
  );
}

function applyNewerState(record: InstanceRecord, other: VersionedState | undefined): InstanceRecord {
  const isNewer = other && (other.stateVersion ?? 0) > (record.stateVersion ?? 0);
  return isNewer ? { ...record, state: other.state, stateVersion: other.stateVersion } : record;
}

/** Rejects with StorageDeniedError, or with StorageUnreadableError unless it is certain whether there is a record. */
async function loadNewestRecord(key: string): Promise<InstanceRecord | undefined> {
  const copyRead = loadRecordCopy(key).catch(logFailure(`read the copy of the record of ${key}`));
  try {
    const [stored, copy] = [(await database.isPresent()) ? await readRecord(key) : undefined, await copyRead];
    return stored && copy?.storeId === stored.storeId ? applyNewerState(stored, copy) : (stored ?? copy);
  } catch (cause: unknown) {
    if (cause instanceof StorageDeniedError) throw cause;
    const copy = await copyRead;
    if (copy) return copy;
    throw new StorageUnreadableError(cause);
  }
}

/** The engine's state, and one instance's claim on all stored data of a session and role. */
export class StateStore {
  private onCleared: () => void = (): void => undefined;
  private readonly marker: StateMarker;
  private isClaimStored: boolean = false;
  private isReplaced: boolean = false;
  private newestSave: Promise<void> = Promise.resolve();
  /** The `stateVersion` that this instance last wrote to the copy in OPFS. */
  private copiedVersion: number = -1;
  private isSaveQueued: boolean = false;

  /** With a `refusal`, the record is only in memory, and the instance must not touch any file. */
  private constructor(
    readonly key: string,
    readonly record: InstanceRecord,
    readonly refusal?: StorageDeniedError | StorageUnreadableError,
    /** The record that was stored before this instance, if there was one. */
    private readonly previous?: InstanceRecord,
  ) {
    this.marker = new StateMarker(key);
  }

  /**
   * Returns the store of a new instance, whose start count fences every earlier one once it is stored. The count is at
   * least the time in milliseconds, so that it also exceeds an earlier claim that was never stored.
   *
   * An unreadable record gives no store ID, because a new one would fail the transfers.
   */
  static async loadState(key: string, fallback: VersionedState | undefined): Promise<StateStore> {
    const openedAt = Date.now();
    const created: InstanceRecord = { storeId: crypto.randomUUID(), startCount: 0, state: new Uint8Array() };
    let stored: InstanceRecord | undefined;
    let denial: StorageDeniedError | undefined;
    try {
      stored = await loadNewestRecord(key);
    } catch (error: unknown) {
      if (error instanceof StorageUnreadableError)
        return new StateStore(key, { ...created, storeId: "", startCount: openedAt }, error);
      denial = error as StorageDeniedError;
    }
    const startCount = Math.max((stored?.startCount ?? 0) + 1, openedAt);
    const record = { ...applyNewerState(stored ?? created, fallback), startCount, openedAt, usesMarker: true };
    return new StateStore(key, record, denial, stored);
  }

  /** Continues the instance of `record` in another worker. */
  static resumeState(key: string, record: InstanceRecord): StateStore {
    return new StateStore(key, record);
  }

  /** The caller holds the takeover lock. Full storage must not prevent a call, so any later write repeats this. */
  async storeClaim(): Promise<void> {
    // This instance stores no state, so the record stops having the newest choices.
    if (this.refusal instanceof StorageUnreadableError) await this.marker.setPresent(false);
    await this.saveRecord();
    if (!this.refusal && !this.previous?.usesMarker && !this.usesFallback()) void this.marker.setPresent(true);
  }

  /** Tells between storeClaim and saveState whether an earlier instance may have had a newer state. */
  async mayLackState(): Promise<boolean> {
    if (this.refusal instanceof StorageDeniedError) return this.usesFallback();
    if (this.usesFallback() || !this.isClaimStored) return true;
    return this.previous?.usesMarker === true && !(await this.marker.isPresent());
  }

  /** Returns false if the state is not in both IndexedDB and OPFS, so that the page must store it too. */
  async saveState(state: VersionedState): Promise<boolean> {
    // A repeated write must not overwrite a newer state.
    Object.assign(this.record, state);
    if (this.refusal) return false;
    try {
      await this.saveRecord();
    } catch (error: unknown) {
      if (!this.isReplaced) await this.marker.setPresent(false);
      reportFullStorage(error);
    }
    void this.marker.setPresent(true);
    return this.isCopied(state);
  }

  /** Calls `listener` whenever the record is found missing, as it is after the site's data has been cleared. */
  watchClearing(listener: () => void): void {
    this.onCleared = listener;
    database.onTerminated = (): void =>
      void Promise.allSettled([sleep(CLEARING_CHECK_DELAY_MS).then((): Promise<void> => this.checkOwnership())]);
  }

  /** Fences this instance even if the newer one cannot store its claim. */
  markReplaced(): void {
    this.isReplaced = true;
  }

  /** Rejects once a newer instance has opened the session, and while the claim cannot be stored. */
  async checkOwnership(): Promise<void> {
    if (this.refusal) return;
    this.throwIfReplaced();
    if (this.isClaimStored) this.compareRecord(await readRecord(this.key).catch(releaseReserve));
    if (!this.isClaimStored) await this.saveRecord();
  }

  /** The calls that arrive during one write share the next. */
  async saveRecord(): Promise<void> {
    if (this.refusal) return;
    const writeRecord = (): Promise<void> => {
      this.isSaveQueued = false;
      return this.writeRecord({ ...this.record, openedAt: Date.now() });
    };
    if (!this.isSaveQueued) this.newestSave = this.newestSave.then(writeRecord, writeRecord);
    this.isSaveQueued = true;
    await this.newestSave;
  }

  private async writeRecord(record: InstanceRecord): Promise<void> {
    try {
      await database
        .commitDurably(async (transaction: Transaction): Promise<void> => {
          this.compareRecord(await transaction.objectStore(TABLE).get(this.key));
          await transaction.objectStore(TABLE).put(record, this.key);
        })
        .catch(releaseReserve);
      this.isClaimStored = true;
    } finally {
      if (!this.isReplaced) await this.copyRecord(record).catch(logFailure(`copy the record of ${this.key}`));
    }
  }

  private async copyRecord(record: InstanceRecord): Promise<void> {
    if (!this.isCopied(record)) await saveRecordCopy(this.key, record);
    this.copiedVersion = record.stateVersion ?? 0;
  }

  private usesFallback(): boolean {
    return this.record.stateVersion !== this.previous?.stateVersion;
  }

  private isCopied({ stateVersion = 0 }: VersionedState): boolean {
    return this.copiedVersion >= stateVersion;
  }

  private throwIfReplaced(): void {
    if (this.isReplaced) throw new ReplacedError(`a newer instance has opened ${this.key}`);
  }

  private compareRecord(stored: InstanceRecord | undefined): void {
    if (!stored) {
      if (this.isClaimStored) [this.isClaimStored, this.copiedVersion] = [false, -1];
      this.onCleared();
    }
    const { storeId, startCount } = this.record;
    const isOwn = stored?.storeId === storeId && stored.startCount === startCount;
    const isEarlier = !this.isClaimStored && (stored?.startCount ?? 0) < startCount;
    if (!isOwn && !isEarlier) this.markReplaced();
    this.throwIfReplaced();
  }
}
