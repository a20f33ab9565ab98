// Mono sound with the wall-clock time of each sample, so that recordings of different processes can be compared.

export const RECORDING_RATE = 16_000;

export interface Recording {
  samples: Int16Array;
  /**
   * For each second of `samples`, the time of the first sample of all, in milliseconds since 1970, as it appears from
   * that second. It rises when the device loses time.
   */
  originTimes: number[];
}

/** Returns the time of the sample at `seconds`, in milliseconds since 1970. */
export function getSampleTime({ originTimes }: Recording, seconds: number): number {
  return (originTimes[Math.min(Math.floor(seconds), originTimes.length - 1)] ?? NaN) + 1000 * seconds;
}

/** Updates `originTimes` for a block that ends at `sampleCount` and was delivered at `time`. The soonest one counts. */
export function recordDelivery(originTimes: number[], sampleCount: number, time: number): void {
  const seconds = sampleCount / RECORDING_RATE;
  const index = Math.floor(seconds);
  while (originTimes.length <= index) originTimes.push(time - 1000 * seconds);
  originTimes[index] = Math.min(originTimes[index] ?? Infinity, time - 1000 * seconds);
}

/** Returns the root mean square of each `blockSize` samples, as a share of full scale. */
export function computeLevels(samples: Int16Array, blockSize: number): number[] {
  return Array.from({ length: Math.floor(samples.length / blockSize) }, (_: unknown, index: number): number => {
    const block = samples.subarray(index * blockSize, (index + 1) * blockSize);
    return Math.sqrt(block.reduce((sum: number, sample: number): number => sum + sample ** 2, 0) / blockSize) / 32768;
  });
}
