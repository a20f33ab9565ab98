import type { PlayoutBlock } from "./audio-blocks.js";
import { JitterBuffer } from "./jitter-buffer.js";

/** A larger step of the transit time means that the other peer has restarted with another clock, or an outage. */
const MAX_TRANSIT_STEP_MS = 1000;
/** A worklet that has rendered nothing for this long is suspended, and blocks would pile up in its port. */
const RENDER_TIMEOUT_MS = 1000;

/** Decodes the other peer's Opus packets and schedules them in the audio worklet. It runs in the worker. */
export class AudioReceiver {
  private buffer: JitterBuffer | undefined;
  private decoder: AudioDecoder | undefined;
  /** The playout times of the packets in the decoder. */
  private playoutTimes: number[] = [];
  private transitMs: number = 0;
  private renderedAt: number = -Infinity;
  private playoutLatenessMs: number = 0;
  private timer: ReturnType<typeof setTimeout> | undefined;

  constructor(private readonly workletPort: MessagePort) {}

  blockRendered(playoutLatenessMs: number): void {
    this.playoutLatenessMs = playoutLatenessMs;
    this.renderedAt = performance.now();
  }

  /** `capturedAt` is in microseconds on the other peer's clock. */
  playAudio(capturedAt: number, payload: Uint8Array): void {
    const now = performance.now();
    if (now - this.renderedAt > RENDER_TIMEOUT_MS) return;
    const transitMs = now - capturedAt / 1000;
    if (!this.buffer || Math.abs(transitMs - this.transitMs) > MAX_TRANSIT_STEP_MS) {
      this.buffer = new JitterBuffer(this.decodePacket.bind(this));
    }
    this.transitMs = transitMs;
    this.buffer.addPacket(now, { capturedAt: capturedAt / 1000, payload });
    this.releasePackets();
  }

  /** Takes the capture time of a received frame, and returns the milliseconds until its sound plays. */
  synchronizePicture(capturedAt: number): number {
    const delayMs = this.buffer?.synchronizePicture(performance.now(), capturedAt / 1000);
    return delayMs === undefined ? 0 : delayMs + this.playoutLatenessMs;
  }

  private releasePackets(): void {
    clearTimeout(this.timer);
    const now = performance.now();
    const dueAt = this.buffer?.releaseDuePackets(now) ?? Infinity;
    if (dueAt < Infinity) this.timer = setTimeout((): void => this.releasePackets(), Math.ceil(dueAt - now));
  }

  private decodePacket(payload: Uint8Array, playAt: number): void {
    if (this.decoder?.state !== "configured") {
      this.playoutTimes = [];
      this.decoder = new AudioDecoder({
        output: (audio: AudioData): void => this.scheduleBlock(audio),
        error: (error: DOMException): void => console.warn("galewright: the Opus decoder failed:", error),
      });
      this.decoder.configure({ codec: "opus", sampleRate: 48_000, numberOfChannels: 1 });
    }
    this.playoutTimes.push(playAt);
    this.decoder.decode(new EncodedAudioChunk({ type: "key", timestamp: Math.round(1000 * playAt), data: payload }));
  }

  private scheduleBlock(audio: AudioData): void {
    const samples = new Float32Array(audio.numberOfFrames);
    audio.copyTo(samples, { planeIndex: 0, format: "f32-planar" });
    const delayMs = (this.playoutTimes.shift() ?? 0) - performance.now();
    this.workletPort.postMessage({ samples, sampleRate: audio.sampleRate, delayMs } satisfies PlayoutBlock, [
      samples.buffer,
    ]);
    audio.close();
  }
}
