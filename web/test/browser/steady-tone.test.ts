import assert from "node:assert/strict";
import { test } from "node:test";
import { BLANK_URL, bundlePageScript, Environment } from "../support/environment.js";

/** -12 dB. */
const MIN_GAIN = 0.25;

for (const field of ["chromium", "firefox"] as const) {
  test(`${field} keeps the level of a steady tone on a slow route`, (): Promise<void> =>
    Environment.run(
      async (environment: Environment): Promise<void> => {
        const page = await environment.openTab("field", BLANK_URL);
        for (const frequency of [250, 440, 600, 800, 1000]) {
          const gains = await page.evaluate((value: number): Promise<number[]> => measureToneGains(value), frequency);
          assert.ok(gains.length >= 30, `${gains.length} packets of ${frequency} Hz were sent`);
          assert.ok(Math.min(...gains) > MIN_GAIN, `the gain at ${frequency} Hz falls to ${Math.min(...gains)}`);
        }
      },
      { browsers: { field }, withoutNodes: true, initScript: bundlePageScript("encoded-tone") },
    ));
}
