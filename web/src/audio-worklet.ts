// Entry point of the audio worklet. Its one message from the page is the port of the engine's worker.

import {
  BLOCK_DURATION_MS,
  PROCESSOR_NAME,
  type CapturedBlock,
  type PlayoutBlock,
  type WorkletOptions,
} from "./media/audio-blocks.js";
import { Resampler } from "./media/audio-resampler.js";
import { PlayoutQueue } from "./media/playout-queue.js";

declare const sampleRate: number;
declare const currentTime: number;
declare class AudioWorkletProcessor {
  readonly port: MessagePort;
}
declare function registerProcessor(name: string, processor: new (options: never) => AudioWorkletProcessor): void;

/** Sends its input to the worker in blocks, and plays the worker's blocks on its output. */
class AudioProcessor extends AudioWorkletProcessor {
  private readonly playout: PlayoutQueue;
  private readonly resampler = new Resampler(sampleRate);
  private readonly captured = new Float32Array(Math.round((sampleRate * BLOCK_DURATION_MS) / 1000));
  private capturedCount: number = 0;
  private receivedBlockCount: number = 0;
  private workerPort: MessagePort | undefined;

  constructor({ processorOptions }: { processorOptions: WorkletOptions }) {
    super();
    this.playout = new PlayoutQueue(sampleRate, processorOptions.maxBacklogMs);
    this.port.onmessage = ({ data: port }: MessageEvent<MessagePort>): void => {
      this.workerPort = port;
      port.onmessage = ({ data }: MessageEvent<PlayoutBlock>): void => {
        this.receivedBlockCount++;
        this.playout.addBlock({ ...data, samples: this.resampler.convertBlock(data.samples, data.sampleRate) });
      };
    };
  }

  process(inputs: Float32Array[][], outputs: Float32Array[][]): boolean {
    const output = outputs[0]?.[0];
    if (!output) return true;
    this.playout.renderSamples(output);
    // A browser may omit the channel of a silent input.
    const input = inputs[0]?.[0];
    for (let index = 0; index < output.length; index++) {
      this.captured[this.capturedCount++] = input?.[index] ?? 0;
      if (this.capturedCount < this.captured.length) continue;
      const timestamp = 1000 * (currentTime + index / sampleRate) - BLOCK_DURATION_MS;
      this.workerPort?.postMessage({
        samples: this.captured,
        sampleRate,
        timestamp,
        wallTime: Date.now(),
        playout: this.playout.getState(),
        receivedBlockCount: this.receivedBlockCount,
      } satisfies CapturedBlock);
      this.capturedCount = 0;
    }
    return true;
  }
}

registerProcessor(PROCESSOR_NAME, AudioProcessor);
