// Decides which of the words that one user said the other one understood, and how late.

import type { ScoredWord } from "../trial-log.js";
import type { TimedWord } from "./recognizer.js";

/** These carry little meaning and are hard to recognize alone, so they are not scored. */
const FUNCTION_WORDS = new Set(
  "a and are but can for from has i is its me my of off so that the there these this to was with you your".split(" "),
);
/** The recognizer's word boundaries vary by this much. */
const MIN_DELAY_MS = -100;
const MAX_DELAY_MS = 20_000;

/**
 * Returns the partner in `second` of each item of `first`, in the order-preserving pairing with the greatest total
 * weight. A weight of 0 forbids a pair.
 */
function alignSequences<First, Second>(
  first: First[],
  second: Second[],
  getWeight: (item: First, other: Second) => number,
): (Second | undefined)[] {
  const width = second.length + 1;
  // The best total of the suffixes that start at each pair of indexes.
  const totals = new Float64Array((first.length + 1) * width);
  const getTotal = (row: number, column: number): number => totals[row * width + column] ?? 0;
  for (const [row, item] of [...first.entries()].reverse()) {
    for (const [column, other] of [...second.entries()].reverse()) {
      const paired = getWeight(item, other) + getTotal(row + 1, column + 1);
      totals[row * width + column] = Math.max(paired, getTotal(row + 1, column), getTotal(row, column + 1));
    }
  }
  let column = 0;
  return first.map((_: First, row: number): Second | undefined => {
    if (getTotal(row, column) === getTotal(row + 1, column)) return undefined;
    while (getTotal(row, column) === getTotal(row, column + 1)) column++;
    return second[column++];
  });
}

/** Keeps the recognized words that are in the script. One that is misheard even at the microphone is not scored. */
function selectCorrectWords(recognized: TimedWord[], scriptWords: string[]): TimedWord[] {
  const partners = alignSequences(recognized, scriptWords, ({ text }: TimedWord, other: string): number =>
    Number(text === other),
  );
  return recognized.filter((_: TimedWord, index: number): boolean => partners[index] !== undefined);
}

/** Keeps the words that two recognitions agree on. Any other word would be lost at random even on a perfect link. */
export function selectStableWords(first: TimedWord[], second: TimedWord[]): TimedWord[] {
  return first.filter(({ text, time }: TimedWord): boolean =>
    second.some((other: TimedWord): boolean => other.text === text && Math.abs(other.time - time) < -MIN_DELAY_MS),
  );
}

/** `spoken` was recognized at the talker's microphone, and `heard` at the listener. */
export function scoreWords(scriptWords: string[], spoken: TimedWord[], heard: TimedWord[]): ScoredWord[] {
  const expected = selectCorrectWords(spoken, scriptWords);
  const partners = alignSequences(expected, heard, (word: TimedWord, other: TimedWord): number => {
    const delayMs = other.time - word.time;
    if (word.text !== other.text || delayMs < MIN_DELAY_MS || delayMs > MAX_DELAY_MS) return 0;
    // Of two candidates, the sooner one wins.
    return (FUNCTION_WORDS.has(word.text) ? 0.3 : 1) - delayMs / (5 * MAX_DELAY_MS);
  });
  return expected.flatMap(({ text, time }: TimedWord, index: number): ScoredWord[] => {
    const partner = partners[index];
    return FUNCTION_WORDS.has(text) ? [] : [{ text, time, delayMs: partner ? partner.time - time : null }];
  });
}
