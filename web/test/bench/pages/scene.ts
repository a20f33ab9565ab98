// A hand-held pan over a photograph. It is a function of time, so the receiver can compute what it should show.

import { CELL_COUNT, createCanvas, encodeTime, STAMP_HEIGHT_RATIO } from "../../pages/time-stamp.js";

export const WIDTH = 1280;
export const HEIGHT = 720;
const PHOTO_WIDTH = 2200;
const PHOTO_HEIGHT = 1376;
const STAMP_HEIGHT: number = HEIGHT * STAMP_HEIGHT_RATIO;
/** Sensor noise is uniform from -NOISE_AMPLITUDE to NOISE_AMPLITUDE. */
const NOISE_AMPLITUDE = 3;
/** Quality is computed on every fifth row and column. */
const SAMPLE_STEP = 5;

/** The BT.601 offset, and the factors of a pixel's first three bytes. */
type Weights = [number, number, number, number];
export const LUMA_WEIGHTS: Weights = [16, 0.257, 0.504, 0.098];

function getOrigin(time: number): { left: number; top: number } {
  const getWave = (periodMs: number): number => Math.sin((2 * Math.PI * time) / periodMs);
  return {
    left: Math.round((PHOTO_WIDTH - WIDTH) / 2 + 350 * getWave(10_000) + 6 * getWave(588)),
    top: Math.round((PHOTO_HEIGHT - HEIGHT) / 2 + 200 * getWave(5000) + 5 * getWave(435)),
  };
}

/** Returns one sample for each of `pixels`. */
export function convertPixels(pixels: Uint32Array, [offset, first, second, third]: Weights): Uint8Array {
  return new Uint8Array(
    pixels.map(
      (pixel: number): number =>
        offset + first * (pixel & 255) + second * ((pixel >> 8) & 255) + third * ((pixel >> 16) & 255),
    ),
  );
}

/** Returns one plane of I420. */
function extractPlane(photo: ImageBitmap, scale: number, weights: Weights): Uint8Array {
  const [width, height] = [PHOTO_WIDTH / scale, PHOTO_HEIGHT / scale];
  const canvas = createCanvas(width, height);
  canvas.drawImage(photo, 0, 0, width, height);
  return convertPixels(new Uint32Array(canvas.getImageData(0, 0, width, height).data.buffer), weights);
}

export class Scene {
  private readonly planes: [Uint8Array, Uint8Array, Uint8Array];
  private readonly pixels = new Uint8Array(WIDTH * HEIGHT * 1.5);
  private readonly noise = new Uint32Array(
    new Uint8Array(2 * WIDTH * HEIGHT).map((): number => Math.random() * (2 * NOISE_AMPLITUDE + 1)).buffer,
  );

  constructor(photo: ImageBitmap) {
    this.planes = [
      extractPlane(photo, 1, LUMA_WEIGHTS),
      extractPlane(photo, 2, [128, -0.148, -0.291, 0.439]),
      extractPlane(photo, 2, [128, 0.439, -0.368, -0.071]),
    ];
  }

  renderPicture(time: number, timestamp: number): VideoFrame {
    const { pixels, noise } = this;
    const { left, top } = getOrigin(time);
    let offset = 0;
    for (const [index, plane] of this.planes.entries()) {
      const shift = Math.min(index, 1);
      for (let row = 0; row < HEIGHT >> shift; row++, offset += WIDTH >> shift) {
        const start = ((top >> shift) + row) * (PHOTO_WIDTH >> shift) + (left >> shift);
        pixels.set(plane.subarray(start, start + (WIDTH >> shift)), offset);
      }
    }
    // Luma is at most 235, so four samples can be added at once without a carry.
    const words = new Uint32Array(pixels.buffer, 0, (WIDTH * HEIGHT) / 4);
    const noiseOffset = Math.floor(Math.random() * words.length);
    for (let index = 0; index < words.length; index++)
      words[index] = (words[index] ?? 0) + (noise[noiseOffset + index] ?? 0);
    const cellWidth = WIDTH / CELL_COUNT;
    for (const [index, isWhite] of encodeTime(time).entries())
      pixels.fill(isWhite ? 235 : 16, cellWidth * index, cellWidth * (index + 1));
    for (let row = 1; row < STAMP_HEIGHT; row++) pixels.copyWithin(WIDTH * row, 0, WIDTH);
    return new VideoFrame(pixels, { format: "I420", codedWidth: WIDTH, codedHeight: HEIGHT, timestamp });
  }

  /** Returns the PSNR of `luma`, scaled bilinearly to full size, against the scene without noise. */
  computeQuality(captureTime: number, luma: Uint8Array, width: number, height: number): number {
    const { left, top } = getOrigin(captureTime);
    const interpolateRow = (row: number, x: number): number => {
      const index = row * width + Math.floor(x);
      return (luma[index] ?? 0) * (1 - (x % 1)) + (luma[index + 1] ?? 0) * (x % 1);
    };
    let [squaredError, sampleCount] = [0, 0];
    for (let row = 2 * STAMP_HEIGHT; row < HEIGHT - SAMPLE_STEP; row += SAMPLE_STEP) {
      for (let column = SAMPLE_STEP; column < WIDTH - SAMPLE_STEP; column += SAMPLE_STEP, sampleCount++) {
        const x = ((column + 0.5) * width) / WIDTH - 0.5;
        const y = ((row + 0.5) * height) / HEIGHT - 0.5;
        const actual =
          interpolateRow(Math.floor(y), x) * (1 - (y % 1)) + interpolateRow(Math.floor(y) + 1, x) * (y % 1);
        squaredError +=
          (actual - NOISE_AMPLITUDE - (this.planes[0][(top + row) * PHOTO_WIDTH + left + column] ?? 0)) ** 2;
      }
    }
    return 10 * Math.log10((255 ** 2 * sampleCount) / squaredError);
  }
}
