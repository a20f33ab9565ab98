import { createHash } from "node:crypto";

/** Returns a generator of numbers from 0 to 1 that depends only on `seed`. It is Marsaglia's 32-bit xorshift. */
export function createRandom(seed: string): () => number {
  let state = createHash("sha256").update(seed).digest().readInt32BE();
  return (): number => {
    state ^= state << 13;
    state ^= state >>> 17;
    state ^= state << 5;
    return (state >>> 0) / 2 ** 32;
  };
}
