import type { EncoderLoad } from "./encoder-load.js";
import type { EncoderOvershoot } from "./encoder-overshoot.js";

/** Fractions of the camera's width and height. */
const SCALES: number[] = [1, 3 / 4, 1 / 2, 3 / 8, 1 / 4, 3 / 16, 1 / 8, 3 / 32, 1 / 16];
/** A thumbnail, in which motion and the camera's direction can still be seen. */
const MIN_PIXEL_COUNT = 160 * 90;
/** A slow processor and a preference for sharpness never lower the size below this. */
const MIN_DETAILED_PIXEL_COUNT = 320 * 180;
/** Bits per second that each pixel needs: 550 kbit/s for 1280×720. */
const BITRATE_PER_PIXEL = 0.6;
const SMALL_PICTURE_BITRATE = 250_000;
/**
 * Below that bitrate, the pixel count is also proportional to this power of it. The best picture is the largest whose
 * frames keep their planned size. The safe exponent allows for fast motion and Firefox. See journal/picture-size.md.
 */
const SIZE_EXPONENTS = { safe: 0.5, best: -0.2 } as const;
/** A preference for sharpness keeps this many times as many pixels at one bitrate. */
const SHARPNESS_FACTOR = 4;
/** A larger size needs this much more than its bitrate. */
const INCREASE_MARGIN = 1.2;
/** While a call's first estimate rises, the size anticipates this much more, which saves the keyframes between. */
const RAMP_UP_FACTOR = 1.6;
/** A keyframe after an outage is planned small. It keeps the size unless its bitrate is this many times short. */
const KEYFRAME_TOLERANCE = 3;
/** A change of size costs a keyframe, so the bitrate must call for it this long. */
const INCREASE_DELAY_MS = 300;
const DECREASE_DELAY_MS = 3000;
/** An encoder cannot follow a bitrate that is this many times short. A deeper shortage lowers the size sooner. */
const SEVERE_SHORTAGE_RATIO = 2.5;
/** Replaces INCREASE_DELAY_MS after a sustained shortage. */
const REPEATED_INCREASE_DELAY_MS = 3000;
/** The most that one frame adds to those delays, so that an outage does not count. */
const MAX_FRAME_INTERVAL_MS = 300;

/** After a gap this long the scene has moved on, so the next frame costs as much as a keyframe. */
const SCENE_CHANGE_GAP_MS = 500;

export interface FrameSize {
  width: number;
  height: number;
}

/** The result has even dimensions, which H.264 needs. */
export function scaleSize({ width, height }: FrameSize, scale: number): FrameSize {
  const scaleLength = (length: number): number => 2 * Math.max(Math.floor((length * scale) / 2), 1);
  return { width: scaleLength(width), height: scaleLength(height) };
}

/** Chooses the encoded size from the bitrates that the engine plans. */
export class ResolutionSelector {
  private scale: number | undefined;
  private increaseDelayMs: number = INCREASE_DELAY_MS;
  private firstBitrate: number | undefined;
  private hasDecreased: boolean = false;
  private surplusMs: number = 0;
  private shortageMs: number = 0;
  private selectedAt: number = 0;

  constructor(
    private readonly preferSharpness: boolean,
    private readonly load: Pick<EncoderLoad, "maxPixelCount">,
    private readonly overshoot?: Pick<EncoderOvershoot, "followsPlans">,
  ) {}

  /** `isRestart` means that the change of `bitrate` costs a keyframe anyway, so a smaller size need not wait. */
  selectSize(
    now: number,
    camera: FrameSize,
    bitrate: number,
    isKeyframe: boolean,
    isRestart: boolean = false,
  ): FrameSize {
    this.firstBitrate ??= bitrate;
    // The estimate of a narrow link swings widely, and a keyframe takes long there.
    const isNarrow = bitrate <= INCREASE_MARGIN * SMALL_PICTURE_BITRATE;
    const isRampingUp = !isNarrow && !this.hasDecreased && bitrate > INCREASE_MARGIN * this.firstBitrate;
    const fitting = this.findScale(camera, bitrate);
    const larger = this.findScale(camera, bitrate * (isRampingUp ? RAMP_UP_FACTOR : 1 / INCREASE_MARGIN));
    let scale = Math.min(this.scale ?? fitting, this.findScale(camera, Infinity));
    // Throughout an outage the engine plans only keyframes.
    const elapsedMs = isKeyframe ? 0 : Math.min(now - this.selectedAt, MAX_FRAME_INTERVAL_MS);
    const isCostly = isKeyframe || now - this.selectedAt >= SCENE_CHANGE_GAP_MS;
    this.selectedAt = now;
    this.surplusMs = larger > scale ? this.surplusMs + elapsedMs : 0;
    const severity = Math.max((scale / fitting) ** 2 / SEVERE_SHORTAGE_RATIO ** 2, 1);
    this.shortageMs = fitting < scale ? this.shortageMs + severity * elapsedMs : 0;
    const isThumbnail = camera.width * camera.height * scale ** 2 < MIN_DETAILED_PIXEL_COUNT;
    const increaseDelayMs = isNarrow
      ? REPEATED_INCREASE_DELAY_MS
      : isThumbnail
        ? INCREASE_DELAY_MS
        : this.increaseDelayMs;
    if (larger > scale && ((isKeyframe && !isNarrow) || this.surplusMs >= increaseDelayMs)) {
      scale = larger;
      if (scale === 1) this.increaseDelayMs = INCREASE_DELAY_MS;
    } else if (this.shortageMs >= DECREASE_DELAY_MS) {
      scale = fitting;
      this.increaseDelayMs = REPEATED_INCREASE_DELAY_MS;
    } else if (isRestart ? fitting < scale : isCostly && this.findScale(camera, bitrate * KEYFRAME_TOLERANCE) < scale) {
      scale = fitting;
    }
    if (scale !== this.scale) this.surplusMs = this.shortageMs = 0;
    this.hasDecreased ||= scale < (this.scale ?? 0);
    this.scale = scale;
    return scaleSize(camera, scale);
  }

  private findScale({ width, height }: FrameSize, bitrate: number): number {
    const exponent = this.overshoot?.followsPlans ? SIZE_EXPONENTS.best : SIZE_EXPONENTS.safe;
    const share = Math.min(bitrate / SMALL_PICTURE_BITRATE, 1) ** exponent;
    const affordableCount = this.preferSharpness
      ? Math.max((SHARPNESS_FACTOR * bitrate) / BITRATE_PER_PIXEL, MIN_DETAILED_PIXEL_COUNT)
      : Math.max((share * bitrate) / BITRATE_PER_PIXEL, MIN_PIXEL_COUNT);
    const maxPixelCount = Math.min(affordableCount, Math.max(this.load.maxPixelCount, MIN_DETAILED_PIXEL_COUNT));
    return SCALES.find((scale: number): boolean => width * height * scale ** 2 <= maxPixelCount) ?? Math.min(...SCALES);
  }
}
