/** The words of one step are multiplied in parallel, which a chain through each word would prevent. */
const STEP_WORD_COUNT = 4;
/** The pixels that are sampled from a frame that cannot be copied. */
const DRAWN_SIZE = { width: 320, height: 180 };

/** Hashes the pixels of frames, one at a time, so that the engine recognizes a camera that repeats one picture. */
export class FrameHasher {
  private words = new Int32Array(0);
  private context: OffscreenCanvasRenderingContext2D | null = null;

  /** Returns 0 if the browser can neither copy nor draw the pixels. */
  async computeFingerprint(frame: VideoFrame): Promise<number> {
    try {
      const words = await this.copyPixels(frame).catch((): Int32Array | undefined => this.drawPixels(frame));
      return words ? hashWords(words) : 0;
    } catch (error: unknown) {
      if (error instanceof DOMException) return 0;
      throw error;
    }
  }

  private async copyPixels(frame: VideoFrame): Promise<Int32Array> {
    const wordCount = STEP_WORD_COUNT * Math.ceil(frame.allocationSize() / (4 * STEP_WORD_COUNT));
    if (this.words.length !== wordCount) this.words = new Int32Array(wordCount);
    await frame.copyTo(this.words);
    return this.words;
  }

  /** A frame whose `format` is null, such as a texture of the GPU, cannot be copied, but a canvas can draw it. */
  private drawPixels(frame: VideoFrame): Int32Array | undefined {
    const { width, height } = DRAWN_SIZE;
    this.context ??= new OffscreenCanvas(width, height).getContext("2d", { willReadFrequently: true });
    if (!this.context) return undefined;
    // Smoothing would average away the sensor noise that tells a motionless scene from a hung camera.
    this.context.imageSmoothingEnabled = false;
    this.context.globalCompositeOperation = "copy";
    this.context.drawImage(frame, 0, 0, width, height);
    return new Int32Array(this.context.getImageData(0, 0, width, height).data.buffer);
  }
}

/** Each step is a bijection of the state, so a change in one word always changes the result, which is never 0. */
function hashWords(words: Int32Array): number {
  let hash = 0;
  for (let index = 0; index < words.length; index += STEP_WORD_COUNT) {
    const sum =
      Math.imul(words[index] ?? 0, 0x85ebca6b) +
      Math.imul(words[index + 1] ?? 0, 0xc2b2ae35) +
      Math.imul(words[index + 2] ?? 0, 0x27d4eb2f) +
      Math.imul(words[index + 3] ?? 0, 0x165667b1);
    hash = Math.imul((hash << 5) | (hash >>> 27), 0x9e3779b1) ^ sum;
  }
  return (hash >>> 0) + 1;
}
