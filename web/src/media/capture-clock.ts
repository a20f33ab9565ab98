/**
 * Converts a source's timestamps, whose origin is unknown, to `performance.now()`. The sample that was delivered
 * soonest fixes the offset, so a sample that waited in a queue keeps its age. All times are in milliseconds.
 */
export class CaptureClock {
  private offset: number = Infinity;
  private newestTimestamp: number = -Infinity;
  private updatedAt: number = 0;

  /** `maxDriftRatio` is how much slower than `performance.now()` the source's clock may run. */
  constructor(private readonly maxDriftRatio: number) {}

  convertTimestamp(timestamp: number, now: number): number {
    // A timestamp that does not rise belongs to a source that has restarted or has no clock.
    if (timestamp <= this.newestTimestamp) this.offset = Infinity;
    this.offset = Math.min(this.offset + this.maxDriftRatio * (now - this.updatedAt), now - timestamp);
    this.newestTimestamp = timestamp;
    this.updatedAt = now;
    return timestamp + this.offset;
  }
}
