import type { FrameHeader } from "../engine-api/video.js";
import { CODEC_STRINGS } from "./codecs.js";
import { getColorSpace, parseTrailer } from "./color-space.js";

/** A decoder that holds a frame this long cannot keep up. Skipping to a keyframe then keeps the picture recent. */
const DECODE_TIMEOUT_MS = 1000;
/** A new decoder gets longer, because a browser may start a process for it. */
const FIRST_DECODE_TIMEOUT_MS = 5000;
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

interface PendingFrame {
  handlePicture: (picture: VideoFrame) => void;
  submittedAt: number;
  /** The duration of the video that was ahead of it in the decoder. */
  queuedMs: number;
}

/** Decodes the frames of one encoding, and replaces a VideoDecoder that fails or falls behind. */
export class FrameDecoder {
  private decoder: VideoDecoder | undefined;
  private configuration: VideoDecoderConfig | undefined;
  /** The frames in the decoder, by capture time. */
  private readonly pending = new Map<number, PendingFrame>();
  private firstOutputAt: number | undefined;

  /** `handleLoss` follows each frame that cannot be decoded. With `hasFailed`, the decoder has just been closed. */
  constructor(private readonly handleLoss: (hasFailed: boolean) => void) {}

  /** `handlePicture` must close the picture. It is not called for a frame that the decoder drops. */
  decodeFrame(header: FrameHeader, payload: Uint8Array, handlePicture: (picture: VideoFrame) => void): void {
    try {
      if (header.keyframe) this.configureDecoder(header, payload);
      if (!this.decoder) return this.handleLoss(false);
      if (this.isBehind()) {
        console.warn("galewright: decoding is too slow, so the video skips to a keyframe");
        return this.requestKeyframe();
      }
      const [oldestCapturedAt = header.capturedAt] = this.pending.keys();
      const queuedMs = (header.capturedAt - oldestCapturedAt) / 1000;
      this.pending.set(header.capturedAt, { handlePicture, submittedAt: performance.now(), queuedMs });
      const type = header.keyframe ? "key" : "delta";
      this.decoder.decode(new EncodedVideoChunk({ type, timestamp: header.capturedAt, data: payload }));
    } catch (error: unknown) {
      this.handleFailure(error);
    }
  }

  closeDecoder(): void {
    if (this.decoder?.state === "configured") this.decoder.close();
    this.decoder = this.configuration = this.firstOutputAt = undefined;
    this.pending.clear();
  }

  /** A decoder that is faster than real time is only working through a burst, such as a camera's frames since its keyframe. */
  private isBehind(): boolean {
    const [oldest] = this.pending.values();
    const timeoutMs = this.firstOutputAt === undefined ? FIRST_DECODE_TIMEOUT_MS : DECODE_TIMEOUT_MS;
    if (!oldest) return false;
    return (
      performance.now() - Math.max(oldest.submittedAt, this.firstOutputAt ?? 0) > Math.max(timeoutMs, oldest.queuedMs)
    );
  }

  private configureDecoder(header: FrameHeader, keyframe: Uint8Array): void {
    const codec = header.codec === "h264" ? findH264CodecString(keyframe) : CODEC_STRINGS[header.codec];
    // An H.264 or AV1 stream names its colour space to the decoder itself.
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
    if (frame) frame.handlePicture(picture);
    else picture.close();
  }

  private handleFailure(error: unknown): void {
    console.warn(`galewright: the decoder for ${this.configuration?.codec ?? "video"} failed:`, error);
    this.requestKeyframe();
  }

  private requestKeyframe(): void {
    this.closeDecoder();
    this.handleLoss(true);
  }
}
