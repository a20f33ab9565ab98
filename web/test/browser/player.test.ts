import assert from "node:assert/strict";
import { describe, test } from "node:test";
import type { Page } from "puppeteer-core";
import type { Role, VideoOptions } from "../../src/index.js";
import { bundlePageScript, Environment, PARALLEL } from "../support/environment.js";
import { connectSdkPage, waitForExpression, waitForReason } from "../support/sdk-page.js";

/** Stands for a browser that refuses to play the element. Deleting the property ends the fault. */
const BREAK_PLAYER = `player.autoplay = false;
  player.play = () => Promise.reject(new DOMException("", "AbortError")); player.pause()`;
/** Runs `script` like the browser or the system would, without the user activation that `evaluate` grants. */
const withoutActivation = (script: string): string => `{
  Object.defineProperty(navigator.userActivation, "isActive", { value: false, configurable: true }); ${script} }`;

async function connectPage(environment: Environment, role: Role, video: VideoOptions = {}): Promise<Page> {
  const page = await connectSdkPage(environment, role, { video });
  await page.evaluate(bundlePageScript("players"));
  return page;
}

function connectPages(environment: Environment): Promise<[Page, Page]> {
  return Promise.all([connectPage(environment, "field"), connectPage(environment, "expert")]);
}

async function waitForMotion(field: Page, expert: Page): Promise<void> {
  await expert.evaluate("presentedColors.length = 0");
  await waitForExpression(expert, "presentedColors.length > 5 && session.getPictureAge() < 1000");
  for (const page of [field, expert]) await waitForReason(page, "fresh_evidence");
}

async function checkRestarts(environment: Environment): Promise<void> {
  const [field, expert] = await connectPages(environment);
  await field.evaluate("publishCard(0)");
  for (const isAttached of [false, true]) {
    await expert.evaluate(`addPlayer(${String(isAttached)})`);
    await waitForMotion(field, expert);
    await expert.evaluate(withoutActivation("player.pause()"));
    await waitForMotion(field, expert);

    await expert.evaluate(withoutActivation(BREAK_PLAYER));
    for (const page of [field, expert]) await waitForReason(page, "player_stalled");
    await waitForExpression(expert, "session.getPictureAge() > 1000 && session.status.status !== 'healthy'");
    const cover = await expert.browser().newPage();
    await waitForReason(field, "fresh_evidence");
    await expert.bringToFront();
    await cover.close();
    await waitForReason(field, "player_stalled");
    await expert.evaluate("delete player.play");
    await waitForMotion(field, expert);
  }

  await expert.evaluate("player.srcObject = null");
  await waitForMotion(field, expert);

  await expert.evaluate("delete navigator.userActivation.isActive; player.controls = true");
  await expert.evaluate("player.onkeydown = (event) => { event.preventDefault(); player.pause(); }; player.focus()");
  await expert.keyboard.press("k");
  await waitForReason(field, "player_stalled");
  assert.equal(await expert.evaluate("player.paused"), true, "the user's own pause is overridden");
}

void describe("the player", PARALLEL, (): void => {
  for (const expert of ["chromium", "firefox"] as const) {
    test(`is restarted in ${expert}, or reported to both users while it is visible`, (): Promise<void> =>
      Environment.run(checkRestarts, { browsers: { field: "chromium", expert }, initScript: "" }));
  }

  test("plays sound before the first picture, and shows a still source to a late expert", (): Promise<void> =>
    Environment.run(
      async (environment: Environment): Promise<void> => {
        const field = await connectPage(environment, "field", { stillContent: true });
        const expert = await connectPage(environment, "expert");
        for (const isAttached of [false, true]) {
          await expert.evaluate(`addPlayer(${String(isAttached)})`);
          await waitForExpression(expert, "player.currentTime > 0.2 && session.getPictureAge() === null");
        }

        await expert.evaluate("session.close()");
        await field.evaluate("card.isStill = true; publishCard(0)");
        const lateExpert = await connectPage(environment, "expert");
        await lateExpert.evaluate("addPlayer(true)");
        await waitForMotion(field, lateExpert);
        await field.evaluate("session.setStillContent(false)");
        // A browser that samples the track cannot tell a repeated picture from none.
        await waitForExpression(lateExpert, "/^capture_(stalled|frozen)$/.test(session.status.reason)");
      },
      { browsers: { field: "chromium", expert: "chromium" }, initScript: "" },
    ));

  test("never presents a picture that the camera took during a pause", (): Promise<void> =>
    Environment.run(
      async (environment: Environment): Promise<void> => {
        const [field, expert] = await connectPages(environment);
        await expert.evaluate("addPlayer(true)");
        await field.evaluate("publishCard(130)");
        await waitForMotion(field, expert);
        for (let round = 1; round <= 3; round++) {
          // The top left patch is white during the pause, and otherwise black.
          await field.evaluate(`(async () => {
            await session.setVideoPaused(true);
            card = { ...card, firstColorIndex: 1 };
            await new Promise((resolve) => setTimeout(resolve, 700));
            card = { ...card, firstColorIndex: 0 };
            await session.setVideoPaused(false);
          })()`);
          const count = Number(await expert.evaluate("presentedColors.length"));
          await waitForExpression(expert, `presentedColors.length > ${count + 10}`);
        }
        assert.deepEqual(await expert.evaluate("presentedColors.filter(([red]) => red > 128)"), []);
      },
      { browsers: { field: "chromium" }, initScript: "" },
    ));
});
