import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { Page } from "puppeteer-core";
import { Environment } from "../support/environment.js";
import { connectSdkPage, waitForReason } from "../support/sdk-page.js";

/** The call is silent, because sound would exempt a tab from throttling. */
const PUBLISH_CAMERA = "publishDevices({ video: { frameRate: 15 } })";
/** Chromium starts to throttle a tab 10 s after hiding it. */
const OBSERVATION_MS = 16_000;

async function checkHiddenTabs(environment: Environment): Promise<void> {
  const [field, expert] = await Promise.all([
    connectSdkPage(environment, "field"),
    connectSdkPage(environment, "expert"),
  ]);
  await field.evaluate(PUBLISH_CAMERA);
  await Promise.all([environment.openTab("field", "about:blank"), environment.openTab("expert", "about:blank")]);
  await Promise.all([field, expert].map((tab: Page): Promise<void> => waitForReason(tab, "fresh_evidence")));
  for (const tab of [field, expert]) await tab.evaluate("statuses.length = 0");
  await sleep(OBSERVATION_MS);
  for (const tab of [field, expert])
    assert.deepEqual(await tab.evaluate("[document.visibilityState, ...statuses]"), ["hidden"]);

  await field.evaluate("devices.getVideoTracks()[0].stop()");
  await waitForReason(expert, "capture_stalled");
  await field.evaluate(PUBLISH_CAMERA);
  await waitForReason(expert, "fresh_evidence");
}

for (const [field, expert] of [
  ["chromium", "firefox"],
  ["firefox", "chromium"],
] as const) {
  // The probe is omitted, because its camera in Firefox depends on the page's timers.
  test(`hidden tabs raise no false stall from ${field} to ${expert}, and still report a dead camera`, (): Promise<void> =>
    Environment.run(checkHiddenTabs, { browsers: { field, expert }, initScript: "" }));
}
