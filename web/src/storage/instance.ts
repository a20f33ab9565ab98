import type { DBSchema, IDBPDatabase } from "idb";
import { ignoreDenial, StorageDeniedError, StorageUnreadableError } from "./availability.js";
import { Database, type WriteTransaction } from "./database.js";
import { ignoreQuotaError, ignoreStorageFailure, logFailure } from "./errors.js";
import { hasFileMarker, removeFileMarker } from "./file-marker.js";
import { classifyEntries, openSessionDirectory, STORAGE_NAME } from "./layout.js";
import {
  hasRecordCopies,
  loadRecordCopy,
  removeRecordCopy,
  saveRecordCopy,
  type InstanceRecord,
  type VersionedState,
} from "./record-copy.js";

export type { InstanceRecord, VersionedState };

const TABLE = "instances";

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
  await removeFileMarker(key);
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

/** Rejects if that is unknown, because the session has written files and OPFS cannot be opened. */
async function hasUnfinishedTransfers(key: string): Promise<boolean> {
  const directory = await openSessionDirectory(key).catch(async (error: unknown): Promise<undefined> => {
    if (error instanceof StorageUnreadableError && (await hasFileMarker(key))) throw error;
  });
  return directory !== undefined && (await classifyEntries(directory)).unfinishedNames.length > 0;
}

function applyNewerState(record: InstanceRecord, other: VersionedState | undefined): InstanceRecord {
  const isNewer = other && (other.stateVersion ?? 0) > (record.stateVersion ?? 0);
  return isNewer ? { ...record, state: other.state, stateVersion: other.stateVersion } : record;
}

/** Rejects if transfers depend on a record that cannot be read, because a new store ID would fail them. */
async function loadNewestRecord(key: string): Promise<InstanceRecord | undefined> {
  const copyRead = loadRecordCopy(key).catch(logFailure(`read the copy of the record of ${key}`));
  try {
    const [stored, copy] = await Promise.all([readRecord(key), copyRead]);
    return stored && copy?.storeId === stored.storeId ? applyNewerState(stored, copy) : (stored ?? copy);
  } catch (cause: unknown) {
    if (cause instanceof StorageDeniedError) throw cause;
    const copy = await copyRead;
    if (copy || !(await hasUnfinishedTransfers(key))) return copy;
    throw new StorageUnreadableError(cause);
  }
}

/** One instance's claim on the stored data of a session and role. Without IndexedDB, its record is only in memory. */
export class Instance {
  /** Is called when the stored claim has vanished, as it does when the site's data is cleared. */
  onStorageCleared: () => void = (): void => undefined;
  /** Whether an earlier instance may have kept its newest state only in localStorage, which a killed browser loses. */
  mayLackState: boolean = false;
  private isClaimStored: boolean = false;
  private isReplaced: boolean = false;
  private newestSave: Promise<void> = Promise.resolve();
  /** The `stateVersion` that this instance last wrote to the copy in OPFS. */
  private copiedVersion: number = -1;
  private isSaveQueued: boolean = false;

  private constructor(
    private readonly denial: StorageDeniedError | undefined,
    private readonly key: string,
    readonly record: InstanceRecord,
  ) {}

  /**
   * Raises the start count, which fences every earlier instance. The caller holds the takeover lock.
   *
   * Full storage must not prevent a call, so the claim may be stored later, before the first write. The count is at
   * least the time in milliseconds, so that it also exceeds an earlier claim that was never stored.
   */
  static async takeOver(key: string, fallback: VersionedState | undefined): Promise<Instance> {
    let denial: StorageDeniedError | undefined;
    const stored = await loadNewestRecord(key).catch((error: unknown): undefined => {
      ignoreDenial(error);
      denial = error as StorageDeniedError;
    });
    const previous: InstanceRecord = stored ?? {
      storeId: crypto.randomUUID(),
      startCount: 0,
      state: new Uint8Array(),
    };
    const openedAt = Date.now();
    const startCount = Math.max(previous.startCount + 1, openedAt);
    const instance = new Instance(denial, key, { ...applyNewerState(previous, fallback), startCount, openedAt });
    await instance.checkOwnership().catch(ignoreStorageFailure);
    const isWritable = hasRecordCopies() ? instance.isCopied(instance.record) : instance.isClaimStored;
    instance.mayLackState = !denial && (!isWritable || instance.record.stateVersion !== previous.stateVersion);
    return instance;
  }

  /** Continues the instance of `record` in another worker. The first check of ownership stores its claim again. */
  static resumeInstance(key: string, record: InstanceRecord): Instance {
    return new Instance(undefined, key, record);
  }

  /** Returns why the claim cannot be stored, if it cannot. The instance must then not touch any file. */
  getDenial(): StorageDeniedError | undefined {
    return this.denial;
  }

  /** Fences this instance even if the newer one cannot store its claim. */
  markReplaced(): void {
    this.isReplaced = true;
  }

  async checkOwnership(): Promise<void> {
    if (this.denial) return;
    this.throwIfReplaced();
    if (this.isClaimStored) this.compareRecord(await readRecord(this.key));
    if (!this.isClaimStored) await this.saveRecord();
  }

  /** The calls that arrive during one write share the next. */
  async saveRecord(): Promise<void> {
    if (this.denial) return;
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
      await database.commitDurably(async (transaction: Transaction): Promise<void> => {
        this.compareRecord(await transaction.objectStore(TABLE).get(this.key));
        await transaction.objectStore(TABLE).put(record, this.key);
      });
      this.isClaimStored = true;
    } finally {
      if (!this.isReplaced) await this.copyRecord(record).catch(logFailure(`copy the record of ${this.key}`));
    }
  }

  private async copyRecord(record: InstanceRecord): Promise<void> {
    if (!this.isCopied(record)) await saveRecordCopy(this.key, record);
    this.copiedVersion = record.stateVersion ?? 0;
  }

  isCopied({ stateVersion = 0 }: VersionedState): boolean {
    return this.copiedVersion >= stateVersion;
  }

  private throwIfReplaced(): void {
    if (this.isReplaced) throw new ReplacedError(`a newer instance has opened ${this.key}`);
  }

  private compareRecord(stored: InstanceRecord | undefined): void {
    if (this.isClaimStored && !stored) {
      [this.isClaimStored, this.copiedVersion] = [false, -1];
      this.onStorageCleared();
    }
    const { storeId, startCount } = this.record;
    const isOwn = stored?.storeId === storeId && stored.startCount === startCount;
    const isEarlier = !this.isClaimStored && (stored?.startCount ?? 0) < startCount;
    if (!isOwn && !isEarlier) this.markReplaced();
    this.throwIfReplaced();
  }
}
