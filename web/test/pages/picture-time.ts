// Reads the time that ./fake-devices.ts has stamped into a picture.

import { createCanvas, decodeTime, STAMP_HEIGHT_RATIO } from "./time-stamp.js";

declare global {
  /** Returns the capture time of the picture in the video element `selector`, or null if it has none. */
  var readPictureTime: (selector: string) => number | null;
}

const [WIDTH, HEIGHT] = [640, 360];

globalThis.readPictureTime = (selector: string): number | null => {
  const context = createCanvas(WIDTH, HEIGHT);
  context.drawImage(document.querySelector(selector) as HTMLVideoElement, 0, 0, WIDTH, HEIGHT);
  const { data } = context.getImageData(0, (HEIGHT * STAMP_HEIGHT_RATIO) / 2, WIDTH, 1);
  return decodeTime((position: number): number | undefined => data[4 * Math.floor(position * WIDTH)]);
};
