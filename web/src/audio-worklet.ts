// Entry point of the audio worklet. Its one message from the page is the port of the engine's worker.

import {
  BLOCK_DURATION_MS,
  PROCESSOR_NAME,
  type CapturedBlock,
  type ChannelState,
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

/** The sound of one speaker. */
class Channel {
  private readonly resampler = new Resampler(sampleRate);
  private receivedBlockCount: number = 0;
  readonly playout: PlayoutQueue;

  constructor(maxBacklogMs: number) {
    this.playout = new PlayoutQueue(sampleRate, maxBacklogMs);
  }

  addBlock(block: PlayoutBlock): void {
    this.receivedBlockCount++;
    this.playout.addBlock({ ...block, samples: this.resampler.convertBlock(block.samples, block.sampleRate) });
  }

  getState(): ChannelState {
    return { playout: this.playout.getState(), receivedBlockCount: this.receivedBlockCount };
  }
}

/** Sends its input to the worker in blocks, and plays the worker's blocks on its output. */
class AudioProcessor extends AudioWorkletProcessor {
  private readonly firstChannel: Channel;
  private readonly otherChannels: Channel[] = [];
  /** The output of one of those. */
  private channelSamples = new Float32Array(0);
  private readonly captured = new Float32Array(Math.round((sampleRate * BLOCK_DURATION_MS) / 1000));
  private capturedCount: number = 0;
  private workerPort: MessagePort | undefined;

  constructor({ processorOptions }: { processorOptions: WorkletOptions }) {
    super();
    this.firstChannel = new Channel(processorOptions.maxBacklogMs);
    this.port.onmessage = ({ data: port }: MessageEvent<MessagePort>): void => {
      this.workerPort = port;
      port.onmessage = ({ data }: MessageEvent<PlayoutBlock>): void => {
        const { channel = 0 } = data;
        while (this.otherChannels.length < channel) this.otherChannels.push(new Channel(processorOptions.maxBacklogMs));
        (this.otherChannels[channel - 1] ?? this.firstChannel).addBlock(data);
      };
    };
  }

  private renderChannels(output: Float32Array): void {
    this.firstChannel.playout.renderSamples(output);
    if (this.channelSamples.length !== output.length) this.channelSamples = new Float32Array(output.length);
    for (const { playout } of this.otherChannels) {
      playout.renderSamples(this.channelSamples);
      for (let index = 0; index < output.length; index++)
        output[index] = (output[index] ?? 0) + (this.channelSamples[index] ?? 0);
    }
  }

  process(inputs: Float32Array[][], outputs: Float32Array[][]): boolean {
    const output = outputs[0]?.[0];
    if (!output) return true;
    this.renderChannels(output);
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
        ...this.firstChannel.getState(),
        otherChannels: this.otherChannels.map((channel: Channel): ChannelState => channel.getState()),
      } satisfies CapturedBlock);
      this.capturedCount = 0;
    }
    return true;
  }
}

registerProcessor(PROCESSOR_NAME, AudioProcessor);
