// A lane is a silent audio stream whose encoded frames are overwritten with datagrams. Each frame becomes one SRTP
// packet, which the browser neither paces nor resends. A transform cannot create frames, so each lane keeps a pool.

import { consumeStream, ignoreClosure } from "../streams.js";

/** The pool of a generated lane covers a burst of 140 kB. */
const GENERATED_POOL_SIZE = 160;
/** Frames of 10 ms in one write to the generator, each of which passes through the page's thread. */
const BLOCK_FRAME_COUNT = 32;
const BLOCK_SAMPLES = new Int16Array(BLOCK_FRAME_COUNT * 80);
/** Audio that is written before the connection sends gives no frames, so it is written again after this long. */
const GENERATION_TIMEOUT_MS = 30;
/** A real-time lane encodes from when its pool falls to the minimum until it reaches the maximum. */
const MIN_REAL_TIME_POOL_SIZE = 50;
const MAX_REAL_TIME_POOL_SIZE = 100;
/** Bounds a pool whose source keeps producing. */
const MAX_POOL_SIZE = 256;

/** Keeps the pool of one lane filled. */
export interface FrameSupply {
  handlePoolChange(poolSize: number, isFrameAdded: boolean): void;
}

/** Writes audio to a track generator as fast as frames are used. */
export class GeneratedSupply implements FrameSupply {
  private readonly writer: WritableStreamDefaultWriter<AudioData>;
  private requestedCount: number = 0;
  private progressAt: number = 0;
  private timestamp: number = 0;

  constructor(generator: WritableStream<AudioData>) {
    this.writer = generator.getWriter();
  }

  handlePoolChange(poolSize: number, isFrameAdded: boolean): void {
    const now = performance.now();
    if (isFrameAdded) this.requestedCount = Math.max(this.requestedCount - 1, 0);
    else if (now - this.progressAt > GENERATION_TIMEOUT_MS) this.requestedCount = 0;
    if (isFrameAdded || this.requestedCount === 0) this.progressAt = now;
    while (poolSize + this.requestedCount + BLOCK_FRAME_COUNT <= GENERATED_POOL_SIZE) this.writeBlock();
  }

  private writeBlock(): void {
    const block = new AudioData({
      format: "s16",
      sampleRate: 8000,
      numberOfChannels: 1,
      numberOfFrames: BLOCK_SAMPLES.length,
      timestamp: (this.timestamp += 10_000 * BLOCK_FRAME_COUNT),
      data: BLOCK_SAMPLES,
    });
    this.requestedCount += BLOCK_FRAME_COUNT;
    this.writer.write(block).catch((): void => block.close());
  }
}

/** Attaches a real-time track only while the pool needs frames, so that an idle lane costs no encoding. */
export class RealTimeSupply implements FrameSupply {
  private isEnabled: boolean = true;

  constructor(private readonly setEnabled: (isEnabled: boolean) => void) {}

  handlePoolChange(poolSize: number): void {
    if (this.isEnabled ? poolSize >= MAX_REAL_TIME_POOL_SIZE : poolSize <= MIN_REAL_TIME_POOL_SIZE) {
      this.setEnabled((this.isEnabled = !this.isEnabled));
    }
  }
}

/** Streams that are written in one task take turns, which would reorder a burst that spans several lanes. */
let newestWrite: Promise<void> = Promise.resolve();

/** The sending half of one lane. */
export class Lane {
  private readonly pool: RTCEncodedAudioFrame[] = [];
  private readonly writer: WritableStreamDefaultWriter<RTCEncodedAudioFrame>;

  constructor(
    transformer: ReadableWritablePair<RTCEncodedAudioFrame, RTCEncodedAudioFrame>,
    private readonly supply: FrameSupply,
    handleFrame: () => void,
  ) {
    this.writer = transformer.writable.getWriter();
    void consumeStream(transformer.readable.getReader(), (frame: RTCEncodedAudioFrame): void => {
      if (this.pool.push(frame) > MAX_POOL_SIZE) this.pool.shift();
      supply.handlePoolChange(this.pool.length, true);
      handleFrame();
    });
  }

  /** Returns false if the pool is empty. */
  sendDatagram(datagram: ArrayBuffer): boolean {
    const frame = this.pool.shift();
    if (frame) {
      frame.data = datagram;
      const writeFrame = (): Promise<void> => this.writer.write(frame).catch(ignoreClosure);
      if (this.supply instanceof RealTimeSupply) newestWrite = newestWrite.then(writeFrame);
      else void writeFrame();
    }
    this.supply.handlePoolChange(this.pool.length, false);
    return frame !== undefined;
  }
}
