// The capture time as a row of black and white cells across the top of a picture, with a checksum.

export const CELL_COUNT = 32;
/** The share of the picture's height that the cells cover. */
export const STAMP_HEIGHT_RATIO: number = 1 / 15;
const TIME_BIT_COUNT = 24;
const TIME_MODULUS: number = 2 ** TIME_BIT_COUNT;

function computeChecksum(time: number): number {
  return (time ^ (time >> 8) ^ (time >> 16) ^ 0xa5) & 0xff;
}

export function createCanvas(width: number, height: number): CanvasRenderingContext2D {
  const canvas = Object.assign(document.createElement("canvas"), { width, height });
  const context = canvas.getContext("2d", { alpha: false, willReadFrequently: true });
  if (!context) throw new Error("no 2D context");
  return context;
}

/** Returns whether each cell is white. */
export function encodeTime(captureTime: number): boolean[] {
  const time = captureTime % TIME_MODULUS;
  const word = time | (computeChecksum(time) << TIME_BIT_COUNT);
  return Array.from({ length: CELL_COUNT }, (_: unknown, index: number): boolean => ((word >>> index) & 1) === 1);
}

/** Returns the capture time, or null for a wrong checksum. `getBrightness` takes a horizontal position from 0 to 1. */
export function decodeTime(getBrightness: (position: number) => number | undefined): number | null {
  let word = 0;
  for (let index = 0; index < CELL_COUNT; index++)
    word |= Number((getBrightness((index + 0.5) / CELL_COUNT) ?? 0) > 125) << index;
  const time = word & (TIME_MODULUS - 1);
  const now = Date.now();
  return word >>> TIME_BIT_COUNT === computeChecksum(time) ? now - ((now - time) % TIME_MODULUS) : null;
}
