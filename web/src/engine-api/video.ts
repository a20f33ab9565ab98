// The video part of the WebAssembly module's interface.

import type { VideoCodec, VideoOptions } from "../types.js";

/** The ID of the field peer's first camera. */
export const CAMERA_TRACK = 0;

export interface FrameHeader {
  track: number;
  epoch: number;
  number: number;
  /** In microseconds on the clock of the sender's engine. */
  capturedAt: number;
  keyframe: boolean;
  codec: VideoCodec;
  /** The frame belongs to the thumbnail encoding, which has its own encoder and decoder. */
  thumbnail: boolean;
  /** The frame is decoded only as a reference, because the other encoding has a better picture. */
  hidden: boolean;
}

export interface FramePlan extends FrameHeader {
  bitrate: number;
  /** The expert has called `announceColorSpace`. */
  keepsColorSpace: boolean;
  /** The expert has called `announceAv1`. */
  allowsAv1: boolean;
}

export interface VideoInputs {
  /** Returns null if the frame must be skipped. */
  frameCaptured(ageMs: number, fingerprint: number, trackId: number): FramePlan | null;
  /** Follows each `frameCaptured`. Returns a plan if the same frame must be encoded as a thumbnail. */
  planThumbnail(trackId: number): FramePlan | null;
  frameEncoded(header: FrameHeader, payload: Uint8Array): void;
  /** Follows each `frameCaptured`. Returns a plan if the same frame must be encoded for the call's recording. */
  planRecordingFrame(trackId: number): FramePlan | null;
  recordingFrameEncoded: (header: FrameHeader, payload: Uint8Array) => void;
  frameDecoded(pathId: number, header: FrameHeader): void;
  decodeFailed(isThumbnail: boolean, trackId: number): void;
  /** States that this peer's decoder applies the colour space that a frame names. */
  announceColorSpace(): void;
  /** States that this peer decodes AV1. */
  announceAv1(): void;
  setPlayerStalled(isStalled: boolean, trackId: number): void;
  setStillContent(isStill: boolean, trackId: number): void;
  setInBackground(isInBackground: boolean): void;
  /** Returns `Statistics.estimate`, at less cost than `getStatistics`. */
  getEstimate(): number;
  /** Returns the ID of the track. */
  publishTrack(label: string, isScreen: boolean, options: Required<VideoOptions>): number | Error;
  unpublishTrack(trackId: number): void;
  subscribeTrack(trackId: number): void;
  unsubscribeTrack(trackId: number): void;
  setMainTrack(trackId: number): void;
}

/** The engine calls these as `EngineHost.video`. */
export interface VideoCommands {
  decodeFrame(pathId: number, header: FrameHeader, payload: Uint8Array, remainingFreshnessMs: number): void;
  resetDecoder(): void;
}

export interface VideoPageApi {
  sampleCamera(trackId: number): VideoFrame | null;
  drawPicture(picture: VideoFrame, trackId: number): void;
  pictureChanged(trackId: number): void;
}
