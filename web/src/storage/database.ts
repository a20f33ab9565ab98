import { openDB, type DBSchema, type IDBPDatabase, type IDBPTransaction, type StoreNames } from "idb";
import { classifyOpenError, StorageDeniedError, throwUnreadableError } from "./availability.js";
import { isQuotaError } from "./errors.js";

export type WriteTransaction<Schema> = IDBPTransaction<Schema, StoreNames<Schema>[], "readwrite">;

async function listDatabaseNames(): Promise<unknown[]> {
  return (await indexedDB.databases()).map(({ name }: IDBDatabaseInfo): unknown => name);
}

/** Chromium reports a full disk as DataError or UnknownError. */
function classifyWriteError(error: unknown): unknown {
  return /Failed to write blobs|NO_SPACE/.test(String(error))
    ? new DOMException(String(error), "QuotaExceededError")
    : error;
}

/** An IndexedDB database that reconnects on demand. Chromium closes every connection after a write to a full disk. */
export class Database<Schema extends DBSchema> {
  /** Is called when the browser closes the connection. */
  onTerminated: () => void = (): void => undefined;
  private connection: Promise<IDBPDatabase<Schema>> | undefined;

  private isAbsent: boolean = false;

  /** A database of an earlier release, for which `isLegacy` is true, is created only if its absence is unknown. */
  constructor(
    private readonly name: string,
    private readonly createStores: (connection: IDBPDatabase<Schema>) => unknown,
    private readonly isLegacy: boolean = false,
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

  /** Rejects if that is unknown. A database that cannot be created, as without quota, is absent. */
  async isPresent(): Promise<boolean> {
    // Firefox lists no database after the creation of one has failed.
    const isUnlisted = (): Promise<boolean> =>
      listDatabaseNames().then(
        (names: unknown[]): boolean => !names.includes(this.name),
        (): boolean => false,
      );
    if (this.isLegacy && !this.connection && (this.isAbsent ||= await isUnlisted())) return false;
    try {
      return await this.useConnection((): boolean => true);
    } catch (error: unknown) {
      if (isQuotaError(error) && (await isUnlisted())) return false;
      throw error;
    }
  }

  /** Returns undefined if the database is absent or denied. Any failure is a StorageUnreadableError. */
  async readIfPresent<Result>(
    read: (connection: IDBPDatabase<Schema>) => Promise<Result>,
  ): Promise<Result | undefined> {
    try {
      return (await this.isPresent()) ? await this.useConnection(read) : undefined;
    } catch (error: unknown) {
      return error instanceof StorageDeniedError ? undefined : throwUnreadableError(error);
    }
  }

  /** Runs `write` in one transaction on all stores, and resolves once its changes are on the disk. */
  commitDurably<Result>(write: (transaction: WriteTransaction<Schema>) => Promise<Result>): Promise<Result> {
    return this.useConnection(async (connection: IDBPDatabase<Schema>): Promise<Result> => {
      const names: StoreNames<Schema>[] = [...connection.objectStoreNames];
      const transaction = connection.transaction(names, "readwrite", { durability: "strict" });
      const result = Promise.resolve(transaction).then(write);
      // A request of an aborted transaction does not name the cause.
      await Promise.all([transaction.done, result]).catch((error: unknown): never => {
        throw classifyWriteError(transaction.error ?? error);
      });
      return result;
    });
  }

  private async openConnection(): Promise<IDBPDatabase<Schema>> {
    const close = (): void => this.closeConnection();
    const terminated = (): void => {
      close();
      this.onTerminated();
    };
    try {
      return await openDB(this.name, 1, { upgrade: this.createStores, blocking: close, terminated });
    } catch (cause: unknown) {
      throw await classifyOpenError(cause);
    }
  }

  /** Running transactions finish, and the next use opens another connection. */
  closeConnection(): void {
    void Promise.allSettled([this.connection?.then((connection: IDBPDatabase<Schema>): void => connection.close())]);
    this.connection = undefined;
  }
}
