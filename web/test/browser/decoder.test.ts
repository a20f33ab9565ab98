// In a call, a decoder that hangs and one without CPU both make the video skip to a keyframe. Here only a hang fails.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { EncodedFrame, FrameFormat } from "../pages/decoder.js";
import { BLANK_URL, bundlePageScript, Environment } from "../support/environment.js";
import { waitForExpression } from "../support/sdk-page.js";

const FRAME_COUNT_PER_FORMAT = 4;

function listFormats(codec: FrameFormat["codec"]): FrameFormat[] {
  const changes = [
    [480, 270, "smpte170m", false],
    [270, 480, "smpte170m", false],
    [640, 360, "smpte170m", false],
    [600, 600, "smpte170m", false],
    [480, 270, "smpte170m", true],
    [480, 270, "bt709", false],
    [480, 270, "bt709", true],
  ] as const;
  return changes.flatMap(([width, height, matrix, fullRange]: (typeof changes)[number]): FrameFormat[] => {
    const colorSpace = { primaries: "bt709", transfer: "bt709", matrix, fullRange } as const;
    return Array<FrameFormat>(FRAME_COUNT_PER_FORMAT).fill({ codec, width, height, colorSpace });
  });
}

async function checkDecoders(environment: Environment): Promise<void> {
  const pages = await Promise.all([environment.openTab("field", BLANK_URL), environment.openTab("expert", BLANK_URL)]);
  for (const page of pages) await page.evaluate(bundlePageScript("decoder"));
  const formats = [...listFormats("vp8"), ...listFormats("h264"), ...listFormats("av1")];
  const frames = await pages[0].evaluate(
    (values: FrameFormat[]): Promise<EncodedFrame[]> => encodeFrames(values),
    formats,
  );
  for (const page of pages) {
    await page.evaluate((values: EncodedFrame[]): void => decodeFrames(values), frames);
    await waitForExpression(page, `decodedSizes.length >= ${formats.length} || decodedSizes.includes("failure")`);
    assert.deepEqual(
      await page.evaluate("decodedSizes"),
      formats.map(({ width, height }: FrameFormat): string => `${width}x${height}`),
    );
  }
}

test("each browser decodes every frame across changes of size, colour space and codec", (): Promise<void> =>
  Environment.run(checkDecoders, {
    browsers: { field: "chromium", expert: "firefox" },
    withoutNodes: true,
    initScript: "",
  }));
