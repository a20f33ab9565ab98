/** The pause before a failed write of the state is repeated. */
const RETRY_INTERVAL_MS = 1000;

/** Stores the engine's newest state, and repeats a write that fails. */
export class StateWriter {
  private newestState: Uint8Array = new Uint8Array();
  private newestWrite: Promise<boolean> = Promise.resolve(true);
  private retryTimer: ReturnType<typeof setTimeout> | undefined;

  /** `writeState` must apply its calls in order, and returns whether the state is durable. */
  constructor(private readonly writeState: (state: Uint8Array) => Promise<boolean>) {}

  saveState(state: Uint8Array): void {
    clearTimeout(this.retryTimer);
    this.newestState = state;
    const write = (this.newestWrite = this.writeState(state));
    write.catch((): void => {
      if (write === this.newestWrite) {
        this.retryTimer = setTimeout((): void => this.saveState(state), RETRY_INTERVAL_MS);
      }
    });
  }

  async waitUntilStored(): Promise<void> {
    await this.newestWrite;
  }

  /** Repeats a write that was not durable, and rejects if the repetition is not either. */
  async waitUntilDurable(): Promise<void> {
    if (await this.newestWrite) return;
    this.saveState(this.newestState);
    if (!(await this.newestWrite)) throw new Error("the state cannot be stored durably, as on full storage");
  }
}
