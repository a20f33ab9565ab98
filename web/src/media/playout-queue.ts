import type { PlayoutBlock } from "./audio-blocks.js";

/** Errors of timing below this are not corrected. Audio devices render in bursts of about this length. */
const ERROR_TOLERANCE_MS = 15;
/** A larger error is corrected at once, even during speech. */
const MAX_ERROR_MS = 120;
/** Smaller errors are corrected in pauses, or else by this change of speed, a third of a semitone. */
const SPEED_CHANGE_RATIO = 0.02;
/** A block whose peak is below this, -40 dBFS, is a pause. */
const PAUSE_AMPLITUDE = 0.01;

/** Plays decoded blocks back to back at the device's sample rate, and steers them towards their scheduled times. */
export class PlayoutQueue {
  /** How much later than scheduled the newest block plays. */
  latenessMs: number = 0;
  private readonly blocks: Omit<PlayoutBlock, "delayMs">[] = [];
  /** The fractional index of the next sample in the first block. */
  private position: number = 0;
  /** The sample before the first block. */
  private previousSample: number = 0;
  private speed: number = 1;

  constructor(private readonly outputSampleRate: number) {}

  addBlock(block: PlayoutBlock): void {
    const { samples, sampleRate } = block;
    const earlyMs = block.delayMs - this.getQueuedMs();
    const isPause = samples.every((sample: number): boolean => Math.abs(sample) < PAUSE_AMPLITUDE);
    const toleranceMs = isPause ? ERROR_TOLERANCE_MS : MAX_ERROR_MS;
    const isEmpty = this.blocks.length === 0;
    this.speed = 1;
    if (earlyMs > (isEmpty ? 0 : toleranceMs)) {
      this.blocks.push({ samples: new Float32Array(Math.ceil((earlyMs * sampleRate) / 1000)), sampleRate });
    } else if (-earlyMs > toleranceMs && !isEmpty) {
      return;
    } else if (Math.abs(earlyMs) > ERROR_TOLERANCE_MS) {
      this.speed -= Math.sign(earlyMs) * SPEED_CHANGE_RATIO;
    }
    this.latenessMs = Math.min(this.getQueuedMs() - block.delayMs, MAX_ERROR_MS);
    this.blocks.push(block);
  }

  renderSamples(output: Float32Array): void {
    for (let outputIndex = 0; outputIndex < output.length; outputIndex++) {
      const block = this.blocks[0];
      if (!block) return void output.fill(0, outputIndex);
      const { samples } = block;
      const index = Math.floor(this.position);
      const before = index > 0 ? (samples[index - 1] ?? 0) : this.previousSample;
      output[outputIndex] = before + (this.position - index) * ((samples[index] ?? 0) - before);
      this.position += (this.speed * block.sampleRate) / this.outputSampleRate;
      if (this.position >= samples.length) {
        this.position -= samples.length;
        this.previousSample = samples.at(-1) ?? 0;
        this.blocks.shift();
      }
    }
  }

  private getQueuedMs(): number {
    let seconds = -this.position / (this.blocks[0]?.sampleRate ?? Infinity);
    for (const { samples, sampleRate } of this.blocks) seconds += samples.length / sampleRate;
    return 1000 * seconds;
  }
}
