/** The pause before a failed write of the state is repeated. */
const RETRY_INTERVAL_MS = 1000;

/** Stores the engine's newest state, and repeats a write that fails. */
export class StateWriter {
  private newestWrite: Promise<void> = Promise.resolve();
  private retryTimer: ReturnType<typeof setTimeout> | undefined;

  /** `writeState` must apply its calls in order. */
  constructor(private readonly writeState: (state: Uint8Array) => Promise<void>) {}

  saveState(state: Uint8Array): void {
    clearTimeout(this.retryTimer);
    const write = (this.newestWrite = this.writeState(state));
    write.catch((): void => {
      if (write === this.newestWrite) {
        this.retryTimer = setTimeout((): void => this.saveState(state), RETRY_INTERVAL_MS);
      }
    });
  }

  waitUntilStored(): Promise<void> {
    return this.newestWrite;
  }
}
