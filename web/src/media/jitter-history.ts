/** Equals the jitter buffer's window, so that one pause of the link raises one sample. */
export const JITTER_WINDOW_MS = 3000;
const SAMPLE_COUNT = 10;

/** Remembers 30 s of jitter, so that the buffer is already full when a link that pauses repeatedly pauses again. */
export class JitterHistory {
  /** The delay that at least two of the recent windows needed. */
  recurringDelayMs: number = 0;
  private readonly delays = new Float64Array(SAMPLE_COUNT);
  private sampleCount: number = 0;
  private sampledAt: number | undefined;

  /** `delayMs` is what the jitter of the window that ends at `now` adds to its least transit time. */
  addDelay(now: number, delayMs: number): void {
    if (now - (this.sampledAt ??= now) < JITTER_WINDOW_MS) return;
    this.sampledAt = now;
    this.delays[this.sampleCount++ % SAMPLE_COUNT] = delayMs;
    this.recurringDelayMs = this.delays.toSorted().at(-2) ?? 0;
  }
}
