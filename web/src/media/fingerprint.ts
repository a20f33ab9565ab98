/** The words of one step are multiplied in parallel, which a chain through each word would prevent. */
const STEP_WORD_COUNT = 4;

/** Hashes the pixels of frames, one at a time, so that the engine recognizes a camera that repeats one picture. */
export class FrameHasher {
  private words = new Int32Array(0);

  /** Returns 0 if the browser does not expose the pixels. */
  async computeFingerprint(frame: VideoFrame): Promise<number> {
    try {
      const wordCount = STEP_WORD_COUNT * Math.ceil(frame.allocationSize() / (4 * STEP_WORD_COUNT));
      if (this.words.length !== wordCount) this.words = new Int32Array(wordCount);
      await frame.copyTo(this.words);
    } catch (error: unknown) {
      if (error instanceof DOMException) return 0;
      throw error;
    }
    return hashWords(this.words);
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
