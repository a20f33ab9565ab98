import { openDB, type IDBPDatabase } from "idb";
import { describeDenial, StorageDeniedError } from "./availability.js";
import { ignoreQuotaError } from "./errors.js";
import { STORAGE_NAME } from "./layout.js";

const TABLE = "instances";

export interface VersionedState {
  state: Uint8Array;
  /** Rises with each state of a session and role. Version 0.1 did not store it. */
  stateVersion?: number;
}

/** What IndexedDB holds for one session and role. */
export interface InstanceRecord extends VersionedState {
  storeId: string;
  /** Identifies the newest instance, which alone may write. */
  startCount: number;
  /** When the newest instance started, in milliseconds since 1970. Version 0.1 did not store it. */
  openedAt?: number;
}

type Database = IDBPDatabase<{ [TABLE]: { key: string; value: InstanceRecord } }>;

/** internal/peer/browser/wasm recognizes this error by its name. */
class ReplacedError extends Error {
  override readonly name: string = "ReplacedError";
}

async function openDatabase(): Promise<Database | StorageDeniedError> {
  try {
    const upgrade = (database: Database): void => void database.createObjectStore(TABLE);
    return await openDB(STORAGE_NAME, 1, { upgrade });
  } catch (cause: unknown) {
    return describeDenial("IndexedDB", cause);
  }
}

/** Begins the slow first opening of the database. */
export async function prepareDatabase(): Promise<void> {
  const database = await openDatabase();
  if (!(database instanceof StorageDeniedError)) database.close();
}

export async function deleteInstanceRecord(key: string): Promise<void> {
  const database = await openDatabase();
  if (database instanceof StorageDeniedError) return;
  await database.delete(TABLE, key);
  database.close();
}

/** Returns `openedAt` for each key. A record without it gets the current time, from which its retention counts. */
export async function listOpenTimes(): Promise<Map<string, number>> {
  const database = await openDatabase();
  const times = new Map<string, number>();
  if (database instanceof StorageDeniedError) return times;
  const transaction = database.transaction(TABLE, "readwrite");
  const readRecords = async (): Promise<void> => {
    for await (const cursor of transaction.store) {
      const openedAt = cursor.value.openedAt ?? Date.now();
      times.set(cursor.key, openedAt);
      if (cursor.value.openedAt === undefined) await cursor.update({ ...cursor.value, openedAt });
    }
  };
  await Promise.all([readRecords(), transaction.done]).catch(ignoreQuotaError);
  database.close();
  return times;
}

/** One instance's claim on the stored data of a session and role. Without IndexedDB, its record is only in memory. */
export class Instance {
  private isClaimStored: boolean = false;

  private constructor(
    private readonly database: Database | StorageDeniedError,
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
    const database = await openDatabase();
    const stored = database instanceof StorageDeniedError ? undefined : await database.get(TABLE, key);
    const previous: InstanceRecord = stored ?? {
      storeId: crypto.randomUUID(),
      startCount: 0,
      state: new Uint8Array(),
    };
    const openedAt = Date.now();
    const startCount = Math.max(previous.startCount + 1, openedAt);
    const newerState = (fallback?.stateVersion ?? 0) > (previous.stateVersion ?? 0) ? fallback : undefined;
    const instance = new Instance(database, key, { ...previous, ...newerState, startCount, openedAt });
    await instance.checkOwnership().catch(ignoreQuotaError);
    return instance;
  }

  /** Returns why the claim cannot be stored, if it cannot. The instance must then not touch any file. */
  getDenial(): StorageDeniedError | undefined {
    return this.database instanceof StorageDeniedError ? this.database : undefined;
  }

  async checkOwnership(): Promise<void> {
    if (this.database instanceof StorageDeniedError) return;
    if (this.isClaimStored) this.compareRecord(await this.database.get(TABLE, this.key));
    else await this.saveRecord();
  }

  async saveRecord(): Promise<void> {
    if (this.database instanceof StorageDeniedError) return;
    const transaction = this.database.transaction(TABLE, "readwrite", { durability: "strict" });
    this.compareRecord(await transaction.store.get(this.key));
    await Promise.all([transaction.store.put(this.record, this.key), transaction.done]);
    this.isClaimStored = true;
  }

  private compareRecord(stored: InstanceRecord | undefined): void {
    const { storeId, startCount } = this.record;
    const isOwn = stored?.storeId === storeId && stored.startCount === startCount;
    const isEarlier = !this.isClaimStored && (stored?.startCount ?? 0) < startCount;
    if (!isOwn && !isEarlier) throw new ReplacedError(`a newer instance has opened ${this.key}`);
  }
}
