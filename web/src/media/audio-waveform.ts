/** The pitch periods of voices from 400 down to 67 Hz. */
const MIN_PERIOD_MS = 2.5;
export const MAX_PERIOD_MS = 15;
/** The search for a period first compares samples at about this rate. */
const COARSE_SAMPLE_RATE = 6000;

/** The newest samples of a stream, addressed by their index in the whole stream. */
export class Waveform {
  /** The index after the newest sample. */
  endIndex: number = 0;
  private readonly samples: Float32Array;
  private readonly indexMask: number;

  constructor(
    private readonly sampleRate: number,
    capacityMs: number,
  ) {
    this.samples = new Float32Array(2 ** Math.ceil(Math.log2(this.countSamples(capacityMs))));
    this.indexMask = this.samples.length - 1;
  }

  countSamples(durationMs: number): number {
    return Math.round((durationMs * this.sampleRate) / 1000);
  }

  getDuration(sampleCount: number): number {
    return (1000 * sampleCount) / this.sampleRate;
  }

  appendSamples(samples: Float32Array): void {
    for (const sample of samples) this.samples[this.endIndex++ & this.indexMask] = sample;
  }

  getSample(index: number): number {
    return this.samples[index & this.indexMask] ?? 0;
  }

  /** Returns the root mean square of `count` samples from `startIndex`. */
  computeLevel(startIndex: number, count: number): number {
    let energy = 0;
    for (let index = startIndex; index < startIndex + count; index++) energy += this.getSample(index) ** 2;
    return Math.sqrt(energy / count);
  }

  /**
   * Returns the number of samples after which the waveform best repeats itself. It reads twice MAX_PERIOD_MS after
   * `index`, or before it if `direction` is -1.
   */
  findPeriod(index: number, direction: 1 | -1): number {
    const [minPeriod, maxPeriod] = [this.countSamples(MIN_PERIOD_MS), this.countSamples(MAX_PERIOD_MS)];
    const stride = Math.ceil(this.sampleRate / COARSE_SAMPLE_RATE);
    const origin = Math.min(index, index + direction);
    const searchRange = (first: number, last: number, step: number): number => {
      let [bestPeriod, bestError] = [first, Infinity];
      for (let period = first; period <= last; period += step) {
        let error = 0;
        for (let offset = 0; offset < maxPeriod; offset += stride) {
          error += Math.abs(
            this.getSample(origin + direction * offset) - this.getSample(origin + direction * (offset + period)),
          );
        }
        if (error < bestError) [bestPeriod, bestError] = [period, error];
      }
      return bestPeriod;
    };
    const coarse = searchRange(minPeriod, maxPeriod, stride);
    return searchRange(Math.max(minPeriod, coarse - stride), Math.min(maxPeriod, coarse + stride), 1);
  }
}
