import { openDB, type DBSchema, type IDBPDatabase, type IDBPTransaction, type StoreNames } from "idb";
import { classifyOpenError } from "./availability.js";

export type WriteTransaction<Schema> = IDBPTransaction<Schema, StoreNames<Schema>[], "readwrite">;

/** An IndexedDB database that reconnects on demand. Chromium closes every connection after a write to a full disk. */
export class Database<Schema extends DBSchema> {
  private connection: Promise<IDBPDatabase<Schema>> | undefined;

  constructor(
    private readonly name: string,
    private readonly createStores: (connection: IDBPDatabase<Schema>) => unknown,
  ) {}

  /** Rejects with StorageDeniedError if the browser denies IndexedDB. Any other error may be temporary. */
  async useConnection<Result>(use: (connection: IDBPDatabase<Schema>) => Promise<Result> | Result): Promise<Result> {
    const connection = (this.connection ??= this.openConnection());
    try {
      return await use(await connection);
    } catch (error: unknown) {
      if (this.connection === connection) this.closeConnection();
      throw error;
    }
  }

  /** Runs `write` in one transaction on all stores, and resolves once its changes are on the disk. */
  commitDurably<Result>(write: (transaction: WriteTransaction<Schema>) => Promise<Result>): Promise<Result> {
    return this.useConnection(async (connection: IDBPDatabase<Schema>): Promise<Result> => {
      const names: StoreNames<Schema>[] = [...connection.objectStoreNames];
      const transaction = connection.transaction(names, "readwrite", { durability: "strict" });
      const [, result] = await Promise.all([transaction.done, Promise.resolve(transaction).then(write)]);
      return result;
    });
  }

  private async openConnection(): Promise<IDBPDatabase<Schema>> {
    const close = (): void => this.closeConnection();
    try {
      return await openDB(this.name, 1, { upgrade: this.createStores, blocking: close, terminated: close });
    } catch (cause: unknown) {
      throw await classifyOpenError(cause);
    }
  }

  private closeConnection(): void {
    void Promise.allSettled([this.connection?.then((connection: IDBPDatabase<Schema>): void => connection.close())]);
    this.connection = undefined;
  }
}
