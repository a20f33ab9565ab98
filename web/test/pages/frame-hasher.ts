// Runs the SDK's FrameHasher on frames that refuse to be copied, as those do whose `format` is null.

import { FrameHasher } from "../../src/media/fingerprint.js";
import { createCanvas } from "./time-stamp.js";

declare global {
  /** Returns the fingerprint of one frame of each CSS colour. */
  var hashOpaqueFrames: (colors: string[]) => Promise<number[]>;
}

globalThis.hashOpaqueFrames = async (colors: string[]): Promise<number[]> => {
  const [hasher, context] = [new FrameHasher(), createCanvas(1280, 720)];
  const fingerprints: number[] = [];
  for (const color of colors) {
    context.fillStyle = color;
    context.fillRect(0, 0, 1280, 720);
    const frame = new VideoFrame(context.canvas, { timestamp: 0 });
    frame.allocationSize = frame.copyTo = (): never => {
      throw new DOMException("the format is null", "NotSupportedError");
    };
    fingerprints.push(await hasher.computeFingerprint(frame));
    frame.close();
  }
  return fingerprints;
};
