import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { startCall, type CallPage } from "../support/call.js";
import { bundlePageScript, Environment, PARALLEL } from "../support/environment.js";
import { expectFailure } from "../support/known-issue.js";
import { waitUntil } from "../support/process.js";

const PICTURE_TIME_SCRIPT: string = bundlePageScript("picture-time");
const PICTURE_DELAY_MS = 600;
/** In Firefox, each picture then reaches the element long after the SDK has written it, as on a busy processor. */
const DELAY_PICTURES_SCRIPT = `{
  const { drawImage } = CanvasRenderingContext2D.prototype;
  CanvasRenderingContext2D.prototype.drawImage = function (source, ...values) {
    if (!(source instanceof VideoFrame)) return drawImage.call(this, source, ...values);
    const frame = source.clone();
    setTimeout(() => { drawImage.call(this, frame, ...values); frame.close(); }, ${PICTURE_DELAY_MS});
  };
}`;

async function readCaptureTime({ page }: CallPage, selector: string): Promise<number> {
  return Number(await page.evaluate(`${PICTURE_TIME_SCRIPT} readPictureTime("${selector}")`));
}

async function checkPausedPictures(environment: Environment): Promise<void> {
  const { field, expert } = await startCall(environment);
  let [expertTime, fieldTime] = [0, 0];
  const waitForSamePicture = (situation: string, expertSelector: string = "#remote"): Promise<boolean> =>
    waitUntil(`both pages show the same picture after ${situation}`, async (): Promise<boolean> => {
      [expertTime, fieldTime] = [
        await readCaptureTime(expert, expertSelector),
        await readCaptureTime(field, "#preview"),
      ];
      return expertTime > 0 && expertTime === fieldTime;
    }).finally((): void => environment.appendLog("test", `capture times: expert ${expertTime}, field ${fieldTime}`));

  environment.network.setLinkState("down");
  await expert.waitForStatus("recovering");
  await expert.clickButton("Pause video");
  environment.network.setLinkState("up");
  await waitForSamePicture("a pause during an outage");

  await field.page.reload();
  await field.waitForElement("#take-photo:enabled");
  await waitForSamePicture("a reload");

  await field.page.evaluate(`setDeviceFault("video", "NotReadableError")`);
  await field.waitForElement("#take-photo:disabled");
  await field.page.evaluate(`setDeviceFault("video", "")`);
  await field.waitForElement("#take-photo:enabled");
  await waitForSamePicture("the camera has reopened");

  for (const [name, { page }] of Object.entries({ expert, field })) {
    await page.reload();
    await expert.waitForElement("#still");
    await waitForSamePicture(`a further reload of the ${name} page`, "#still");
  }
  await field.page.click("#preview");
  await expert.waitForElement("#remote-pointer:not([hidden])");

  const resumeTime = Date.now();
  await expert.clickButton("Resume video");
  await waitUntil("both pictures move again", async (): Promise<boolean> => {
    const captureTimes = await Promise.all([readCaptureTime(field, "#preview"), readCaptureTime(expert, "#remote")]);
    return Math.min(...captureTimes) > resumeTime + 1000;
  });
  await expert.waitForElement("#stage:not(:has(#still))");
  await expert.page.evaluate(DELAY_PICTURES_SCRIPT);
  await field.clickButton("Pause video");
  await sleep(2 * PICTURE_DELAY_MS);
  await waitForSamePicture("the technician's pause");
}

async function checkReloadInOutage(environment: Environment): Promise<void> {
  const { field, expert } = await startCall(environment);
  environment.network.setLinkState("down");
  await expert.waitForStatus("recovering");
  await field.clickButton("Pause video");
  await field.waitForText("Resume video");
  await expert.page.reload();
  environment.network.setLinkState("up");
  await expert.waitForStatus("paused");
  // A chat message in each direction takes as long as the request for the picture and its answer.
  await expert.sendChat("first message");
  await field.waitForText("first message");
  await field.sendChat("second message");
  await expert.waitForText("second message");
  await sleep(PICTURE_DELAY_MS);
  const stillCount = await expert.countElements("#still");
  await expectFailure("the expert has no picture", (): void =>
    assert.equal(stillCount, 1, "the expert has no picture"),
  );
}

void describe("a paused call", PARALLEL, (): void => {
  for (const [field, expert] of [
    ["chromium", "firefox"],
    ["firefox", "chromium"],
  ] as const) {
    test(`shows one picture to a technician in ${field} and an expert in ${expert}`, (): Promise<void> =>
      Environment.run(checkPausedPictures, { browsers: { field, expert } }));
  }

  test("shows its picture to an expert who reloads in the outage in which the pause began", (): Promise<void> =>
    Environment.run(checkReloadInOutage, { browsers: { field: "chromium", expert: "chromium" } }));
});
