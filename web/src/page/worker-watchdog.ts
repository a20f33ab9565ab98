import { ignoreClosure } from "../streams.js";
import type { Status } from "../types.js";

const CHECK_INTERVAL_MS = 150;
/** Checks are counted instead of time, so that a page that was itself blocked reads the waiting answer first. */
const MAX_UNANSWERED_CHECK_COUNT = 5;
const UNRESPONSIVE_STATUS: Partial<Status> = {
  status: "recovering",
  reason: "heartbeat_stalled",
  detail: "the engine's worker on this device does not respond",
};

/** Passes on the engine's status, and withdraws "healthy" while its worker cannot. It runs on the page's thread. */
export class WorkerWatchdog {
  private status: Status | undefined;
  private unansweredCheckCount: number = 0;
  private isWithdrawn: boolean = false;
  private readonly timer = setInterval((): void => this.checkWorker(), CHECK_INTERVAL_MS);

  /** `refreshStatus` resolves after the worker has reported any change of its status. */
  constructor(
    private readonly refreshStatus: () => Promise<void>,
    private readonly publishStatus: (status: Status) => void,
  ) {}

  statusChanged(status: Status): void {
    this.isWithdrawn = false;
    this.publishStatus((this.status = status));
  }

  close(): void {
    clearInterval(this.timer);
    this.status = undefined;
  }

  private checkWorker(): void {
    if (this.status?.status !== "healthy" || this.isWithdrawn) return;
    if (this.unansweredCheckCount++ === 0) this.refreshStatus().then((): void => this.workerAnswered(), ignoreClosure);
    this.isWithdrawn = this.unansweredCheckCount > MAX_UNANSWERED_CHECK_COUNT;
    if (this.isWithdrawn) this.publishStatus({ ...this.status, ...UNRESPONSIVE_STATUS });
  }

  private workerAnswered(): void {
    this.unansweredCheckCount = 0;
    if (this.isWithdrawn && this.status) this.statusChanged(this.status);
  }
}
