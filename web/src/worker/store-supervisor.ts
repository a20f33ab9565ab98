import { wrap, type Remote } from "comlink";
import { sleep } from "../loading.js";
import { logFailure } from "../storage/errors.js";
import { readRecord, type InstanceRecord, type StateStore, type VersionedState } from "../storage/state-store.js";
import type { FileStore } from "../storage/file-store.js";
import type { SessionStore } from "../storage/session-store.js";

const CHECK_INTERVAL_MS = 1000;

type Method = (...values: unknown[]) => Promise<unknown>;
type RejectCall = (error: Error) => void;

/** Replaces a storage worker that is blocked for ever, because Chromium cleared the site's data while it closed a file. */
export class StoreSupervisor {
  /** Calls the current worker. A call that its replacement interrupts rejects. */
  readonly files = new Proxy(
    {},
    {
      get:
        (_: unknown, name: keyof FileStore): Method =>
        (...values: unknown[]): Promise<unknown> =>
          this.trackCall(((this.remote.files as unknown as Remote<FileStore>)[name] as Method)(...values)),
    },
  ) as Remote<FileStore>;
  /** Is called after the site's data has been cleared. */
  onCleared: () => void = (): void => undefined;
  private remote: Remote<SessionStore>;
  private record!: InstanceRecord;
  private readonly pendingCalls = new Set<RejectCall>();
  private readonly takeover: PromiseWithResolvers<void> = Promise.withResolvers();

  /** `restartWorker` terminates the storage worker, and returns the port of a new one. */
  constructor(
    port: MessagePort,
    private readonly key: string,
    private readonly restartWorker: () => Promise<MessagePort>,
  ) {
    this.remote = wrap(port);
  }

  async openSession(fallback: VersionedState | undefined): Promise<InstanceRecord> {
    this.record = await this.remote.openSession(this.key, fallback);
    void this.watchEvents(this.remote);
    void this.watchWorker();
    return this.record;
  }

  /** Tells whether storage was unreadable at the start, and has not been adopted since. */
  isStoreUnknown(): boolean {
    return !this.record.storeId;
  }

  /** Passes the record to `adoptRecord` once it is readable. The store stays unknown if that returns false. */
  async waitForStore(
    fallback: VersionedState | undefined,
    adoptRecord: (record: InstanceRecord) => boolean,
  ): Promise<void> {
    const unknown = this.record;
    this.record = await this.remote.waitForStore(fallback);
    if (!adoptRecord(this.record)) this.record = unknown;
  }

  mayLackState(): Promise<boolean> {
    return this.getStateStore().mayLackState();
  }

  saveState(state: VersionedState): Promise<boolean> {
    this.record = { ...this.record, ...state };
    return this.trackCall(this.getStateStore().saveState(state));
  }

  /** Resolves when another tab opens the session. */
  waitForTakeover(): Promise<void> {
    return this.takeover.promise;
  }

  private getStateStore(): Remote<StateStore> {
    return this.remote.state as unknown as Remote<StateStore>;
  }

  private async watchEvents(remote: Remote<SessionStore>): Promise<never> {
    void remote.waitForReplacement().then(this.takeover.resolve);
    for (;;) await remote.waitForClearing().then((): void => this.onCleared());
  }

  private trackCall<Result>(call: Promise<Result>): Promise<Result> {
    const { promise, resolve, reject } = Promise.withResolvers<Result>();
    this.pendingCalls.add(reject);
    call.then(resolve, reject);
    return promise.finally((): void => void this.pendingCalls.delete(reject));
  }

  private async watchWorker(): Promise<never> {
    for (;;) await this.checkWorker().catch(logFailure("check the storage worker"));
  }

  /** A worker that runs stores its record again as soon as it misses it, and one that is only slow has a record. */
  private async checkWorker(): Promise<void> {
    const [oldestCall] = this.pendingCalls;
    await sleep(CHECK_INTERVAL_MS);
    if (!oldestCall || !this.pendingCalls.has(oldestCall) || (await readRecord(this.key))) return;
    if (await Promise.race([this.remote.answerPing(), sleep(CHECK_INTERVAL_MS)])) return;
    const remote = wrap<SessionStore>(await this.restartWorker());
    const { record } = this;
    await remote.resumeSession(this.key, record);
    this.remote = remote;
    void this.watchEvents(remote);
    this.onCleared();
    for (const reject of this.pendingCalls) reject(new Error("the site's data was cleared"));
    if (this.record !== record) await this.getStateStore().saveState(this.record);
  }
}
