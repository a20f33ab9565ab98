// The video part of the WebAssembly module's interface.

import type { VideoCodec } from "../types.js";

export interface FrameHeader {
  epoch: number;
  number: number;
  /** In microseconds on the clock of the sender's engine. */
  capturedAt: number;
  keyframe: boolean;
  codec: VideoCodec;
}

export interface FramePlan extends FrameHeader {
  bitrate: number;
  /** The expert has called `announceColorSpace`. */
  keepsColorSpace: boolean;
}

export interface VideoInputs {
  /** Returns null if the frame must be skipped. */
  frameCaptured(ageMs: number, fingerprint: number): FramePlan | null;
  frameEncoded(header: FrameHeader, payload: Uint8Array): void;
  frameDecoded(pathId: number, header: FrameHeader): void;
  decodeFailed(): void;
  /** States that this peer's decoder applies the colour space that a frame names. */
  announceColorSpace(): void;
  setPlayerStalled(isStalled: boolean): void;
  setStillContent(isStill: boolean): void;
  /** Returns `Statistics.estimate`, at less cost than `getStatistics`. */
  getEstimate(): number;
}

/** The engine calls these as `EngineHost.video`. */
export interface VideoCommands {
  decodeFrame(pathId: number, header: FrameHeader, payload: Uint8Array, remainingFreshnessMs: number): void;
  resetDecoder(): void;
}

export interface VideoPageApi {
  sampleCamera(): VideoFrame | null;
  drawPicture(picture: VideoFrame): void;
  pictureChanged(): void;
}
