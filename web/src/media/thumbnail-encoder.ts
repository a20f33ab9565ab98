import type { FramePlan, VideoInputs } from "../engine-api/video.js";
import { scaleSize } from "./resolution.js";
import { FrameEncoder } from "./video-encoder.js";

const MAX_PIXEL_COUNT = 160 * 90;
const MIN_PIXEL_COUNT = 80 * 45;
/** A plan of at most this bitrate is for a link that delivers no frames. A higher one is for a group call's viewers. */
const MAX_URGENT_BITRATE = 20_000;
/** Makes an encoder use its coarsest quantizer from the first frame on. */
const COARSEST_BITRATE = 2000;
/** A keyframe of this size fits one packet. At that quantizer, Firefox's are three times as large as Chromium's. */
const MAX_URGENT_KEYFRAME_SIZE = 1000;
/** The planned bitrate is divided among this many frames a second, although fewer are encoded. */
const NOMINAL_FRAME_RATE = 15;

/** Encodes the thumbnails, always as VP8. Urgent ones have the largest size whose keyframes fit one packet. */
export class ThumbnailEncoder {
  private readonly encoder: FrameEncoder;
  /** That of the newest keyframe. */
  private pixelCount: number = MAX_PIXEL_COUNT;
  private urgentPixelCount: number = MAX_PIXEL_COUNT;

  constructor(enterEngine: () => Pick<VideoInputs, "frameEncoded">) {
    this.encoder = new FrameEncoder(enterEngine, "vp8", ({ keyframe, bitrate }: FramePlan, size: number): void => {
      if (!keyframe || bitrate !== COARSEST_BITRATE) return;
      const fittingCount = (this.pixelCount * MAX_URGENT_KEYFRAME_SIZE) / size;
      this.urgentPixelCount = Math.min(Math.max(fittingCount, MIN_PIXEL_COUNT), MAX_PIXEL_COUNT);
    });
  }

  close(): void {
    this.encoder.closeEncoder();
  }

  encodeFrame(frame: VideoFrame, plan: FramePlan): void {
    if (this.encoder.isBusy()) return;
    const isUrgent = plan.bitrate <= MAX_URGENT_BITRATE;
    if (plan.keyframe) this.pixelCount = isUrgent ? this.urgentPixelCount : MAX_PIXEL_COUNT;
    const camera = { width: frame.displayWidth, height: frame.displayHeight };
    const scale = Math.min(Math.sqrt(this.pixelCount / (camera.width * camera.height)), 1);
    const bitrate = isUrgent ? COARSEST_BITRATE : plan.bitrate;
    this.encoder.encodeFrame(frame, { ...plan, bitrate }, scaleSize(camera, scale), NOMINAL_FRAME_RATE);
  }
}
