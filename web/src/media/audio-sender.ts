import type { Engine } from "../engine-module.js";
import { BLOCK_DURATION_MS, type CapturedBlock } from "./audio-blocks.js";
import { AudioFormatSelector, type AudioFormat } from "./audio-format.js";
import { CaptureClock } from "./capture-clock.js";
import { getOpusDuration } from "./jitter-buffer.js";

/** Sound is this much older than its block: 10 ms in the track's buffer, and the 6.5 ms that Opus looks ahead. */
const INPUT_LATENCY_MS = 16.5;
/** An AudioContext's clock loses the time of each glitch, which this ratio lets the capture times regain. */
const MAX_DRIFT_RATIO = 0.05;
/** A block that seems older than this follows a suspension of the AudioContext, during which its clock stood still. */
const MAX_BLOCK_AGE_MS = 500;
/** The period at which the page is asked for the microphone's state, because stopping a track fires no event. */
const MICROPHONE_POLL_INTERVAL_MS = 200;

/** Encodes the microphone's blocks as Opus and passes them to the engine. It runs in the worker. */
export class AudioSender {
  private encoder: AudioEncoder | undefined;
  private readonly formatSelector = new AudioFormatSelector();
  private format: AudioFormat | undefined;
  private clock = new CaptureClock(MAX_DRIFT_RATIO);
  /** The capture times of the blocks in the encoder, whose own timestamps only count samples. */
  private captureTimes: number[] = [];
  private isMicrophoneLive: boolean = false;
  private nextPollAt: number = 0;

  constructor(
    private readonly enterEngine: () => Pick<Engine, "sendAudio" | "getEstimate">,
    private readonly pollMicrophone: () => Promise<boolean>,
  ) {}

  sendBlock({ samples, sampleRate, timestamp }: CapturedBlock): void {
    const now = performance.now();
    if (now >= this.nextPollAt) {
      void this.updateMicrophoneState();
      this.updateFormat(now);
    }
    const capturedAt = this.clock.convertTimestamp(timestamp, now - BLOCK_DURATION_MS);
    if (now - capturedAt > MAX_BLOCK_AGE_MS) {
      this.clock = new CaptureClock(MAX_DRIFT_RATIO);
      return;
    }
    if (!this.isMicrophoneLive || !this.format) return;
    if (this.encoder?.state !== "configured") this.encoder = this.createEncoder(sampleRate, this.format);
    const block = new AudioData({
      format: "f32-planar",
      sampleRate,
      numberOfChannels: 1,
      numberOfFrames: samples.length,
      timestamp: Math.round(1000 * timestamp),
      data: samples,
    });
    this.captureTimes.push(capturedAt);
    this.encoder.encode(block);
    block.close();
  }

  private async updateMicrophoneState(): Promise<void> {
    this.nextPollAt = Infinity;
    this.isMicrophoneLive = await this.pollMicrophone();
    this.nextPollAt = performance.now() + MICROPHONE_POLL_INTERVAL_MS;
  }

  private updateFormat(now: number): void {
    const format = this.formatSelector.selectFormat(now, this.enterEngine().getEstimate());
    if (format !== this.format && this.encoder?.state === "configured") this.encoder.close();
    this.format = format;
  }

  private createEncoder(sampleRate: number, { bitrate, packetDurationMs }: AudioFormat): AudioEncoder {
    this.captureTimes = [];
    const encoder = new AudioEncoder({
      output: (chunk: EncodedAudioChunk): void => {
        const payload = new Uint8Array(chunk.byteLength);
        chunk.copyTo(payload);
        const now = performance.now();
        const [capturedAt = now] = this.captureTimes.splice(0, getOpusDuration(payload) / BLOCK_DURATION_MS);
        this.enterEngine().sendAudio(now - capturedAt + INPUT_LATENCY_MS, payload);
      },
      error: (error: DOMException): void => console.warn("galewright: the Opus encoder failed:", error),
    });
    const opus = { application: "voip", complexity: 5, frameDuration: 1000 * packetDurationMs };
    encoder.configure({ codec: "opus", sampleRate, numberOfChannels: 1, bitrate, opus });
    return encoder;
  }
}
