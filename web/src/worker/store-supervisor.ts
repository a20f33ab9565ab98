import { wrap, type Remote } from "comlink";
import { sleep } from "../loading.js";
import { logFailure } from "../storage/errors.js";
import { readRecord, type InstanceRecord, type VersionedState } from "../storage/instance.js";
import type { SessionStore } from "../storage/session-store.js";

const CHECK_INTERVAL_MS = 1000;

type Method = (...values: unknown[]) => Promise<unknown>;
type RejectCall = (error: Error) => void;

/** Replaces a storage worker that is blocked for ever, because Chromium cleared the site's data while it closed a file. */
export class StoreSupervisor {
  /** Calls the current worker. A call that its replacement interrupts rejects. */
  readonly store = new Proxy(
    {},
    {
      get: (_: unknown, name: keyof SessionStore): Method => this.callMethod.bind(this, name),
    },
  ) as Remote<SessionStore>;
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
    void this.remote.waitForReplacement().then(this.takeover.resolve);
    void this.watchWorker();
    return this.record;
  }

  saveState(state: VersionedState): Promise<boolean> {
    this.record = { ...this.record, ...state };
    return this.store.saveState(state);
  }

  /** Resolves when another tab opens the session. */
  waitForTakeover(): Promise<void> {
    return this.takeover.promise;
  }

  private callMethod(name: keyof SessionStore, ...values: unknown[]): Promise<unknown> {
    const { promise, resolve, reject } = Promise.withResolvers<unknown>();
    this.pendingCalls.add(reject);
    (this.remote[name] as Method)(...values).then(resolve, reject);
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
    void remote.waitForReplacement().then(this.takeover.resolve);
    for (const reject of this.pendingCalls) reject(new Error("the site's data was cleared"));
    if (this.record !== record) await remote.saveState(this.record);
  }
}
