import type { FramePlan, VideoInputs } from "../engine-api/video.js";
import type { VideoCodec } from "../types.js";
import type { EncoderLoad } from "./encoder-load.js";
import { ResolutionSelector } from "./resolution.js";
import { FrameEncoder } from "./video-encoder.js";

/** A late frame still belongs in the recording. This is a second of the default camera, or 21 MB at 1280x720. */
export const QUEUE_LENGTH = 15;

/** Encodes a track a second time for the call's recording, at a bitrate that does not depend on the link. */
export class RecordingEncoder {
  private encoder: FrameEncoder | undefined;
  private codec: VideoCodec | undefined;
  private readonly resolution: ResolutionSelector;
  /** A keyframe was planned for a frame that was dropped, so the next frame must be one. */
  private needsKeyframe: boolean = false;

  /** `load` is that of the live encoder, whose limit on the size also applies here. */
  constructor(
    private readonly enterEngine: () => Pick<VideoInputs, "recordingFrameEncoded">,
    preferSharpness: boolean,
    load: Pick<EncoderLoad, "maxPixelCount">,
  ) {
    this.resolution = new ResolutionSelector(preferSharpness, load);
  }

  close(): void {
    this.encoder?.closeEncoder();
    this.encoder = undefined;
  }

  /** `codec` is that of the live encoding, because one file of a recording has one codec. */
  encodeFrame(frame: VideoFrame, plan: FramePlan, codec: VideoCodec, frameRate: number): void {
    if (codec !== this.codec) this.close();
    this.codec = codec;
    const encoder = (this.encoder ??= this.createEncoder(codec));
    const keyframe = plan.keyframe || this.needsKeyframe;
    const isDropped = encoder.isBusy();
    this.needsKeyframe = keyframe && isDropped;
    if (isDropped) return;
    const camera = { width: frame.displayWidth, height: frame.displayHeight };
    const size = this.resolution.selectSize(performance.now(), camera, plan.bitrate, keyframe);
    // A player of the recording reads no colour space trailer.
    encoder.encodeFrame(frame, { ...plan, keyframe, keepsColorSpace: false, allowsAv1: true }, size, frameRate);
  }

  private createEncoder(codec: VideoCodec): FrameEncoder {
    const getOutput = (): Pick<VideoInputs, "frameEncoded"> => ({
      frameEncoded: this.enterEngine().recordingFrameEncoded,
    });
    return Object.assign(new FrameEncoder(getOutput, codec), { queueLength: QUEUE_LENGTH });
  }
}
