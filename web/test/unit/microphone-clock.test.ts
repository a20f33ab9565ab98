import assert from "node:assert/strict";
import { test } from "node:test";
import { MicrophoneClock } from "../../src/media/microphone-clock.js";

/** Returns the age of each block of 2 s that follows 1 s of blocks and a suspension. */
function listAgesAfter(suspensionMs: number): number[] {
  const clock = new MicrophoneClock();
  const ages = Array.from({ length: 150 }, (_: unknown, index: number): number => {
    const now = 5000 + 20 * index + (index < 50 ? 0 : suspensionMs);
    return now - clock.convertTimestamp(20 * index, now);
  });
  return ages.slice(50);
}

test("sound that buffers may have kept through a suspension has the age of that suspension", (): void => {
  const ages = listAgesAfter(5000);
  assert.deepEqual(new Set(ages.slice(0, 20)), new Set([5000]));
  assert.deepEqual(new Set(ages.slice(20)), new Set([0]));
});

test("a short suspension leaves no delay", (): void => {
  assert.deepEqual(new Set(listAgesAfter(300)), new Set([0]));
});
