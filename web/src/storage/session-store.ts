import { sleep } from "../loading.js";
import { findLockDenial, runUnderLock } from "./availability.js";
import { ignoreStorageFailure, logFailure } from "./errors.js";
import { FileStore } from "./file-store.js";
import { getLockName, getTakeoverLockName } from "./layout.js";
import { reclaimLegacySpace } from "./legacy-entries.js";
import {
  IDLE_RETENTION_MS,
  RECORDING_RETENTION_MS,
  removeExpiredRecordings,
  removeIdleSessions,
} from "./reclamation.js";
import { StateStore, type InstanceRecord, type VersionedState } from "./state-store.js";

const USE_TIME_INTERVAL_MS = 3_600_000;
const UNREADABLE_RETRY_INTERVAL_MS = 1000;
/** Far exceeds any delay of the operating system's writeback. */
const LEGACY_LOG_RETENTION_MS = 24 * 3_600_000;

/**
 * The root object of the storage worker, which keeps a slow disk from delaying recovery. It holds the Web Lock of one
 * session and role, and opens its two stores.
 */
export class SessionStore {
  state!: StateStore;
  files!: FileStore;
  private isReplaced: boolean = false;
  private readonly replacement: PromiseWithResolvers<void> = Promise.withResolvers();
  private clearing: PromiseWithResolvers<void> = Promise.withResolvers();

  /** Must complete before any other use. The result has no store ID if storage is unreadable; see waitForStore. */
  async openSession(key: string, fallback: VersionedState | undefined): Promise<InstanceRecord> {
    // The outer lock makes the order of start counts equal to the order of steals.
    await runUnderLock(getTakeoverLockName(key), async (): Promise<void> => {
      if (!(await findLockDenial())) await this.stealLock(getLockName(key));
      await this.adoptState(await StateStore.loadState(key, fallback));
    });
    this.startMaintenance();
    return this.state.record;
  }

  /** Replaces openSession in the successor of a blocked worker. It takes the session from no newer instance. */
  async resumeSession(key: string, record: InstanceRecord): Promise<void> {
    await runUnderLock(getTakeoverLockName(key), async (): Promise<void> => {
      await this.adoptState(StateStore.resumeState(key, record));
      if (!this.isReplaced) await this.stealLock(getLockName(key));
    });
    this.startMaintenance();
  }

  /** Follows an openSession whose result has no store ID, and resolves with the record once that is readable. */
  async waitForStore(fallback: VersionedState | undefined): Promise<InstanceRecord> {
    const { key } = this.state;
    while (!this.state.record.storeId) {
      await sleep(UNREADABLE_RETRY_INTERVAL_MS);
      await runUnderLock(getTakeoverLockName(key), async (): Promise<void> => {
        const loaded = await StateStore.loadState(key, fallback);
        // A claim would fence the tab that has replaced this one.
        if (loaded.record.storeId && !this.isReplaced) await this.adoptState(loaded);
      });
    }
    return this.state.record;
  }

  /** Resolves when another tab opens the session, online or not. */
  waitForReplacement(): Promise<void> {
    return this.replacement.promise;
  }

  /** Resolves at the next clearing of the site's data, before any later write succeeds. */
  waitForClearing(): Promise<void> {
    return this.clearing.promise;
  }

  answerPing(): true {
    return true;
  }

  private async adoptState(state: StateStore): Promise<void> {
    await state
      .storeClaim()
      .catch(ignoreStorageFailure)
      .catch((): void => this.markReplaced());
    [this.state, this.files] = [state, await FileStore.openStore(state)];
    if (this.isReplaced) state.markReplaced();
    state.watchClearing((): void => {
      this.files.handleClearing();
      this.clearing.resolve();
      this.clearing = Promise.withResolvers();
    });
  }

  private markReplaced(): void {
    this.isReplaced = true;
    (this.state as StateStore | undefined)?.markReplaced();
    this.replacement.resolve();
  }

  private startMaintenance(): void {
    removeExpiredRecordings(RECORDING_RETENTION_MS)
      .then((): Promise<void> => removeIdleSessions(IDLE_RETENTION_MS))
      .catch(logFailure("remove idle sessions"));
    reclaimLegacySpace(LEGACY_LOG_RETENTION_MS).catch(logFailure("reclaim the space of an earlier release"));
    setInterval(
      (): void => void this.state.saveRecord().catch(logFailure("record the time of use")),
      USE_TIME_INTERVAL_MS,
    );
  }

  /** Holds the lock until the worker ends or another instance steals it. */
  private stealLock(name: string): Promise<void> {
    return new Promise((resolve: () => void): void => {
      const holdLock = (): Promise<void> => {
        resolve();
        return this.replacement.promise;
      };
      navigator.locks.request(name, { steal: true }, holdLock).catch((): void => this.markReplaced());
    });
  }
}
