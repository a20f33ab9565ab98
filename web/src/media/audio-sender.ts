import type { Engine } from "../engine-module.js";
import { BLOCK_DURATION_MS, type AudioDeviceState, type CapturedBlock } from "./audio-blocks.js";
import { AudioFormatSelector, type AudioFormat } from "./audio-format.js";
import { SilenceSuppressor } from "./audio-silence.js";
import { MicrophoneClock } from "./microphone-clock.js";

/** Sound is this much older than its block: 10 ms in the track's buffer, and the 6.5 ms that Opus looks ahead. */
const PIPELINE_LATENCY_MS = 16.5;

/** Encodes the microphone's blocks as Opus and passes them to the engine. It runs in the worker. */
export class AudioSender {
  microphone: Pick<AudioDeviceState, "isMicrophoneLive" | "inputLatencyMs"> = {
    isMicrophoneLive: false,
    inputLatencyMs: 0,
  };
  /** In packets of 40 ms, Firefox's encoder mutes steady tones. */
  private readonly formatSelector = new AudioFormatSelector(!navigator.userAgent.includes("Firefox/"));
  private format: AudioFormat = this.formatSelector.selectFormat(performance.now(), 0);
  private encoder: BlockEncoder | undefined;
  private readonly suppressor = new SilenceSuppressor();
  private readonly clock = new MicrophoneClock();

  constructor(private readonly enterEngine: () => Pick<Engine, "sendAudio">) {}

  setEstimate(estimate: number): void {
    this.format = this.formatSelector.selectFormat(performance.now(), estimate);
  }

  /** `renderedAt` is when the worklet completed the block. */
  sendBlock(block: CapturedBlock, renderedAt: number): void {
    if (typeof AudioEncoder === "undefined") return;
    const { samples, sampleRate, timestamp } = block;
    const capturedAt = this.clock.convertTimestamp(timestamp, renderedAt - BLOCK_DURATION_MS);
    // A dead microphone renders zeros, which must not count as sound. Samples show its return a second before its track does.
    if (!this.microphone.isMicrophoneLive && samples.every((sample: number): boolean => sample === 0)) return;
    this.suppressor.addBlock(capturedAt, samples);
    if (!this.encoder?.canContinue(this.format)) {
      this.encoder?.close();
      this.encoder = new BlockEncoder(this.format, sampleRate, this.sendPacket.bind(this));
    }
    this.encoder.encodeBlock(block, capturedAt);
  }

  private sendPacket(capturedAt: number, payload: Uint8Array): void {
    if (!this.suppressor.admitPacket(capturedAt)) return;
    const latencyMs = PIPELINE_LATENCY_MS + this.microphone.inputLatencyMs;
    this.enterEngine().sendAudio(performance.now() - capturedAt + latencyMs, payload);
  }
}

/** An AudioEncoder whose packets have capture times. Its own timestamps only count samples. */
class BlockEncoder {
  private readonly encoder: AudioEncoder;
  private readonly captureTimes: number[] = [];
  private readonly blocksPerPacket: number;
  private blockCount: number = 0;

  constructor(
    private readonly format: AudioFormat,
    sampleRate: number,
    sendPacket: (capturedAt: number, payload: Uint8Array) => void,
  ) {
    this.blocksPerPacket = format.packetDurationMs / BLOCK_DURATION_MS;
    this.encoder = new AudioEncoder({
      output: (chunk: EncodedAudioChunk): void => {
        const payload = new Uint8Array(chunk.byteLength);
        chunk.copyTo(payload);
        const [capturedAt] = this.captureTimes.splice(0, this.blocksPerPacket);
        if (capturedAt !== undefined) sendPacket(capturedAt, payload);
      },
      error: (error: DOMException): void => console.warn("galewright: the Opus encoder failed:", error),
    });
    const opus = {
      application: "voip",
      complexity: 9,
      frameDuration: 1000 * format.packetDurationMs,
    };
    this.encoder.configure({ codec: "opus", sampleRate, numberOfChannels: 1, bitrate: format.bitrate, opus });
  }

  /** A format changes only between packets. */
  canContinue(format: AudioFormat): boolean {
    const isWithinPacket = this.blockCount % this.blocksPerPacket !== 0;
    return this.encoder.state === "configured" && (format === this.format || isWithinPacket);
  }

  encodeBlock({ samples, sampleRate }: CapturedBlock, capturedAt: number): void {
    const audio = new AudioData({
      format: "f32-planar",
      sampleRate,
      numberOfChannels: 1,
      numberOfFrames: samples.length,
      timestamp: 1000 * BLOCK_DURATION_MS * this.blockCount++,
      data: samples,
    });
    this.captureTimes.push(capturedAt);
    this.encoder.encode(audio);
    audio.close();
  }

  close(): void {
    if (this.encoder.state === "configured") this.encoder.close();
  }
}
