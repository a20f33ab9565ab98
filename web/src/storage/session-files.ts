import type { SessionState } from "../page/session-state.js";
import type { Reason, Status } from "../types.js";
import { watchStorage } from "./changes.js";
import { evictFiles } from "./eviction.js";
import { removeFallbackState } from "./fallback-state.js";
import { ImportLog } from "./import-log.js";
import { parseKey } from "./layout.js";
import { deleteSessionData, deleteUnfinishedTransfers } from "./reclamation.js";
import { buildDescription, openStoredFile } from "./stored-files.js";
import type { SendFileOptions, StorageChange } from "./types.js";

const INTERRUPTED_FAILURE = "the page closed before the file was copied to browser storage";
/** The reasons after which no instance can resume a transfer. */
const FINAL_REASONS: Reason[] = ["user_left", "operator_ended", "expired", "registry_rolled_back"];
/** The engine repeats a failed write every second, and this much is freed for each repetition. */
const EVICTION_STEP_SIZE = 4 << 20;

function generateTransferId(): string {
  const [random = 0n] = crypto.getRandomValues(new BigUint64Array(1));
  return (random || 1n).toString();
}

/** The file methods of a Session, on the page's thread. */
export class SessionFiles {
  private readonly importLog: ImportLog;
  /** Resolves for each import once the engine has it. */
  private readonly importStarts = new Map<string, Promise<void>>();
  private isEvicting: boolean = false;
  private isPersistenceRequested: boolean = false;

  /** `offerFile` resolves once the file and its transfer are stored. */
  constructor(
    private readonly key: string,
    private readonly state: SessionState,
    private readonly offerFile: (transferId: string, file: File, options: SendFileOptions) => Promise<void>,
  ) {
    this.importLog = new ImportLog(key);
    state.addListener("transfer", (): void => this.requestPersistence());
    const stopWatching = watchStorage((change: StorageChange): void => {
      if (change === "full") void this.freeSpace();
    });
    state.addListener("status", ({ status, reason }: Status): void => {
      if (status === "ended") stopWatching();
      if (status !== "ended" || !FINAL_REASONS.includes(reason)) return;
      void this.importLog.removeAllImports();
      deleteUnfinishedTransfers(parseKey(key)).then(
        (): void => removeFallbackState(key),
        (error: unknown): void => console.warn("galewright: cannot delete unfinished transfers:", error),
      );
    });
  }

  get sessionId(): string {
    return parseKey(this.key).sessionId;
  }

  /** Reports the imports of earlier instances as failed transfers. The engine must have reported its own first. */
  async reportInterruptedImports(): Promise<void> {
    for (const { id, name, size } of await this.importLog.listImports()) {
      if (this.state.transfers.has(id)) {
        void this.importLog.removeImport(id);
        continue;
      }
      this.state.setTransfer({
        ...buildDescription(name, size),
        id,
        outgoing: true,
        state: "failed",
        savedBytes: 0,
        failure: INTERRUPTED_FAILURE,
      });
    }
  }

  async sendFile(file: File, options: SendFileOptions): Promise<string> {
    if (!(file instanceof File)) {
      throw new TypeError("galewright: file must be a File; wrap a Blob in new File([blob], name)");
    }
    const id = generateTransferId();
    this.requestPersistence();
    const recording = this.importLog.addImport({ id, name: file.name, size: file.size });
    const start: PromiseWithResolvers<void> = Promise.withResolvers();
    this.importStarts.set(id, start.promise);
    try {
      options.onTransferId?.(id);
      await recording;
      // Its reactions run after this function has passed the file on.
      start.resolve();
      void start.promise.then((): boolean => this.importStarts.delete(id));
      const {
        mimeType = file.type,
        directory = file.webkitRelativePath.replace(/\/?[^/]*$/, ""),
        metadata = "",
      } = options;
      await this.offerWithEviction(id, file, { mimeType, directory, metadata, urgent: options.urgent });
    } finally {
      start.resolve();
      this.importStarts.delete(id);
      // The tab that took over reports what this one could not finish.
      if (this.state.status.reason !== "replaced") void this.importLog.removeImport(id);
    }
    for (const { id: earlierId, name, size, failure } of this.state.transfers.values()) {
      if (failure === INTERRUPTED_FAILURE && name === file.name && size === file.size)
        void this.importLog.removeImport(earlierId);
    }
    return id;
  }

  /** The result resolves once the engine can apply an action to the transfer. It is undefined if the engine can now. */
  getImportStart(transferId: string): Promise<void> | undefined {
    return this.importStarts.get(transferId);
  }

  openReceivedFile(transferId: string): Promise<File> {
    return openStoredFile({ ...parseKey(this.key), transferId });
  }

  deleteStoredData(): Promise<void> {
    return deleteSessionData(this.key);
  }

  private async offerWithEviction(id: string, file: File, options: SendFileOptions): Promise<void> {
    try {
      await this.offerFile(id, file, options);
    } catch (error: unknown) {
      const hasCopyFailed = String(error).includes("QuotaExceededError") && !this.state.transfers.has(id);
      if (!hasCopyFailed) throw error;
      await evictFiles(file.size);
      await this.offerFile(id, file, options);
    }
  }

  private async freeSpace(): Promise<void> {
    if (this.isEvicting) return;
    this.isEvicting = true;
    await evictFiles(EVICTION_STEP_SIZE).catch((error: unknown): void =>
      console.warn("galewright: cannot evict files:", error),
    );
    this.isEvicting = false;
  }

  /** Firefox asks the user, so the request waits for the first file. */
  private requestPersistence(): void {
    if (!this.isPersistenceRequested)
      void Promise.allSettled([(navigator.storage as StorageManager | undefined)?.persist()]);
    this.isPersistenceRequested = true;
  }
}
