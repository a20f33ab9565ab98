import type { FramePlan, VideoInputs } from "../engine-api/video.js";
import type { VideoCodec } from "../types.js";
import { CODEC_STRINGS } from "./codecs.js";
import { buildTrailer, DEFAULT_COLOR_SPACE_INDEX, findColorSpaceIndex } from "./color-space.js";
import { EncoderRate, type RateMode } from "./encoder-rate.js";
import { FrameConverter } from "./frame-converter.js";
import type { FrameSize } from "./resolution.js";

/** An encoder that holds this many frames is not a real-time one. Firefox's H.264 encoder holds 42. */
const MAX_PENDING_COUNT = 8;

/**
 * An encoder that still holds this many frames when the next is captured does not keep up. VP8 and AV1 are encoded in software.
 * H.264 may be encoded in hardware, whose pipeline holds several frames at any load.
 */
const BEHIND_PENDING_COUNTS: Record<VideoCodec, number> = { vp8: 2, h264: 5, av1: 2 };
/** A busy encoder gets another frame after this long, because it may have dropped those that are pending. */
const OUTPUT_TIMEOUT_MS = 400;

const YUV_FORMATS: (VideoPixelFormat | null)[] = ["I420", "NV12"];
const RGB_FORMATS: (VideoPixelFormat | null)[] = ["RGBA", "RGBX", "BGRA", "BGRX"];
/** Stands for the colour space that the encoder chooses, and reports with its output. */
const REPORTED_COLOR_SPACE_INDEX = -1;

/**
 * Chromium's VP8 encoder has four threads from this many pixels on, and two below. They spin while they wait for each
 * other, so a picture that is 2 pixels narrower costs a third less. See journal/picture-size.md.
 */
const FOUR_THREAD_PIXEL_COUNT = 1280 * 720;

/** No interface reveals how that encoder sets its rate, or that it turns RGB into the default colour space. */
function isFirefoxVp8(codec: VideoCodec): boolean {
  const { userAgent = "" } = (globalThis.navigator as Navigator | undefined) ?? {};
  return codec === "vp8" && userAgent.includes("Firefox/");
}

/** An encoder that turns out to answer a configuration with a keyframe changes from "fine" to "coarse". */
function selectRateMode(codec: VideoCodec): RateMode {
  return isFirefoxVp8(codec) ? "timed" : "fine";
}

/** Encodes frames as the engine planned them, and replaces a VideoEncoder that fails. */
export class FrameEncoder {
  /**
   * The further frames that may wait for a slow encoder, as copies that leave the camera its buffers. With 0, the encoder
   * restarts at each keyframe, which makes that smaller and no oversized frame after it, but drops the pending frames.
   */
  queueLength: number = 0;
  private encoder: VideoEncoder | undefined;
  private codec: VideoCodec;
  private size: FrameSize = { width: 0, height: 0 };
  private readonly rate: EncoderRate;
  private submittedAt: number = 0;
  private readonly converter = new FrameConverter();
  /** Is set once a VP8 encoder has refused the camera's own frames. */
  private convertsEveryFrame: boolean = false;
  /** That of all frames since the newest keyframe. */
  private colorSpaceIndex: number = DEFAULT_COLOR_SPACE_INDEX;
  private reportedColorSpace: VideoColorSpaceInit = {};
  /** The frames in the encoder, oldest first. */
  private pending: { plan: FramePlan; timestamp: number; isReconfigured: boolean }[] = [];

  /** `handleOutput` gets the size of each frame, and its plan with what the encoder really did. */
  constructor(
    private readonly enterEngine: () => Pick<VideoInputs, "frameEncoded">,
    private preferredCodec: VideoCodec,
    private readonly handleOutput?: (plan: FramePlan, size: number) => void,
  ) {
    this.codec = preferredCodec;
    this.rate = new EncoderRate(selectRateMode(preferredCodec));
  }

  isBehind(): boolean {
    return this.pending.length >= BEHIND_PENDING_COUNTS[this.codec];
  }

  /** A frame that waited for a busy encoder would only be late. */
  isBusy(): boolean {
    return (
      this.pending.length > BEHIND_PENDING_COUNTS[this.codec] + this.queueLength &&
      performance.now() - this.submittedAt < OUTPUT_TIMEOUT_MS
    );
  }

  /** Whether following `bitsPerFrame` now would make a keyframe. */
  needsRestart(bitsPerFrame: number): boolean {
    return this.rate.needsRestart(bitsPerFrame);
  }

  getCodec(): VideoCodec {
    return this.codec;
  }

  getSize(): FrameSize {
    return this.size;
  }

  encodeFrame(frame: VideoFrame, plan: FramePlan, selectedSize: FrameSize, frameRate: number): void {
    if (this.pending.length >= MAX_PENDING_COUNT + this.queueLength) {
      this.handleFailure(new Error(`no output for ${this.pending.length} frames`));
    }
    const isChromium = frame.rotation !== undefined;
    // Firefox's AV1 encoder takes several frame intervals for one frame.
    this.setCodec(this.preferredCodec === "av1" && !(plan.allowsAv1 && isChromium) ? "vp8" : this.preferredCodec);
    const savesThreads =
      isChromium && this.codec === "vp8" && selectedSize.width * selectedSize.height === FOUR_THREAD_PIXEL_COUNT;
    const size = { width: selectedSize.width - (savesThreads ? 2 : 0), height: selectedSize.height };
    const { width, height } = this.getSize();
    const isResized = size.width !== width || size.height !== height;
    if ((plan.keyframe || isResized) && this.queueLength === 0) this.closeEncoder();
    const ownIndex = this.findUsableColorSpace(frame, plan);
    // Converted frames continue a stream in the default colour space, so only a stream in another one must restart.
    if (this.colorSpaceIndex !== DEFAULT_COLOR_SPACE_INDEX && this.colorSpaceIndex !== ownIndex) this.closeEncoder();
    const keyFrame = !this.encoder || isResized;
    if (keyFrame) this.colorSpaceIndex = ownIndex ?? DEFAULT_COLOR_SPACE_INDEX;
    const encoder = (this.encoder ??= new VideoEncoder({
      output: (chunk: EncodedVideoChunk, metadata?: EncodedVideoChunkMetadata): void => {
        this.reportedColorSpace = metadata?.decoderConfig?.colorSpace ?? this.reportedColorSpace;
        this.sendChunk(chunk);
      },
      error: (error: DOMException): void => this.handleFailure(error),
    }));
    const rateSettings = this.rate.planFrame(plan.bitrate, frameRate, keyFrame);
    if (rateSettings) {
      this.size = size;
      encoder.configure({
        ...size,
        ...rateSettings,
        codec: CODEC_STRINGS[this.codec],
        bitrateMode: "constant",
        latencyMode: "realtime",
        ...(this.codec === "h264" ? { avc: { format: "annexb" } } : { hardwareAcceleration: "prefer-software" }),
      });
    }
    const timing = this.rate.takeTiming();
    const needsConversion = ownIndex !== this.colorSpaceIndex || (this.queueLength > 0 && this.isBehind());
    const stamped = needsConversion ? this.converter.convertFrame(frame, size, timing) : new VideoFrame(frame, timing);
    this.pending.push({
      plan,
      timestamp: timing.timestamp,
      isReconfigured: !keyFrame && !plan.keyframe && rateSettings !== undefined,
    });
    this.submittedAt = performance.now();
    encoder.encode(stamped, { keyFrame: keyFrame || plan.keyframe });
    stamped.close();
  }

  /** Returns the colour space in which `frame` can be encoded as it is, or undefined if it must be converted. */
  private findUsableColorSpace(frame: VideoFrame, plan: FramePlan): number | undefined {
    if (this.convertsEveryFrame || frame.rotation || frame.flip) return undefined;
    if (RGB_FORMATS.includes(frame.format)) {
      if (isFirefoxVp8(this.codec)) return DEFAULT_COLOR_SPACE_INDEX;
      // Chromium, whose frames alone have a rotation, reports correctly into which colour space it turns RGB.
      return plan.keepsColorSpace && frame.rotation === 0 ? REPORTED_COLOR_SPACE_INDEX : undefined;
    }
    const index = YUV_FORMATS.includes(frame.format) ? findColorSpaceIndex(frame.colorSpace) : undefined;
    return index === DEFAULT_COLOR_SPACE_INDEX || plan.keepsColorSpace ? index : undefined;
  }

  private sendChunk(chunk: EncodedVideoChunk): void {
    // An encoder may drop frames.
    let entry = this.pending.shift();
    while (entry && entry.timestamp < chunk.timestamp) entry = this.pending.shift();
    const keyframe = chunk.type === "key";
    if (entry?.isReconfigured && this.rate.mode !== "timed") this.rate.mode = keyframe ? "coarse" : "fine";
    const isReported = this.colorSpaceIndex === REPORTED_COLOR_SPACE_INDEX;
    const index = isReported ? findColorSpaceIndex(this.reportedColorSpace) : this.colorSpaceIndex;
    const trailer = buildTrailer(keyframe && this.codec === "vp8" ? index : undefined);
    const payload = new Uint8Array(chunk.byteLength + trailer.length);
    payload.set(trailer, chunk.byteLength);
    chunk.copyTo(payload);
    if (!entry) return this.closeEncoder();
    const plan = { ...entry.plan, keyframe, codec: this.codec };
    this.handleOutput?.(plan, payload.length);
    this.enterEngine().frameEncoded(plan, payload);
  }

  /** Every browser encodes VP8 in software. */
  private handleFailure(error: Error): void {
    console.warn(`galewright: the ${this.codec} encoder failed; continuing with a new vp8 encoder:`, error);
    if (this.codec === "vp8" && error instanceof DOMException) this.convertsEveryFrame = true;
    this.codec = this.preferredCodec = "vp8";
    this.rate.mode = selectRateMode(this.codec);
    this.closeEncoder();
  }

  private setCodec(codec: VideoCodec): void {
    if (codec === this.codec) return;
    this.codec = codec;
    this.rate.mode = selectRateMode(codec);
    this.closeEncoder();
  }

  closeEncoder(): void {
    if (this.encoder?.state === "configured") this.encoder.close();
    this.encoder = undefined;
    this.pending = [];
  }
}
