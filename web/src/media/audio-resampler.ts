/** The filter's half width, in periods of the lower rate. It is also the delay. */
const ZERO_CROSSING_COUNT = 8;
const PHASE_COUNT = 64;
/** The share of the lower rate's bandwidth that passes. */
const BANDWIDTH_RATIO = 0.9;

/** One side of a sinc with a Hann window, at PHASE_COUNT points between zero crossings. */
const KERNEL = Float32Array.from({ length: ZERO_CROSSING_COUNT * PHASE_COUNT }, (_: unknown, index: number): number => {
  const angle = (Math.PI * index) / PHASE_COUNT;
  return index === 0 ? 1 : (Math.sin(angle) / angle) * Math.cos(angle / (2 * ZERO_CROSSING_COUNT)) ** 2;
});

/** Converts a stream of blocks to another sample rate. Web Audio resamples only whole buffers, which would click. */
export class Resampler {
  private history = new Float32Array(0);
  /** The fractional index in `history` of the next output sample. */
  private position: number = 0;

  constructor(private readonly outputRate: number) {}

  convertBlock(samples: Float32Array<ArrayBuffer>, sampleRate: number): Float32Array<ArrayBuffer> {
    if (sampleRate === this.outputRate) return samples;
    const input = new Float32Array(this.history.length + samples.length);
    input.set(this.history);
    input.set(samples, this.history.length);
    const step = sampleRate / this.outputRate;
    const scale = BANDWIDTH_RATIO / Math.max(step, 1);
    const radius = ZERO_CROSSING_COUNT / scale;
    const output = new Float32Array(Math.max(0, Math.ceil((input.length - radius - this.position) / step)));
    for (let outputIndex = 0; outputIndex < output.length; outputIndex++, this.position += step) {
      let sum = 0;
      for (let index = Math.max(0, Math.ceil(this.position - radius)); index < this.position + radius; index++) {
        sum += (input[index] ?? 0) * (KERNEL[Math.round(Math.abs(index - this.position) * scale * PHASE_COUNT)] ?? 0);
      }
      output[outputIndex] = scale * sum;
    }
    const usedCount = Math.max(0, Math.floor(this.position - radius));
    this.history = input.subarray(usedCount);
    this.position -= usedCount;
    return output;
  }
}
