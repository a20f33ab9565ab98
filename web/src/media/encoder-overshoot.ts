/** The period over which the sizes of the frames are compared with their plans. */
const WINDOW_MS = 1500;
/** An encoder that can follow its plans stays below this ratio. Above it, it is at its coarsest quantizer. */
const MAX_SIZE_RATIO = 1.2;
/** A link on which more frames are skipped carries less than the plans say. */
const MAX_SKIPPED_SHARE = 0.25;
/** How long the encoder must follow its plans before a larger size is tried. It doubles when such a try fails. */
const MIN_TRIAL_DELAY_MS = 3000;
const MAX_TRIAL_DELAY_MS = 96_000;

/** Tells whether the encoder keeps the planned sizes. Its least size depends on the browser, the scene and its motion. */
export class EncoderOvershoot {
  followsPlans: boolean = false;
  private windowStartedAt: number = 0;
  private plannedSize: number = 0;
  private encodedSize: number = 0;
  private encodedCount: number = 0;
  private skippedCount: number = 0;
  private overshotAt: number | undefined;
  private trialDelayMs: number = MIN_TRIAL_DELAY_MS;

  handleSkippedFrame(): void {
    this.skippedCount++;
  }

  handleDeltaFrame(now: number, plannedSize: number, encodedSize: number): void {
    this.overshotAt ??= now;
    if (this.encodedCount++ === 0) this.windowStartedAt = now;
    this.plannedSize += plannedSize;
    this.encodedSize += encodedSize;
    if (now - this.windowStartedAt < WINDOW_MS) return;
    const skippedShare = this.skippedCount / (this.skippedCount + this.encodedCount);
    if (this.encodedSize > MAX_SIZE_RATIO * this.plannedSize || skippedShare > MAX_SKIPPED_SHARE) {
      if (now - this.overshotAt >= MAX_TRIAL_DELAY_MS + this.trialDelayMs) this.trialDelayMs = MIN_TRIAL_DELAY_MS;
      if (this.followsPlans) this.trialDelayMs = Math.min(2 * this.trialDelayMs, MAX_TRIAL_DELAY_MS);
      this.overshotAt = now;
    }
    this.followsPlans = now - this.overshotAt >= this.trialDelayMs;
    this.plannedSize = this.encodedSize = this.encodedCount = this.skippedCount = 0;
  }
}
