// The browser's own WebRTC is the reference for the media pipeline. Both get the same source and the same events.

import assert from "node:assert/strict";
import { describe, test } from "node:test";
import type { Page } from "puppeteer-core";
import type { Role, VideoCodec } from "../../src/index.js";
import type { CardOptions } from "../pages/test-card.js";
import type { BrowserName } from "../support/browsers.js";
import { DifferentialCall } from "../support/differential.js";
import { Environment, PARALLEL } from "../support/environment.js";

interface Step {
  name: string;
  card?: Partial<CardOptions>;
  opensCamera?: boolean;
  injectEvent?: (call: DifferentialCall) => Promise<void>;
  /** Only Chromium lets a script tag frames or freeze a tab, so the step needs it at this peer. */
  needsChromium?: Role;
}

const LANDSCAPE: CardOptions = { width: 480, height: 270, colorSpace: { matrix: "smpte170m", fullRange: false } };

/**
 * The browser's own WebRTC carries no mirroring, and Firefox takes neither rotation nor colour space from Chromium.
 * The preview is then the only reference.
 */
function failsInWebRtc({ flip, rotation, colorSpace }: CardOptions, { expert }: Record<Role, BrowserName>): boolean {
  const isPlain = !rotation && colorSpace?.matrix === "smpte170m" && !colorSpace.fullRange;
  return flip === true || (expert === "firefox" && !isPlain);
}

/** Checks the picture while the tab of `page` is hidden, and shows the tab again. */
async function hideTab(call: DifferentialCall, page: Page): Promise<void> {
  const cover = await page.browser().newPage();
  await call.field.evaluate((card: CardOptions): Promise<void> => differential.showCard(card, false), {
    ...LANDSCAPE,
    firstColorIndex: page === call.field ? 7 : 8,
  });
  if (page === call.field) await call.expectSourcePicture("hidden field tab");
  await page.bringToFront();
  await cover.close();
}

const STEPS: Step[] = [
  { name: "landscape", card: {}, opensCamera: true },
  { name: "RGB of an odd portrait size", card: { width: 271, height: 481, colorSpace: undefined } },
  { name: "RGB of another size", card: { width: 640, height: 360, colorSpace: undefined, firstColorIndex: 6 } },
  { name: "larger square", card: { width: 600, height: 600 } },
  { name: "another camera", card: { firstColorIndex: 3 }, opensCamera: true },
  { name: "still source", card: { firstColorIndex: 5, isStill: true } },
  ...[90, 180, 270].map((rotation: number): Step => ({
    name: `rotation by ${rotation}°`,
    card: { rotation },
    needsChromium: "field",
  })),
  ...[0, 90].map((rotation: number): Step => ({
    name: `mirrored, with rotation by ${rotation}°`,
    card: { rotation, flip: true },
    needsChromium: "field",
  })),
  ...(["smpte170m", "bt709"] as const).flatMap((matrix: "smpte170m" | "bt709", index: number): Step[] =>
    [false, true].map((fullRange: boolean): Step => ({
      name: `${matrix} with ${fullRange ? "full" : "limited"} range`,
      card: { colorSpace: { matrix, fullRange }, firstColorIndex: 1 + 2 * index + Number(fullRange) },
      needsChromium: "field",
    })),
  ),
  { name: "hidden expert tab", injectEvent: (call: DifferentialCall): Promise<void> => hideTab(call, call.expert) },
  { name: "hidden field tab", injectEvent: (call: DifferentialCall): Promise<void> => hideTab(call, call.field) },
  ...(["field", "expert"] as const).map((role: Role, index: number): Step => ({
    name: `frozen ${role} tab`,
    injectEvent: (call: DifferentialCall): Promise<void> => call.freezeTab(role, 2000),
    card: { firstColorIndex: 9 + index },
    needsChromium: role,
  })),
];

async function comparePipelines(
  environment: Environment,
  browsers: Record<Role, BrowserName>,
  codec: VideoCodec,
): Promise<void> {
  const call = await DifferentialCall.start(environment, { codec });
  for (const { name, card, opensCamera, injectEvent, needsChromium } of STEPS) {
    if (needsChromium && browsers[needsChromium] !== "chromium") continue;
    environment.appendLog("test", name);
    await injectEvent?.(call);
    if (card) await call.showCard({ ...LANDSCAPE, ...card }, opensCamera);
    await call.expectSourcePicture(
      name,
      failsInWebRtc({ ...LANDSCAPE, ...card }, browsers) ? ["sdk"] : ["sdk", "reference"],
    );
  }
  assert.doesNotMatch(
    environment.logLines.join("\n"),
    /galewright: the .*coder|uncaught.*(Type|Reference|InvalidState)Error/,
  );
}

void describe("the SDK shows what the browser's own WebRTC shows", PARALLEL, (): void => {
  for (const [field, expert, codec] of [
    ["chromium", "chromium", "vp8"],
    ["chromium", "chromium", "h264"],
    ["chromium", "chromium", "av1"],
    ["chromium", "firefox", "av1"],
    ["chromium", "firefox", "vp8"],
    ["firefox", "chromium", "vp8"],
  ] as const) {
    test(`${codec} from ${field} to ${expert}`, (): Promise<void> =>
      Environment.run(
        (environment: Environment): Promise<void> => comparePipelines(environment, { field, expert }, codec),
        {
          browsers: { field, expert },
          initScript: "",
        },
      ));
  }

  test("with only the interfaces of Safari 26", (): Promise<void> => {
    const browsers = { field: "chromium", expert: "chromium" } as const;
    return Environment.run(
      (environment: Environment): Promise<void> => comparePipelines(environment, browsers, "vp8"),
      {
        browsers,
        initScript: "",
        hasSafariInterfaces: true,
      },
    );
  });
});
