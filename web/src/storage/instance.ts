import { openDB, type IDBPDatabase } from "idb";

/** The name of the IndexedDB database and of the top directory. It carries the format version. */
export const STORAGE_NAME = "galewright-v1";
const TABLE = "instances";

/** What IndexedDB holds for one session and role. */
export interface InstanceRecord {
  storeId: string;
  /** Identifies the newest instance, which alone may write. */
  startCount: number;
  state: Uint8Array;
}

type Database = IDBPDatabase<{ [TABLE]: { key: string; value: InstanceRecord } }>;

/** internal/peer/browser/wasm recognizes this error by its name. */
class ReplacedError extends Error {
  override readonly name: string = "ReplacedError";
}

function openDatabase(): Promise<Database> {
  return openDB(STORAGE_NAME, 1, { upgrade: (database: Database): void => void database.createObjectStore(TABLE) });
}

export async function deleteInstanceRecord(key: string): Promise<void> {
  const database = await openDatabase();
  await database.delete(TABLE, key);
  database.close();
}

/** One instance's claim on the stored data of a session and role. */
export class Instance {
  private constructor(
    private readonly database: Database,
    private readonly key: string,
    readonly record: InstanceRecord,
  ) {}

  /** Durably increments the start count, which fences every earlier instance. */
  static async takeOver(key: string): Promise<Instance> {
    const database = await openDatabase();
    const transaction = database.transaction(TABLE, "readwrite", { durability: "strict" });
    const record = (await transaction.store.get(key)) ?? { storeId: crypto.randomUUID(), startCount: 0, state: new Uint8Array() };
    record.startCount++;
    await Promise.all([transaction.store.put(record, key), transaction.done]);
    return new Instance(database, key, record);
  }

  async checkOwnership(): Promise<void> {
    this.compareRecord(await this.database.get(TABLE, this.key));
  }

  async saveState(state: Uint8Array): Promise<void> {
    const transaction = this.database.transaction(TABLE, "readwrite", { durability: "strict" });
    this.compareRecord(await transaction.store.get(this.key));
    await Promise.all([transaction.store.put({ ...this.record, state }, this.key), transaction.done]);
  }

  private compareRecord(stored: InstanceRecord | undefined): void {
    if (stored?.storeId !== this.record.storeId || stored.startCount !== this.record.startCount) {
      throw new ReplacedError(`a newer instance has opened ${this.key}`);
    }
  }
}
