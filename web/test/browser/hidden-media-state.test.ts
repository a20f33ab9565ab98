// What a browser hides from the SDK: a frame's pixels, a camera's latency, and who has paused an element.

import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { Page } from "puppeteer-core";
import { BLANK_URL, bundlePageScript, Environment, PARALLEL } from "../support/environment.js";
import { connectSdkPage, waitForExpression, waitForReason } from "../support/sdk-page.js";

/** Exceeds the intervals at which the SDK finds, plays and restarts an element. */
const RESTART_DELAY_MS = 1200;
const PAUSE_COUNT = 4;

async function startCardCall(environment: Environment, cameraLatencyMs: number): Promise<[Page, Page]> {
  const [field, expert] = await Promise.all([
    connectSdkPage(environment, "field", { video: { cameraLatency: cameraLatencyMs * 1.1 } }),
    connectSdkPage(environment, "expert"),
  ]);
  await expert.evaluate(`${bundlePageScript("players")} addPlayer(false)`);
  await field.evaluate(`${bundlePageScript("players")} publishCard(${cameraLatencyMs})`);
  await waitForExpression(expert, "presentedColors.length > 5");
  await waitForReason(field, "fresh_evidence");
  return [field, expert];
}

async function checkPauseWithoutClick(environment: Environment): Promise<void> {
  const [field, expert] = await startCardCall(environment, 0);
  // A media key gives the page no user activation, unlike `evaluate`.
  await expert.evaluate(`Object.defineProperty(navigator.userActivation, "isActive", { value: false });
    player.controls = true; player.pause()`);
  await sleep(RESTART_DELAY_MS);
  assert.equal(await expert.evaluate("player.paused"), true, "the pause is undone");
  await waitForReason(field, "player_stalled");

  await expert.evaluate("player.remove()");
  await waitForReason(field, "fresh_evidence");
  await expert.evaluate("document.body.append(player)");
  await sleep(RESTART_DELAY_MS);
  assert.equal(await expert.evaluate("player.paused"), true, "the pause is undone after the element has moved");
  await waitForReason(field, "player_stalled");

  await expert.evaluate("player.play()");
  await waitForReason(field, "fresh_evidence");
}

async function checkPlayersOfOtherWindows(environment: Environment): Promise<void> {
  const [field, expert] = await startCardCall(environment, 0);
  for (const owner of [
    `(player.remove(), document.body.appendChild(document.createElement("iframe")).contentDocument)`,
    `(player.remove(), open("", "", "popup,width=400,height=300").document)`,
  ]) {
    await expert.evaluate(`addPlayer(false, ${owner})`);
    await waitForReason(field, "fresh_evidence");
    await waitForExpression(expert, "player.currentTime > 0.5");
    await expert.evaluate("player.controls = true; player.pause()");
    await waitForReason(field, "player_stalled");
  }
}

async function checkSlowCamera(environment: Environment): Promise<void> {
  const [field, expert] = await startCardCall(environment, 3000);
  // A busy processor can skip the pictures of one pause. The first leak ends the test.
  for (let pauseIndex = 0; pauseIndex < PAUSE_COUNT; pauseIndex++) {
    // The top left patch is white during the pause, and otherwise black.
    await field.evaluate(`(async () => {
      await session.setVideoPaused(true);
      card = { ...card, firstColorIndex: 1 };
      await new Promise((resolve) => setTimeout(resolve, 2000));
      card = { ...card, firstColorIndex: 0 };
      await session.setVideoPaused(false);
    })()`);
    const resumeCount = Number(await expert.evaluate("presentedColors.length"));
    await waitForExpression(expert, `presentedColors.length > ${resumeCount + 50}`);
    const leakedColors = await expert.evaluate("presentedColors.filter(([red]) => red > 128)");
    assert.deepEqual(leakedColors, [], "pictures of the pause were presented");
  }
}

void describe("hidden state of media", PARALLEL, (): void => {
  for (const browser of ["chromium", "firefox"] as const) {
    test(`${browser} recognizes a repeated frame whose pixels cannot be copied`, (): Promise<void> =>
      Environment.run(
        async (environment: Environment): Promise<void> => {
          const page = await environment.openTab("field", BLANK_URL);
          const [first, repeated, changed] = await page.evaluate((): Promise<number[]> =>
            hashOpaqueFrames(["#808080", "#808080", "#808081"]),
          );
          assert.notEqual(first, 0);
          assert.equal(repeated, first);
          assert.notEqual(changed, first);
        },
        { browsers: { field: browser }, withoutNodes: true, initScript: bundlePageScript("frame-hasher") },
      ));

    test(`${browser} keeps a pause that the user makes without a click`, (): Promise<void> =>
      Environment.run(checkPauseWithoutClick, { browsers: { field: "chromium", expert: browser }, initScript: "" }));

    test(`${browser} reports a stopped player in a closed shadow tree of another window`, (): Promise<void> =>
      Environment.run(checkPlayersOfOtherWindows, {
        browsers: { field: "chromium", expert: browser },
        initScript: "",
      }));
  }

  test("a camera sends no picture of a pause if cameraLatency covers its hidden latency", (): Promise<void> =>
    Environment.run(checkSlowCamera, { browsers: { field: "chromium" }, initScript: "" }));
});
