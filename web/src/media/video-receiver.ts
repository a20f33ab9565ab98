import type { FrameHeader, VideoInputs } from "../engine-api/video.js";
import { getColorSpace, parseTrailer } from "./color-space.js";
import { FrameScheduler } from "./frame-scheduler.js";
import type { FrameSize } from "./resolution.js";

/** A decoder that holds a frame this long cannot keep up. Skipping to a keyframe then keeps the picture recent. */
const DECODE_TIMEOUT_MS = 1000;
/** A new decoder gets longer, because a browser may start a process for it. */
const FIRST_DECODE_TIMEOUT_MS = 5000;
/** A frame that waits for its sound enters the decoder at least this long before it is too old to prove health. */
const FRESHNESS_MARGIN_MS = 150;
const SEQUENCE_PARAMETER_SET_TYPE = 7;

/** Returns the WebCodecs name of the profile and level in the sequence parameter set of an Annex B access unit. */
export function findH264CodecString(payload: Uint8Array): string | undefined {
  for (let index = payload.indexOf(1, 2); index >= 0; index = payload.indexOf(1, index + 1)) {
    const isStartCode = payload[index - 1] === 0 && payload[index - 2] === 0;
    if (isStartCode && ((payload[index + 1] ?? 0) & 0x1f) === SEQUENCE_PARAMETER_SET_TYPE) {
      const formatByte = (value: number): string => value.toString(16).padStart(2, "0");
      return `avc1.${Array.from(payload.subarray(index + 2, index + 5), formatByte).join("")}`;
    }
  }
  return undefined;
}

/** Decodes the frames that the engine releases, and reports each picture back to it. It runs in the worker. */
export class VideoReceiver {
  private decoder: VideoDecoder | undefined;
  private configuration: VideoDecoderConfig | undefined;
  /** The frames in the decoder, by capture time. */
  private readonly pending = new Map<number, { pathId: number; header: FrameHeader; submittedAt: number }>();
  private firstOutputAt: number | undefined;
  private size: FrameSize = { width: 0, height: 0 };
  private readonly scheduler = new FrameScheduler();

  /** `displayPicture` must close the picture. `synchronizeFrame` returns the milliseconds that a frame should wait. */
  constructor(
    private readonly enterEngine: () => Pick<VideoInputs, "frameDecoded" | "decodeFailed">,
    private readonly displayPicture: (picture: VideoFrame, onWritten: () => void) => void,
    private readonly synchronizeFrame: (capturedAt: number) => number,
  ) {}

  getSize(): FrameSize {
    return this.size;
  }

  /** The engine calls this, so it must not call the engine before it returns. */
  decodeFrame(pathId: number, header: FrameHeader, payload: Uint8Array, remainingFreshnessMs: number): void {
    const delayMs = Math.min(this.synchronizeFrame(header.capturedAt), remainingFreshnessMs - FRESHNESS_MARGIN_MS);
    this.scheduler.scheduleFrame((): void => this.submitFrame(pathId, header, payload), delayMs);
  }

  resetDecoder(): void {
    this.scheduler.discardFrames();
    this.closeDecoder();
  }

  private submitFrame(pathId: number, header: FrameHeader, payload: Uint8Array): void {
    try {
      if (header.keyframe) this.configureDecoder(header, payload);
      if (!this.decoder) return queueMicrotask((): void => this.enterEngine().decodeFailed());
      if (this.isBehind()) {
        console.warn("galewright: decoding is too slow, so the video skips to a keyframe");
        return this.requestKeyframe();
      }
      this.pending.set(header.capturedAt, { pathId, header, submittedAt: performance.now() });
      const type = header.keyframe ? "key" : "delta";
      this.decoder.decode(new EncodedVideoChunk({ type, timestamp: header.capturedAt, data: payload }));
    } catch (error: unknown) {
      this.handleFailure(error);
    }
  }

  private closeDecoder(): void {
    if (this.decoder?.state === "configured") this.decoder.close();
    this.decoder = this.configuration = this.firstOutputAt = undefined;
    this.pending.clear();
  }

  private isBehind(): boolean {
    const [oldest] = this.pending.values();
    const timeoutMs = this.firstOutputAt === undefined ? FIRST_DECODE_TIMEOUT_MS : DECODE_TIMEOUT_MS;
    return !!oldest && performance.now() - Math.max(oldest.submittedAt, this.firstOutputAt ?? 0) > timeoutMs;
  }

  private configureDecoder(header: FrameHeader, keyframe: Uint8Array): void {
    const codec = header.codec === "vp8" ? "vp8" : findH264CodecString(keyframe);
    // An H.264 stream names its colour space to the decoder itself.
    const colorSpace = codec === "vp8" ? getColorSpace(parseTrailer(keyframe)) : undefined;
    if (!codec || (codec === this.configuration?.codec && colorSpace === this.configuration.colorSpace)) return;
    this.closeDecoder();
    this.configuration = { codec, colorSpace, optimizeForLatency: true };
    this.decoder = new VideoDecoder({
      output: (picture: VideoFrame): void => this.reportPicture(picture),
      error: (error: DOMException): void => this.handleFailure(error),
    });
    this.decoder.configure(this.configuration);
  }

  private reportPicture(picture: VideoFrame): void {
    this.firstOutputAt ??= performance.now();
    const frame = this.pending.get(picture.timestamp);
    // A decoder may drop the frames before this one.
    for (const capturedAt of frame ? this.pending.keys() : []) {
      this.pending.delete(capturedAt);
      if (capturedAt === picture.timestamp) break;
    }
    this.size = { width: picture.displayWidth, height: picture.displayHeight };
    this.displayPicture(picture, (): void => {
      if (frame) this.enterEngine().frameDecoded(frame.pathId, frame.header);
    });
  }

  private handleFailure(error: unknown): void {
    console.warn(`galewright: the decoder for ${this.configuration?.codec ?? "video"} failed:`, error);
    this.requestKeyframe();
  }

  private requestKeyframe(): void {
    this.resetDecoder();
    queueMicrotask((): void => this.enterEngine().decodeFailed());
  }
}
