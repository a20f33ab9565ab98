import type { Engine } from "../engine-module.js";
import { BLOCK_DURATION_MS, type BufferLimits, type PlayoutBlock, type PlayoutState } from "./audio-blocks.js";

/** A worklet that has rendered nothing for this long is suspended, and blocks would pile up in its port. */
const RENDER_TIMEOUT_MS = 1000;
/**
 * Packets wait this long for a suspended worklet. After a suspension of the whole browser, the backlog arrives before
 * the device asks for samples again.
 */
const HOLD_TIMEOUT_MS = 2000;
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

interface Packet {
  /** In microseconds on the other peer's clock. */
  capturedAt: number;
  arrivedAt: number;
  payload: Uint8Array;
}

/** Decodes the other peer's Opus packets for the audio worklet, and times the pictures by them. It runs in the worker. */
export class AudioReceiver {
  /** From the worklet's output to the ear. */
  outputLatencyMs: number = 0;
  private decoder: AudioDecoder | undefined;
  /** The packets that wait for the worklet to render again. */
  private readonly heldPackets: Packet[] = [];
  /** The packets in the decoder, whose own timestamps only count samples. */
  private readonly decodingPackets: Packet[] = [];
  /** The arrival times of the blocks in the worklet's port. */
  private readonly postedArrivalTimes: number[] = [];
  private acknowledgedBlockCount: number = 0;
  /** That of the newest decoded packet, which stands for those that are dropped undecoded. */
  private packetDurationMs: number = BLOCK_DURATION_MS;
  /** A running total of the sound that never reached the worklet. */
  private droppedMs: number = 0;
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

  /** `count` is the number of blocks that the worklet has received so far. */
  acknowledgeBlocks(count: number): void {
    this.postedArrivalTimes.splice(0, count - this.acknowledgedBlockCount);
    this.acknowledgedBlockCount = count;
  }

  /** Unlike handlePlayoutState, it does not call the engine. */
  setPlayoutState(playout: PlayoutState, renderedAt: number): void {
    [this.playout, this.renderedAt] = [playout, renderedAt];
  }

  handlePlayoutState(playout: PlayoutState, renderedAt: number): void {
    this.setPlayoutState(playout, renderedAt);
    const now = performance.now();
    this.decodeHeldPackets(now);
    if (renderedAt - this.reportedAt < REPORT_INTERVAL_MS) return;
    // A starved decoder or worklet has a queue before it, which the worklet's own backlog omits.
    const waitMs = Math.max(0, renderedAt - (this.postedArrivalTimes[0] ?? this.decodingPackets[0]?.arrivedAt ?? now));
    const droppedMs = playout.droppedMs + this.droppedMs;
    this.enterEngine().reportPlayout(playout.backlogMs + waitMs, droppedMs - this.reportedDropMs);
    [this.reportedAt, this.reportedDropMs] = [renderedAt, droppedMs];
    this.limits.minMs = this.computeLipSyncDelay(renderedAt);
  }

  /** `capturedAt` is in microseconds on the other peer's clock. */
  playAudio(capturedAt: number, payload: Uint8Array): void {
    // A speaker that has never started is reported as stalled, and then begins with the current sound.
    if (!this.playout || typeof AudioDecoder === "undefined") return;
    const now = (this.packetArrivedAt = performance.now());
    this.heldPackets.push({ capturedAt, arrivedAt: now, payload: payload.slice() });
    this.decodeHeldPackets(now);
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

  private decodeHeldPackets(now: number): void {
    while (now - (this.heldPackets[0]?.arrivedAt ?? now) > HOLD_TIMEOUT_MS) {
      this.heldPackets.shift();
      this.droppedMs += this.packetDurationMs;
    }
    if (now - this.renderedAt > RENDER_TIMEOUT_MS) return;
    for (const packet of this.heldPackets.splice(0)) {
      if (this.decoder?.state !== "configured") this.decoder = this.createDecoder();
      this.decodingPackets.push(packet);
      this.decoder.decode(new EncodedAudioChunk({ type: "key", timestamp: packet.capturedAt, data: packet.payload }));
    }
  }

  private createDecoder(): AudioDecoder {
    // A decoder that has failed has discarded its packets.
    this.droppedMs += this.packetDurationMs * this.decodingPackets.splice(0).length;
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
    const packet = this.decodingPackets.shift();
    const capturedAt = (packet?.capturedAt ?? 0) / 1000;
    this.postedArrivalTimes.push(packet?.arrivedAt ?? performance.now());
    this.packetDurationMs = (1000 * samples.length) / audio.sampleRate;
    const block: PlayoutBlock = { samples, sampleRate: audio.sampleRate, capturedAt, limits: this.limits };
    this.workletPort.postMessage(block, [samples.buffer]);
    audio.close();
  }
}
