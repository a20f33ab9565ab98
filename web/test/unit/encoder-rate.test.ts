import assert from "node:assert/strict";
import { test } from "node:test";
import { EncoderRate, type RateMode } from "../../src/media/encoder-rate.js";

const FRAME_RATE = 15;

/** Returns the bitrate that an encoder derives for each plan, and how often it was configured. */
function followPlans(mode: RateMode, bitrates: number[]): { followed: number[]; configurationCount: number } {
  const rate = new EncoderRate(mode);
  let [configuredBitrate, configurationCount, previousTimestamp] = [0, 0, 0];
  const followed = bitrates.map((bitrate: number, index: number): number => {
    const settings = rate.planFrame(bitrate, FRAME_RATE, index === 0);
    if (settings) [configuredBitrate, configurationCount] = [settings.bitrate, configurationCount + 1];
    const { timestamp } = rate.takeTiming();
    const seconds = (timestamp - previousTimestamp) / 1e6;
    previousTimestamp = timestamp;
    return Math.round((configuredBitrate * seconds * FRAME_RATE) / 1000);
  });
  return { followed, configurationCount };
}

test("a rate falls at once and rises in steps, in Firefox without a new configuration", (): void => {
  const plans = [400e3, 40e3, 400e3, 400e3, 400e3];
  const followed = [400, 40, 60, 90, 135];
  assert.deepEqual(followPlans("fine", plans), { followed, configurationCount: 5 });
  assert.deepEqual(followPlans("timed", plans), { followed, configurationCount: 1 });
});

test("Firefox's encoder is configured again outside the range in which it follows timestamps", (): void => {
  assert.deepEqual(followPlans("timed", [1500e3, 40e3]), { followed: [1500, 40], configurationCount: 2 });
});

test("an encoder that restarts for each configuration follows only an urgent change at once", (): void => {
  assert.deepEqual(followPlans("coarse", [400e3, 800e3, 200e3, 100e3]).followed, [400, 400, 400, 100]);
});
