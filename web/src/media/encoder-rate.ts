/** The factor by which the bits for each frame must change before the encoder is reconfigured. */
const RATE_TOLERANCE = 1.05;
/** After a larger step, an encoder spends several frames' bits at once to raise the quality. */
const MAX_INCREASE_FACTOR = 1.5;
/** Replaces RATE_TOLERANCE for an encoder that answers each configuration with a keyframe. */
const COARSE_RATE_TOLERANCE = 1.4;
const COARSE_INTERVAL_MS = 2000;
/** Frames that are this many times too large would mostly be skipped, which costs more than a keyframe. */
const URGENT_DECREASE_FACTOR = 3;
/** Firefox's keyframe has most of a second of the configured bitrate, so only this share is configured. */
const TIMED_BITRATE_SHARE = 0.5;
/** The durations in seconds for which it follows the timestamps. */
const MIN_TIMED_DURATION = 0.01;
const MAX_TIMED_DURATION = 0.8;

export interface RateSettings {
  bitrate: number;
  framerate: number;
}

/**
 * How an encoder is made to follow the planned bitrate. "fine" reconfigures it for every change. "coarse" does that
 * rarely, because it costs a keyframe. "timed" is for Firefox's VP8 encoder, which gives each frame the bits for the
 * time since the previous timestamp, so that stretching that time changes its rate without a keyframe.
 */
export type RateMode = "fine" | "coarse" | "timed";

/** Turns the planned bitrates into an encoder's configurations and its frames' timestamps. */
export class EncoderRate {
  private settings: RateSettings = { bitrate: 1, framerate: 1 };
  private configuredAt: number = 0;
  private bitsPerFrame: number = 0;
  private timestamp: number = 0;

  constructor(public mode: RateMode) {}

  /** Whether following `bitsPerFrame` now would make a keyframe. */
  needsRestart(bitsPerFrame: number): boolean {
    return this.mode !== "fine" && this.isOutdated(bitsPerFrame);
  }

  /** Takes the plan of the next frame, and returns the settings if the encoder must be configured for it. */
  planFrame(bitrate: number, frameRate: number, isFirst: boolean): RateSettings | undefined {
    const limit = isFirst || this.mode === "coarse" ? Infinity : MAX_INCREASE_FACTOR * this.bitsPerFrame;
    const bitsPerFrame = (this.bitsPerFrame = Math.min(bitrate / frameRate, limit));
    if (!isFirst && !this.isOutdated(bitsPerFrame)) return undefined;
    const framerate =
      this.mode === "timed" ? Math.max(TIMED_BITRATE_SHARE * frameRate, 2 / MAX_TIMED_DURATION) : frameRate;
    this.configuredAt = performance.now();
    return (this.settings = { bitrate: Math.round(bitsPerFrame * framerate), framerate });
  }

  /**
   * Returns the timing of the planned frame, in microseconds. It leaves out skipped frames, whose bits an encoder
   * would otherwise give to the next one, which would then cause more to be skipped.
   */
  takeTiming(): { timestamp: number; duration: number } {
    const { bitrate, framerate } = this.settings;
    const duration = Math.round(1e6 * (this.mode === "timed" ? this.bitsPerFrame / bitrate : 1 / framerate));
    return { timestamp: (this.timestamp += duration), duration };
  }

  private isOutdated(bitsPerFrame: number): boolean {
    const duration = bitsPerFrame / this.settings.bitrate;
    if (this.mode === "timed") return duration < MIN_TIMED_DURATION || duration > MAX_TIMED_DURATION;
    const ratio = duration * this.settings.framerate;
    const change = Math.max(ratio, 1 / ratio);
    if (this.mode === "fine") return change > RATE_TOLERANCE;
    const isUrgent = ratio < 1 / URGENT_DECREASE_FACTOR;
    return change > COARSE_RATE_TOLERANCE && (isUrgent || performance.now() - this.configuredAt > COARSE_INTERVAL_MS);
  }
}
