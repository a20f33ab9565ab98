// Plays a script as the microphone, and records it beside the remote track on one clock.

import { recordDelivery, RECORDING_RATE } from "../../support/recording.js";
import { followRemoteTrack } from "./sound.js";

export interface EncodedRecording {
  base64: string;
  originTimes: number[];
}

interface RecordedBlock {
  channels: Int16Array[];
  /** The time at which the block was complete, as judged by its soonest render quantum. */
  time: number;
}

declare global {
  interface Uint8Array {
    toBase64(): string;
  }
}

const CONTEXT_RATE = 48_000;
const BLOCK_SIZE = 2048;
/** Keeps every third sample. The script has nothing above 8 kHz that could alias. */
const RECORDER_SOURCE: string = `registerProcessor("recorder", class extends AudioWorkletProcessor {
  channels = [new Int16Array(${BLOCK_SIZE}), new Int16Array(${BLOCK_SIZE})];
  frameCount = 0;
  time = Infinity;
  process(inputs) {
    for (let index = 0; index < 128; index++, this.frameCount++) {
      if (this.frameCount % 3 !== 0) continue;
      for (let channel = 0; channel < 2; channel++) {
        this.channels[channel][this.frameCount / 3] = 32767 * Math.max(-1, Math.min(1, inputs[channel][0]?.[index] ?? 0));
      }
    }
    this.time = Math.min(this.time, Date.now() + (1000 * (${3 * BLOCK_SIZE} - this.frameCount)) / sampleRate);
    if (this.frameCount < ${3 * BLOCK_SIZE}) return true;
    this.port.postMessage({ channels: this.channels, time: this.time });
    this.frameCount = 0;
    this.time = Infinity;
    return true;
  }
});`;

export class PageSpeech {
  private readonly context = new AudioContext({ sampleRate: CONTEXT_RATE });
  private readonly microphone = new MediaStreamAudioDestinationNode(this.context, { channelCount: 1 });
  private readonly blocks: Int16Array[][] = [];
  private readonly originTimes: number[] = [];

  constructor(private readonly video: HTMLVideoElement) {}

  getTrack(): MediaStreamTrack {
    return this.microphone.stream.getTracks()[0] as MediaStreamTrack;
  }

  async startTalking(base64: string): Promise<void> {
    const { context } = this;
    const bytes = Uint8Array.from(atob(base64), (character: string): number => character.charCodeAt(0));
    await context.audioWorklet.addModule(URL.createObjectURL(new Blob([RECORDER_SOURCE], { type: "text/javascript" })));
    const options: AudioWorkletNodeOptions = { numberOfInputs: 2, channelCount: 1, channelCountMode: "explicit" };
    const recorder = new AudioWorkletNode(context, "recorder", options);
    recorder.port.onmessage = ({ data }: MessageEvent<RecordedBlock>): void =>
      recordDelivery(this.originTimes, BLOCK_SIZE * this.blocks.push(data.channels), data.time);
    recorder.connect(context.destination);
    followRemoteTrack(this.video, context, (source: AudioNode): void => void source.connect(recorder, 0, 1));
    const source = new AudioBufferSourceNode(context, {
      buffer: await context.decodeAudioData(encodeWave(new Int16Array(bytes.buffer))),
    });
    source.connect(this.microphone);
    source.connect(recorder);
    source.start();
  }

  /** Returns what was said and what was heard. */
  encodeRecordings(): EncodedRecording[] {
    return [0, 1].map((channel: number): EncodedRecording => {
      const samples = new Int16Array(BLOCK_SIZE * this.blocks.length);
      for (const [index, block] of this.blocks.entries()) samples.set(block[channel] ?? [], BLOCK_SIZE * index);
      return { base64: new Uint8Array(samples.buffer).toBase64(), originTimes: this.originTimes };
    });
  }
}

/** Only decodeAudioData resamples with a proper filter, and it needs a file. */
function encodeWave(samples: Int16Array): ArrayBuffer {
  const [riff, wave, format, data] = new Uint32Array(new TextEncoder().encode("RIFFWAVEfmt data").buffer);
  const size = samples.byteLength;
  // Integer samples in one channel; 2 bytes and 16 bits for each.
  const header = [riff, 36 + size, wave, format, 16, 0x10001, RECORDING_RATE, 2 * RECORDING_RATE, 0x100002, data, size];
  const file = new Int16Array(2 * header.length + samples.length);
  new Uint32Array(file.buffer, 0, header.length).set(header as number[]);
  file.set(samples, 2 * header.length);
  return file.buffer;
}
