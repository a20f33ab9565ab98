import { DEFAULT_COLOR_SPACE_INDEX, getColorSpace } from "./color-space.js";
import type { FrameSize } from "./resolution.js";

/** Masks the red and the blue byte of a little-endian RGBA pixel, so that one multiplication weighs both. */
const RED_BLUE_MASK = 0x00ff00ff;

/** The weights are those of BT.601 with limited range, times 256. */
function computeLuma(pixel: number): number {
  return ((Math.imul(pixel & RED_BLUE_MASK, (66 << 16) | 25) >>> 16) + 129 * ((pixel >> 8) & 0xff) + 0x1080) >> 8;
}

/** Writes `pixels`, which are RGBA with an even width and height, to `planes` as I420 in the default colour space. */
export function convertToI420(pixels: Int32Array, { width, height }: FrameSize, planes: Uint8Array): void {
  const lumaSize = width * height;
  let chromaIndex = lumaSize;
  for (let rowStart = 0; rowStart < lumaSize; rowStart += 2 * width) {
    for (let top = rowStart, bottom = top + width; top < rowStart + width; top += 2, bottom += 2) {
      const topLeft = pixels[top] as number;
      const topRight = pixels[top + 1] as number;
      const bottomLeft = pixels[bottom] as number;
      const bottomRight = pixels[bottom + 1] as number;
      planes[top] = computeLuma(topLeft);
      planes[top + 1] = computeLuma(topRight);
      planes[bottom] = computeLuma(bottomLeft);
      planes[bottom + 1] = computeLuma(bottomRight);
      const redBlue =
        (topLeft & RED_BLUE_MASK) +
        (topRight & RED_BLUE_MASK) +
        (bottomLeft & RED_BLUE_MASK) +
        (bottomRight & RED_BLUE_MASK);
      const red = redBlue & 0xffff;
      const blue = redBlue >> 16;
      const green = ((topLeft & 0xff00) + (topRight & 0xff00) + (bottomLeft & 0xff00) + (bottomRight & 0xff00)) >> 8;
      planes[chromaIndex + (lumaSize >> 2)] = (112 * red - 94 * green - 18 * blue + 0x20200) >> 10;
      planes[chromaIndex++] = (112 * blue - 74 * green - 38 * red + 0x20200) >> 10;
    }
  }
}

/**
 * Makes any frame upright and gives it the default colour space, so that no receiver needs to know the camera. A canvas
 * applies the rotation, mirroring and colours. Encoders disagree on the matrix for RGB, so that step is done here.
 */
export class FrameConverter {
  private context: OffscreenCanvasRenderingContext2D | null = null;
  private planes = new Uint8Array(0);

  convertFrame(frame: VideoFrame, size: FrameSize, timing: { timestamp: number; duration: number }): VideoFrame {
    const { width, height } = size;
    if (this.context?.canvas.width !== width || this.context.canvas.height !== height) {
      this.context = new OffscreenCanvas(width, height).getContext("2d", { alpha: false, willReadFrequently: true });
      this.planes = new Uint8Array(1.5 * width * height);
    }
    if (!this.context) throw new Error(`galewright: cannot create a canvas of ${width}x${height} pixels`);
    // Bilinear scaling skips pixels below half the size.
    this.context.imageSmoothingQuality = 2 * width < frame.displayWidth ? "medium" : "low";
    this.context.globalCompositeOperation = "copy";
    this.context.drawImage(frame, 0, 0, width, height);
    convertToI420(new Int32Array(this.context.getImageData(0, 0, width, height).data.buffer), size, this.planes);
    const layout = {
      format: "I420",
      codedWidth: width,
      codedHeight: height,
      colorSpace: getColorSpace(DEFAULT_COLOR_SPACE_INDEX),
    } as const;
    return new VideoFrame(this.planes, { ...layout, ...timing });
  }
}
