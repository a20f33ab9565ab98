import type { Engine } from "../engine-module.js";
import type { BufferLimits, PlayoutBlock, PlayoutState } from "./audio-blocks.js";

/** A worklet that has rendered nothing for this long is suspended, and blocks would pile up in its port. */
const RENDER_TIMEOUT_MS = 1000;
const REPORT_INTERVAL_MS = 250;
/** The delay of the route and the buffer together stays below this if it can. Conversation suffers beyond it. */
const DELAY_BUDGET_MS = 330;
/** The buffer may be this long on any route. */
const MIN_BUFFER_BUDGET_MS = 30;
/** Viewers do not notice sound that is this much earlier than its picture (ITU-R BT.1359). */
const MAX_SOUND_LEAD_MS = 45;
/** From the decoder's input to the screen. */
const PICTURE_LATENCY_MS = 30;
/** The number of frames whose median lag the sound waits for. */
const LAG_SAMPLE_COUNT = 45;

/** Decodes the other peer's Opus packets for the audio worklet, and times the pictures by them. It runs in the worker. */
export class AudioReceiver {
  /** From the worklet's output to the ear. */
  outputLatencyMs: number = 0;
  private decoder: AudioDecoder | undefined;
  /** The capture times of the packets in the decoder, whose own timestamps only count samples. */
  private captureTimes: number[] = [];
  private playout: PlayoutState | undefined;
  private renderedAt: number = -Infinity;
  private packetArrivedAt: number = -Infinity;
  /** How much later than sound of the same age each of the newest frames has arrived. */
  private pictureLags: number[] = [];
  private pictureArrivedAt: number = -Infinity;
  private limits: BufferLimits = { minMs: 0, maxMs: DELAY_BUDGET_MS };
  private reportedAt: number = -Infinity;
  private reportedDropMs: number = 0;

  constructor(
    private readonly enterEngine: () => Pick<Engine, "reportPlayout">,
    private readonly workletPort: Pick<MessagePort, "postMessage">,
  ) {}

  setRoundTrip(roundTripMs: number): void {
    this.limits.maxMs = Math.max(DELAY_BUDGET_MS - roundTripMs / 2, MIN_BUFFER_BUDGET_MS);
  }

  handlePlayoutState(playout: PlayoutState, renderedAt: number): void {
    [this.playout, this.renderedAt] = [playout, renderedAt];
    if (renderedAt - this.reportedAt < REPORT_INTERVAL_MS) return;
    this.enterEngine().reportPlayout(playout.backlogMs, playout.droppedMs - this.reportedDropMs);
    [this.reportedAt, this.reportedDropMs] = [renderedAt, playout.droppedMs];
    this.limits.minMs = this.computeLipSyncDelay(renderedAt);
  }

  /** `capturedAt` is in microseconds on the other peer's clock. */
  playAudio(capturedAt: number, payload: Uint8Array): void {
    const now = performance.now();
    if (now - this.renderedAt > RENDER_TIMEOUT_MS || typeof AudioDecoder === "undefined") return;
    this.packetArrivedAt = now;
    if (this.decoder?.state !== "configured") this.decoder = this.createDecoder();
    this.captureTimes.push(capturedAt / 1000);
    this.decoder.decode(new EncodedAudioChunk({ type: "key", timestamp: capturedAt, data: payload }));
  }

  /**
   * Takes the capture time of a received frame, and returns the milliseconds until its sound is due. A picture waits
   * for the buffer, but never for a backlog.
   */
  synchronizePicture(capturedAt: number): number {
    const now = performance.now();
    if (!this.playout || now - Math.min(this.packetArrivedAt, this.renderedAt) > RENDER_TIMEOUT_MS) return 0;
    const { dueCaptureTime, arrivingCaptureTime } = this.playout;
    const captureTime = capturedAt / 1000 - (now - this.renderedAt);
    const lagMs = arrivingCaptureTime - captureTime;
    this.pictureLags = [...this.pictureLags.slice(1 - LAG_SAMPLE_COUNT), lagMs];
    this.pictureArrivedAt = now;
    // Sound that arrives so long after its picture is the sender's backlog.
    if (lagMs < -DELAY_BUDGET_MS) return 0;
    return captureTime - dueCaptureTime + this.outputLatencyMs - PICTURE_LATENCY_MS;
  }

  /** Sound waits for its picture, unless that is too late for any buffer. */
  private computeLipSyncDelay(now: number): number {
    if (now - this.pictureArrivedAt > RENDER_TIMEOUT_MS) this.pictureLags = [];
    const lags = this.pictureLags.toSorted((first: number, second: number): number => first - second);
    const delayMs = (lags[lags.length >> 1] ?? 0) + PICTURE_LATENCY_MS - this.outputLatencyMs - MAX_SOUND_LEAD_MS;
    return delayMs < DELAY_BUDGET_MS ? delayMs : 0;
  }

  private createDecoder(): AudioDecoder {
    this.captureTimes = [];
    const decoder = new AudioDecoder({
      output: (audio: AudioData): void => this.sendBlock(audio),
      error: (error: DOMException): void => console.warn("galewright: the Opus decoder failed:", error),
    });
    decoder.configure({ codec: "opus", sampleRate: 48_000, numberOfChannels: 1 });
    return decoder;
  }

  private sendBlock(audio: AudioData): void {
    const samples = new Float32Array(audio.numberOfFrames);
    audio.copyTo(samples, { planeIndex: 0, format: "f32-planar" });
    const capturedAt = this.captureTimes.shift() ?? 0;
    const block: PlayoutBlock = { samples, sampleRate: audio.sampleRate, capturedAt, limits: this.limits };
    this.workletPort.postMessage(block, [samples.buffer]);
    audio.close();
  }
}
