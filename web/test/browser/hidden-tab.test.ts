import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { Page } from "puppeteer-core";
import { CallPage, formatLink } from "../support/call.js";
import { BLANK_URL, Environment } from "../support/environment.js";
import { connectSdkPage, waitForReason } from "../support/sdk-page.js";

/** The call is silent, because sound would exempt a tab from throttling. */
const PUBLISH_CAMERA = "publishDevices({ video: { frameRate: 15 } })";
/** Chromium starts to throttle a tab 10 s after hiding it. */
const OBSERVATION_MS = 16_000;
/** A page that joins has a status well within this time. */
const JOIN_OBSERVATION_MS = 5000;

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

for (const expert of ["chromium", "firefox"] as const) {
  test(`a hidden call page in ${expert} takes the call only when it is shown or reloaded`, (): Promise<void> =>
    Environment.run(
      async (environment: Environment): Promise<void> => {
        const isWaiting = "#status[data-reason=peer_absent]";
        const isReplaced = "#status[data-reason=replaced]";
        const second = new CallPage(await environment.openTab("expert", BLANK_URL));
        const first = await CallPage.open(environment, "expert");
        await first.waitForElement(isWaiting);
        await second.page.goto(formatLink(environment, environment.issueToken("expert")));
        await sleep(JOIN_OBSERVATION_MS);
        assert.equal(await second.countElements("#status[data-status]"), 0);
        assert.equal(await first.countElements(isWaiting), 1);

        await second.page.bringToFront();
        await Promise.all([second.waitForElement(isWaiting), first.waitForElement(isReplaced)]);
        await first.page.reload();
        await Promise.all([first.waitForElement(isWaiting), second.waitForElement(isReplaced)]);
        assert.equal(await first.page.evaluate("document.visibilityState"), "hidden");
      },
      { browsers: { expert } },
    ));
}
