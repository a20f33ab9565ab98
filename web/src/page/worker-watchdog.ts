import { ignoreClosure } from "../streams.js";
import type { Status } from "../types.js";

const CHECK_INTERVAL_MS = 150;
/** Checks are counted instead of time, so that a page that was itself blocked reads the waiting answer first. */
const MAX_UNANSWERED_CHECK_COUNT = 5;
/** Keeps the promise that a recovery ends or is "degraded" within 15 s, also with a hidden tab's slow timers. */
const DEGRADED_TIMEOUT_MS = 12_000;
const UNRESPONSIVE_STATUS: Partial<Status> = {
  reason: "heartbeat_stalled",
  detail: "the engine's worker on this device does not respond",
};

/** Passes on the engine's status, and withdraws "healthy" while its worker cannot. It runs on the page's thread. */
export class WorkerWatchdog {
  private status: Status | undefined;
  private unansweredCheckCount: number = 0;
  private requestedAt: number = 0;
  /** What has been published instead of the engine's status. */
  private substitute: Status["status"] | undefined;
  private readonly timer = setInterval((): void => this.checkWorker(), CHECK_INTERVAL_MS);

  /** `refreshStatus` resolves after the worker has reported any change of its status. */
  constructor(
    private readonly refreshStatus: () => Promise<void>,
    private readonly publishStatus: (status: Status) => void,
  ) {}

  statusChanged(status: Status): void {
    this.substitute = undefined;
    this.publishStatus((this.status = status));
  }

  close(): void {
    clearInterval(this.timer);
    this.status = undefined;
  }

  private checkWorker(): void {
    if (this.status?.status !== "healthy" && this.status?.status !== "recovering") return;
    if (this.unansweredCheckCount++ === 0) {
      this.requestedAt = performance.now();
      this.refreshStatus().then((): void => this.workerAnswered(), ignoreClosure);
    }
    const substitute = performance.now() - this.requestedAt < DEGRADED_TIMEOUT_MS ? "recovering" : "degraded";
    if (this.unansweredCheckCount <= MAX_UNANSWERED_CHECK_COUNT || substitute === this.substitute) return;
    this.substitute = substitute;
    this.publishStatus({ ...this.status, ...UNRESPONSIVE_STATUS, status: substitute });
  }

  private workerAnswered(): void {
    this.unansweredCheckCount = 0;
    if (this.substitute && this.status) this.statusChanged(this.status);
  }
}
