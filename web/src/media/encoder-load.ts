/** The period over which frames that find the encoder behind are counted. */
const WINDOW_MS = 1500;
/** Each reduction is one step of the resolution. */
const REDUCTION_FACTOR = 0.6;
const INCREASE_FACTOR = 2;
/** How long the encoder must keep up before a larger size is tried. It doubles when such a try fails. */
const MIN_INCREASE_DELAY_MS = 5000;
const MAX_INCREASE_DELAY_MS = 80_000;

/** Limits the encoded size to what the processor encodes in real time. */
export class EncoderLoad {
  maxPixelCount: number = Infinity;
  private windowStartedAt: number = 0;
  private frameCount: number = 0;
  private behindCount: number = 0;
  private changedAt: number = 0;
  private isTryingLargerSize: boolean = false;
  private increaseDelayMs: number = MIN_INCREASE_DELAY_MS;

  framePlanned(now: number, isEncoderBehind: boolean, pixelCount: number): void {
    if (this.frameCount++ === 0) this.windowStartedAt = now;
    if (isEncoderBehind) this.behindCount++;
    if (now - this.windowStartedAt < WINDOW_MS) return;
    if (2 * this.behindCount > this.frameCount) {
      this.increaseDelayMs = Math.min((this.isTryingLargerSize ? 2 : 1) * this.increaseDelayMs, MAX_INCREASE_DELAY_MS);
      this.maxPixelCount = REDUCTION_FACTOR * pixelCount;
      this.isTryingLargerSize = false;
      this.changedAt = now;
    } else if (now - this.changedAt >= this.increaseDelayMs) {
      this.isTryingLargerSize = this.maxPixelCount < INCREASE_FACTOR ** 2 * pixelCount;
      this.maxPixelCount *= INCREASE_FACTOR;
      this.changedAt = now;
    }
    this.frameCount = this.behindCount = 0;
  }
}
