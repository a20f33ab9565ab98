// Plays the other peer's sound in the audio worklet. Times are in milliseconds, and "now" counts rendered samples.
// journal/speech-playout.md has the measurements behind each rule.

import type { PlayoutBlock, PlayoutState } from "./audio-blocks.js";
import { PlayoutDelay } from "./audio-delay.js";
import { MAX_PERIOD_MS, Waveform } from "./audio-waveform.js";

/** A drop removes this share of the backlog, so that the words after it are whole. */
const DROP_RATIO = 0.25;
/** The unit of playing, waiting and skipping. */
const STEP_MS = 5;
/** Smaller errors of timing are not corrected in pauses. */
const PAUSE_TOLERANCE_MS = 5;
/** Smaller errors of timing are not corrected during speech. */
const SPEECH_TOLERANCE_MS = 25;
/** The speed changes in proportion to the error, up to 1.25 times at this lateness. */
const FULL_SPEED_LATENESS_MS = 100;
const MAX_SPEED_INCREASE = 0.25;
const MAX_SPEED_DECREASE = 0.1;
/** Sound below this root mean square, -42 dBFS, is a pause. */
const PAUSE_LEVEL = 0.008;
/** This much of each pause is always played. A shorter one is part of a word, as before a "t". */
const MIN_PAUSE_MS = 70;
/** So is this much of its end, in which a soft consonant may begin. */
const ONSET_MS = 20;
/** The last pitch period fades out over this time when the queue runs empty. */
const CONCEALMENT_MS = 60;
/** A word that is interrupted for longer is unintelligible, so it is played again from its start. */
const MAX_INTERRUPTION_MS = 150;
/** The range in which that start is sought. */
const MIN_REPLAY_MS = 100;
const MAX_REPLAY_MS = 300;
/** After an interruption, playing waits up to this long for as much sound, so that a trickle does not stutter. */
const REFILL_MS = 200;

interface Segment {
  startIndex: number;
  capturedAt: number;
}

/** The output while it continues from `index` without new samples, by repeating the `period` samples before it. */
interface Concealment {
  index: number;
  period: number;
  /** The number of samples so far. */
  count: number;
  /** How long it has waited for more than the samples that have arrived. */
  refillMs: number;
  isInSpeech: boolean;
}

/**
 * Plays each sample when it is due, or as soon as possible. It catches up by shortening pauses and by removing pitch
 * periods, which leaves the pitch as it is.
 */
export class PlayoutQueue {
  private readonly waveform: Waveform;
  private readonly delay = new PlayoutDelay();
  /** One for each block, from the one that holds the oldest sample that may be played again. */
  private readonly segments: Segment[] = [];
  /** The index of the next sample to play. */
  private readIndex: number = 0;
  /** No sample before this index is played again. */
  private replayLimitIndex: number = 0;
  /** The output of the current step, of which `stepOffset` samples have been rendered. */
  private readonly step: Float32Array;
  private stepLength: number = 0;
  private stepOffset: number = 0;
  private now: number = 0;
  private droppedMs: number = 0;
  /** How long the output has been quiet. */
  private pauseMs: number = Infinity;
  /** The samples that the change of speed has yet to remove, or to insert if negative. */
  private stretchCount: number = 0;
  private concealment: Concealment | undefined;

  /** Sound that is `maxBacklogMs` older than the newest that has arrived is dropped. */
  constructor(
    sampleRate: number,
    private readonly maxBacklogMs: number,
  ) {
    this.waveform = new Waveform(sampleRate, maxBacklogMs + 2 * MAX_REPLAY_MS);
    this.step = new Float32Array(this.waveform.countSamples(MAX_PERIOD_MS));
  }

  /** Blocks must have the queue's sample rate and come in the order of capture. */
  addBlock({ samples, capturedAt, limits }: Omit<PlayoutBlock, "sampleRate">): void {
    const { waveform } = this;
    this.delay.addArrival(this.now, capturedAt, limits);
    this.segments.push({ startIndex: waveform.endIndex, capturedAt });
    waveform.appendSamples(samples);
    if (this.getBacklogMs() > this.maxBacklogMs) this.dropOldestSound();
  }

  renderSamples(output: Float32Array): void {
    for (let index = 0; index < output.length; index++) {
      if (this.stepOffset === this.stepLength) this.computeStep(this.now + this.waveform.getDuration(index));
      output[index] = this.step[this.stepOffset++] ?? 0;
    }
    this.now += this.waveform.getDuration(output.length);
  }

  getState(): PlayoutState {
    return {
      dueCaptureTime: this.now - this.delay.playoutTransit,
      arrivingCaptureTime: this.now - this.delay.arrivalTransit,
      backlogMs: this.getBacklogMs(),
      droppedMs: this.droppedMs,
    };
  }

  private getCaptureTime(index: number): number {
    const { segments } = this;
    let segmentIndex = index === this.waveform.endIndex ? segments.length - 1 : 0;
    while ((segments[segmentIndex + 1]?.startIndex ?? Infinity) <= index) segmentIndex++;
    const { startIndex = index, capturedAt = 0 } = segments[segmentIndex] ?? {};
    return capturedAt + this.waveform.getDuration(index - startIndex);
  }

  private getQueuedMs(): number {
    return this.waveform.getDuration(this.waveform.endIndex - this.readIndex);
  }

  /** Includes the silence that was not sent. The queued duration bounds it when the capture times are wrong. */
  private getBacklogMs(): number {
    return Math.max(
      this.getCaptureTime(this.waveform.endIndex) - this.getCaptureTime(this.readIndex),
      this.getQueuedMs(),
    );
  }

  private dropOldestSound(): void {
    const { waveform, readIndex } = this;
    this.startConcealment();
    while (this.getBacklogMs() > (1 - DROP_RATIO) * this.maxBacklogMs) {
      this.readIndex = Math.min(this.readIndex + waveform.countSamples(STEP_MS), waveform.endIndex);
      this.forgetSegments();
    }
    this.replayLimitIndex = this.readIndex;
    this.droppedMs += waveform.getDuration(this.readIndex - readIndex);
  }

  private forgetSegments(): void {
    const oldestIndex = this.readIndex - this.waveform.countSamples(MAX_REPLAY_MS);
    while ((this.segments[1]?.startIndex ?? Infinity) <= oldestIndex) this.segments.shift();
  }

  private computeStep(now: number): void {
    const { waveform } = this;
    const count = Math.min(waveform.countSamples(STEP_MS), waveform.endIndex - this.readIndex);
    this.forgetSegments();
    if (count === 0 || this.waitForRefill()) return this.concealStep();
    const latenessMs = now - this.getCaptureTime(this.readIndex) - this.delay.playoutTransit;
    const isInPause = this.pauseMs >= MIN_PAUSE_MS;
    if (isInPause && latenessMs < -PAUSE_TOLERANCE_MS / 2) return this.concealStep();
    if (this.concealment) return this.resumePlaying(count);
    if (isInPause && latenessMs > PAUSE_TOLERANCE_MS && this.skipPause(latenessMs)) return;
    if (!this.stretchSpeech(latenessMs)) this.playStep(count, 0);
  }

  /** Plays `count` samples that fade from those at the read index to those `shift` samples later. */
  private playStep(count: number, shift: number): void {
    const { waveform, readIndex } = this;
    for (let offset = 0; offset < count; offset++) {
      const sample = waveform.getSample(readIndex + offset);
      this.step[offset] = sample + ((waveform.getSample(readIndex + shift + offset) - sample) * offset) / count;
    }
    const isQuiet = waveform.computeLevel(readIndex + shift, count) < PAUSE_LEVEL;
    this.pauseMs = isQuiet ? this.pauseMs + waveform.getDuration(count) : 0;
    this.readIndex += shift + count;
    [this.stepOffset, this.stepLength] = [0, count];
  }

  private skipPause(latenessMs: number): boolean {
    const { waveform, readIndex } = this;
    const [count, maxShift] = [waveform.countSamples(STEP_MS), waveform.countSamples(latenessMs)];
    const onsetCount = waveform.countSamples(ONSET_MS);
    let quietCount = 0;
    while (
      quietCount < maxShift + onsetCount &&
      readIndex + quietCount + count <= waveform.endIndex &&
      waveform.computeLevel(readIndex + quietCount, count) < PAUSE_LEVEL
    ) {
      quietCount += count;
    }
    const shift = Math.min(quietCount - onsetCount, maxShift);
    if (shift > 0) this.playStep(count, shift);
    return shift > 0;
  }

  /** Removes or repeats one pitch period if the change of speed has accumulated that much. */
  private stretchSpeech(latenessMs: number): boolean {
    const { waveform } = this;
    if (Math.abs(latenessMs) < SPEECH_TOLERANCE_MS) {
      this.stretchCount = 0;
      return false;
    }
    const proportional = (MAX_SPEED_INCREASE * latenessMs) / FULL_SPEED_LATENESS_MS;
    const speedChange = Math.max(-MAX_SPEED_DECREASE, Math.min(proportional, MAX_SPEED_INCREASE));
    if (this.getQueuedMs() < (speedChange > 0 ? 2 : 1) * MAX_PERIOD_MS) return false;
    this.stretchCount += speedChange * this.stepLength;
    if (this.stretchCount * speedChange <= 0) return false;
    const direction = speedChange > 0 ? 1 : -1;
    const period = waveform.findPeriod(this.readIndex, direction);
    this.stretchCount -= direction * period;
    this.playStep(period, direction * period);
    return true;
  }

  private startConcealment(): Concealment {
    const { readIndex: index } = this;
    const isInSpeech = this.pauseMs < MIN_PAUSE_MS;
    return (this.concealment ??= {
      index,
      period: this.waveform.findPeriod(index, -1),
      count: 0,
      refillMs: 0,
      isInSpeech,
    });
  }

  private getConcealedSample(offset: number): number {
    const { index, period, count } = this.startConcealment();
    const gain = 1 - (count + offset) / this.waveform.countSamples(CONCEALMENT_MS);
    return gain > 0 ? gain * this.waveform.getSample(index - period + ((count + offset) % period)) : 0;
  }

  private concealStep(): void {
    const count = this.waveform.countSamples(STEP_MS / 2);
    for (let offset = 0; offset < count; offset++) this.step[offset] = this.getConcealedSample(offset);
    this.startConcealment().count += count;
    this.pauseMs += this.waveform.getDuration(count);
    [this.stepOffset, this.stepLength] = [0, count];
  }

  /** Reports whether the queue ran empty within a word, for long enough to destroy it, and the word goes on. */
  private isWordInterrupted(): boolean {
    const { concealment, waveform, readIndex } = this;
    if (!concealment?.isInSpeech || waveform.getDuration(concealment.count) <= MAX_INTERRUPTION_MS) return false;
    const gapMs = this.getCaptureTime(readIndex) - this.getCaptureTime(concealment.index - 1);
    return Math.abs(gapMs) < CONCEALMENT_MS;
  }

  private waitForRefill(): boolean {
    if (!this.concealment || !this.isWordInterrupted() || this.getQueuedMs() >= REFILL_MS) return false;
    return (this.concealment.refillMs += STEP_MS / 2) < REFILL_MS;
  }

  private resumePlaying(count: number): void {
    if (this.isWordInterrupted()) {
      const interruptedIndex = this.readIndex;
      this.readIndex = this.findWordStart();
      this.replayLimitIndex = interruptedIndex;
    }
    this.playStep(count, 0);
    for (let offset = 0; offset < count; offset++) {
      const concealed = this.getConcealedSample(offset);
      this.step[offset] = concealed + (((this.step[offset] ?? 0) - concealed) * offset) / count;
    }
    this.concealment = undefined;
  }

  /** Returns the index after the newest gap in the capture times that has been played, or 0. No word spans a gap. */
  private findGapEnd(): number {
    const followsGap = ({ startIndex, capturedAt }: Segment): boolean =>
      startIndex <= this.readIndex && Math.abs(capturedAt - this.getCaptureTime(startIndex - 1)) >= CONCEALMENT_MS;
    return this.segments.findLast(followsGap)?.startIndex ?? 0;
  }

  /** Returns the index of the quietest moment in the range of a replay. */
  private findWordStart(): number {
    const { waveform, readIndex } = this;
    const count = waveform.countSamples(4 * STEP_MS);
    const firstIndex = Math.max(
      this.replayLimitIndex,
      this.findGapEnd(),
      readIndex - waveform.countSamples(MAX_REPLAY_MS),
    );
    let [bestIndex, bestLevel] = [firstIndex, Infinity];
    for (let index = readIndex - waveform.countSamples(MIN_REPLAY_MS); index >= firstIndex; index -= count / 2) {
      const level = Math.max(waveform.computeLevel(index, count), PAUSE_LEVEL);
      if (level < bestLevel) [bestIndex, bestLevel] = [Math.round(index), level];
    }
    return bestIndex;
  }
}
