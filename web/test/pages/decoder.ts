// Runs the SDK's encoder and receiver one frame at a time, so that no result depends on the processor's speed.

import type { FrameHeader, FramePlan } from "../../src/engine-api/video.js";
import type { VideoCodec } from "../../src/index.js";
import { FrameEncoder } from "../../src/media/video-encoder.js";
import { VideoReceiver } from "../../src/media/video-receiver.js";

export interface FrameFormat {
  codec: VideoCodec;
  width: number;
  height: number;
  colorSpace: VideoColorSpaceInit;
}

export interface EncodedFrame {
  header: FrameHeader;
  payload: number[];
}

declare global {
  var encodeFrames: (formats: FrameFormat[]) => Promise<EncodedFrame[]>;
  /** The size of each picture that `decodeFrames` has got so far, or "failure". */
  var decodedSizes: string[];
  var decodeFrames: (frames: EncodedFrame[]) => void;
}

const FRAME_RATE = 15;
const BITRATE = 400_000;

globalThis.encodeFrames = async (formats: FrameFormat[]): Promise<EncodedFrame[]> => {
  const frames: EncodedFrame[] = [];
  let output = Promise.withResolvers<EncodedFrame>();
  const engine = {
    frameEncoded: (header: FrameHeader, payload: Uint8Array): void => output.resolve({ header, payload: [...payload] }),
  };
  const createEncoder = (codec: VideoCodec): FrameEncoder => new FrameEncoder((): typeof engine => engine, codec);
  const encoders = { vp8: createEncoder("vp8"), h264: createEncoder("h264"), av1: createEncoder("av1") };
  for (const [number, { codec, width, height, colorSpace }] of formats.entries()) {
    const timestamp = Math.round((1e6 * number) / FRAME_RATE);
    const pixels = new Uint8Array(1.5 * width * height).fill(100 + number);
    const frame = new VideoFrame(pixels, {
      format: "I420",
      codedWidth: width,
      codedHeight: height,
      timestamp,
      colorSpace,
    });
    const keyframe = codec !== formats[number - 1]?.codec;
    const plan: FramePlan = {
      epoch: 1,
      number,
      capturedAt: timestamp,
      keyframe,
      codec,
      bitrate: BITRATE,
      keepsColorSpace: true,
      thumbnail: false,
      hidden: false,
      track: 0,
      allowsAv1: true,
    };
    output = Promise.withResolvers();
    encoders[codec].encodeFrame(frame, plan, { width, height }, FRAME_RATE);
    frame.close();
    frames.push(await output.promise);
  }
  return frames;
};

globalThis.decodeFrames = (frames: EncodedFrame[]): void => {
  globalThis.decodedSizes = [];
  const decodeNextFrame = (): void => {
    const frame = frames.shift();
    if (frame) receiver.decodeFrame(1, frame.header, Uint8Array.from(frame.payload), 0);
  };
  const engine = {
    frameDecoded: (): void => queueMicrotask(decodeNextFrame),
    decodeFailed: (): void => void decodedSizes.push("failure"),
  };
  const recordPicture = (picture: VideoFrame, onWritten: () => void): void => {
    decodedSizes.push(`${picture.displayWidth}x${picture.displayHeight}`);
    picture.close();
    onWritten();
  };
  const receiver = new VideoReceiver(
    (): typeof engine => engine,
    recordPicture,
    (): number => 0,
  );
  decodeNextFrame();
};
