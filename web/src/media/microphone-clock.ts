import { CaptureClock } from "./capture-clock.js";

/** An AudioContext's clock loses the time of each glitch, which this ratio lets the capture times regain. */
const MAX_DRIFT_RATIO = 0.05;
/** No device renders so far ahead. A greater error follows a suspension, during which the context's clock stood still. */
const MAX_CLOCK_ERROR_MS = 200;
/** Sound from before a shorter suspension is not late enough to be reported. */
const MIN_SUSPENSION_MS = 500;
/** Exceeds the sound that the buffers between a microphone and the graph keep through a suspension. */
const MAX_BUFFERED_MS = 400;

/** Dates the microphone's blocks. All times are in milliseconds. */
export class MicrophoneClock {
  private clock = new CaptureClock(MAX_DRIFT_RATIO);
  /** The last capture time less its timestamp. */
  private offset: number = NaN;
  /** Blocks before this timestamp keep `offset`, because their sound may precede a suspension. */
  private bufferedUntil: number = -Infinity;

  /** `timestamp` is the context's time of the block's first sample, which was captured no later than `latestStart`. */
  convertTimestamp(timestamp: number, latestStart: number): number {
    const isAfterSuspension = latestStart - timestamp - this.offset > MIN_SUSPENSION_MS;
    // The offset stays until the first block after the buffered ones.
    if (isAfterSuspension && this.bufferedUntil === -Infinity) this.bufferedUntil = timestamp + MAX_BUFFERED_MS;
    if (timestamp < this.bufferedUntil) return Math.min(timestamp + this.offset, latestStart);
    this.bufferedUntil = -Infinity;
    let capturedAt = this.clock.convertTimestamp(timestamp, latestStart);
    if (latestStart - capturedAt > MAX_CLOCK_ERROR_MS) {
      this.clock = new CaptureClock(MAX_DRIFT_RATIO);
      capturedAt = this.clock.convertTimestamp(timestamp, latestStart);
    }
    this.offset = capturedAt - timestamp;
    return capturedAt;
  }
}
