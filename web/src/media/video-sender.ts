import type { FramePlan, VideoInputs } from "../engine-api/video.js";
import type { EngineConfig } from "../engine-module.js";
import { consumeStream, ignoreClosure } from "../streams.js";
import { CaptureClock } from "./capture-clock.js";
import { EncoderLoad } from "./encoder-load.js";
import { EncoderOvershoot } from "./encoder-overshoot.js";
import { FrameHasher } from "./fingerprint.js";
import { RecordingEncoder } from "./recording-encoder.js";
import { ResolutionSelector, type FrameSize } from "./resolution.js";
import { ThumbnailEncoder } from "./thumbnail-encoder.js";
import { FrameEncoder } from "./video-encoder.js";

const DEFAULT_FRAME_RATE = 15;
/** Ten times the error of a poor oscillator. */
const MAX_CAMERA_DRIFT_RATIO = 0.001;
/** The weight of each interval between frames in their average. */
const INTERVAL_GAIN = 0.1;
/** A sampled camera is read this many times for each frame that it delivers. */
const OVERSAMPLING_FACTOR = 2;
/** A picture that has not changed is passed on again after this many frame intervals. */
const REPEAT_INTERVAL_COUNT = 1.75;
/** A source whose frames are this old has a long queue or a slow clock, which the SDK cannot tell apart. */
const SUSPECT_FRAME_AGE_MS = 5000;

/** Passes the camera's frames to the engine, and encodes those that it plans. It runs in the worker. */
export class VideoSender {
  private readonly hasher = new FrameHasher();
  private readonly load = new EncoderLoad();
  private readonly overshoot = new EncoderOvershoot();
  private readonly resolution: ResolutionSelector;
  private readonly encoder: FrameEncoder;
  private readonly thumbnailEncoder: ThumbnailEncoder;
  private readonly recordingEncoder: RecordingEncoder;
  private readonly nominalIntervalMs: number;
  private frameIntervalMs: number;
  private capturedAt: number = 0;
  private fingerprint: number = 0;
  private readCount: number = 0;
  private stopSource: (() => void) | undefined;
  private isStillContent: boolean;
  private isTrackMuted: boolean = false;
  private isClosed: boolean = false;

  constructor(
    private readonly enterEngine: () => VideoInputs,
    options: EngineConfig["video"],
    private readonly sampleCamera: () => Promise<VideoFrame | null>,
    private readonly trackId: number,
  ) {
    this.resolution = new ResolutionSelector(options.preferSharpness, this.load, this.overshoot);
    this.encoder = new FrameEncoder(
      enterEngine,
      options.codec,
      ({ keyframe, bitrate }: FramePlan, size: number): void => {
        if (!keyframe)
          this.overshoot.handleDeltaFrame(performance.now(), (bitrate * this.frameIntervalMs) / 8000, size);
      },
    );
    this.thumbnailEncoder = new ThumbnailEncoder(enterEngine);
    this.recordingEncoder = new RecordingEncoder(enterEngine, options.preferSharpness, this.load);
    this.isStillContent = options.stillContent;
    this.frameIntervalMs = this.nominalIntervalMs = 1000 / (options.frameRate || DEFAULT_FRAME_RATE);
  }

  getSize(): FrameSize {
    return this.encoder.getSize();
  }

  setStillContent(isStill: boolean): void {
    this.isStillContent = isStill;
    this.enterEngine().setStillContent(isStill, this.trackId);
  }

  setTrackMuted(isMuted: boolean): void {
    this.isTrackMuted = isMuted;
  }

  stopCapture(): void {
    this.stopSource?.();
  }

  /** Frames that are being hashed or sampled must not reach a later track with the same ID. */
  close(): void {
    this.isClosed = true;
    this.stopCapture();
    this.encoder.closeEncoder();
    this.thumbnailEncoder.close();
    this.recordingEncoder.close();
  }

  /** Returns how many frames have been read from track processors. */
  getReadCount(): number {
    return this.readCount;
  }

  /**
   * Captures from a track processor, whose frames carry the camera's timestamps. Chromium drops a device's frames while
   * two are open, so with `isCamera` none is kept unless the content is still.
   */
  startReading(frames: ReadableStream<VideoFrame>, isCamera: boolean): void {
    const reader = frames.getReader();
    const clock = new CaptureClock(MAX_CAMERA_DRIFT_RATIO);
    // A shared screen or a canvas delivers nothing while it is still, but a late or recovering expert needs a picture.
    let newest: VideoFrame | undefined;
    let timer: ReturnType<typeof setTimeout> | undefined;
    const scheduleRepeat = (): void => {
      timer = setTimeout((): void => {
        if (newest && this.isStillContent && !this.isTrackMuted) {
          this.sendFrame(newest, performance.now(), this.fingerprint);
        }
        scheduleRepeat();
      }, REPEAT_INTERVAL_COUNT * this.nominalIntervalMs);
    };
    let oldFrameCount = 0;
    const releaseNewest = (): void => {
      clearTimeout(timer);
      newest?.close();
    };
    this.stopSource = (): void => void reader.cancel().catch(ignoreClosure);
    void consumeStream(reader, async (frame: VideoFrame): Promise<void> => {
      releaseNewest();
      this.readCount++;
      const capturedAt = clock.convertTimestamp(frame.timestamp / 1000, performance.now());
      // One old frame also follows a frozen tab.
      oldFrameCount = performance.now() - capturedAt > SUSPECT_FRAME_AGE_MS ? oldFrameCount + 1 : 0;
      if (oldFrameCount === DEFAULT_FRAME_RATE) {
        console.warn(
          `galewright: the video track's timestamps are over ${SUSPECT_FRAME_AGE_MS} ms behind; expected microseconds of real time`,
        );
      }
      this.sendFrame((newest = frame), capturedAt, await this.hasher.computeFingerprint(frame));
      if (isCamera && !this.isStillContent) releaseNewest();
      else scheduleRepeat();
    }).finally(releaseNewest);
  }

  /** Captures from the page's video element, by the worker's timer, which a hidden tab does not throttle. */
  startSampling(): void {
    let isSampling = false;
    const timer = setInterval((): void => {
      if (isSampling) return;
      isSampling = true;
      void this.sendSample().finally((): void => void (isSampling = false));
    }, this.nominalIntervalMs / OVERSAMPLING_FACTOR);
    this.stopSource = (): void => clearInterval(timer);
  }

  private async sendSample(): Promise<void> {
    const sampledAt = performance.now();
    const frame = await this.sampleCamera();
    if (!frame) return;
    const fingerprint = await this.hasher.computeFingerprint(frame);
    // A video element does not say whether its picture is new. A repeated one is passed on at a lower rate.
    const repeatIntervalMs = (fingerprint === 0 ? 0.75 : REPEAT_INTERVAL_COUNT) * this.nominalIntervalMs;
    if (fingerprint !== this.fingerprint || sampledAt - this.capturedAt >= repeatIntervalMs) {
      this.sendFrame(frame, sampledAt, fingerprint);
    }
    frame.close();
  }

  private sendFrame(frame: VideoFrame, capturedAt: number, fingerprint: number): void {
    if (this.isClosed) return;
    const intervalMs = Math.min(Math.max(capturedAt - this.capturedAt, 1), 2 * this.frameIntervalMs);
    this.frameIntervalMs += INTERVAL_GAIN * (intervalMs - this.frameIntervalMs);
    this.capturedAt = capturedAt;
    this.fingerprint = fingerprint;
    const plan = this.enterEngine().frameCaptured(performance.now() - capturedAt, fingerprint, this.trackId);
    const thumbnailPlan = this.enterEngine().planThumbnail(this.trackId);
    if (thumbnailPlan) this.thumbnailEncoder.encodeFrame(frame, thumbnailPlan);
    const { width, height } = this.getSize();
    if (plan) this.load.framePlanned(performance.now(), this.encoder.isBehind(), width * height);
    else this.overshoot.handleSkippedFrame();
    const frameRate = Math.max(Math.round(1000 / this.frameIntervalMs), 1);
    if (plan && !this.encoder.isBusy()) {
      const camera = { width: frame.displayWidth, height: frame.displayHeight };
      const isRestart = !plan.keyframe && this.encoder.needsRestart(plan.bitrate / frameRate);
      const size = this.resolution.selectSize(performance.now(), camera, plan.bitrate, plan.keyframe, isRestart);
      // A processor that has once fallen behind gets a larger picture from VP8.
      plan.allowsAv1 &&= this.load.maxPixelCount === Infinity;
      this.encoder.encodeFrame(frame, plan, size, frameRate);
    }
    const recordingPlan = this.enterEngine().planRecordingFrame(this.trackId);
    if (recordingPlan) this.recordingEncoder.encodeFrame(frame, recordingPlan, this.encoder.getCodec(), frameRate);
  }
}
