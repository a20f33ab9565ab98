import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { CallPage, startCall } from "../support/call.js";
import { bundlePageScript, Environment, PARALLEL } from "../support/environment.js";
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
  await waitUntil("the expert has a picture", (): Promise<number> => readCaptureTime(expert, "#remote"));
  environment.network.setLinkState("down");
  await expert.waitForStatus("recovering");
  await field.clickButton("Pause video");
  await field.waitForText("Resume video");
  const pauseTime = Date.now();
  // The second reload finds a picture that is not shown yet.
  for (let reloadCount = 0; reloadCount < 2; reloadCount++) {
    await expert.page.reload();
    await expert.waitForElement("#status[data-status]");
  }
  environment.network.setLinkState("up");
  await expert.waitForElement("#still");
  const expertTime = await waitUntil("the still picture has a time", (): Promise<number> =>
    readCaptureTime(expert, "#still"),
  );
  assert.ok(expertTime < pauseTime, "the expert has a picture from the pause");
  await waitUntil(
    "the technician has the expert's picture",
    async (): Promise<boolean> => (await readCaptureTime(field, "#preview")) === expertTime,
  );
  assert.equal(await field.countElements("#picture-notice"), 0);
  assert.equal(await expert.page.evaluate("sessionStorage.length"), 0);

  // Now no page has a copy.
  await expert.page.close();
  await field.page.reload();
  await CallPage.open(environment, "expert");
  await field.waitForText("The expert does not see this picture");
  await field.clickButton("Resume video");
  await field.waitForElement("body:has(#picture-notice:empty)");
}

void describe("a paused call", PARALLEL, (): void => {
  for (const [field, expert] of [
    ["chromium", "firefox"],
    ["firefox", "chromium"],
  ] as const) {
    test(`shows one picture to a technician in ${field} and an expert in ${expert}`, (): Promise<void> =>
      Environment.run(checkPausedPictures, { browsers: { field, expert } }));

    test(`shows its picture to an expert in ${expert} who reloads in the outage in which the pause began`, (): Promise<void> =>
      Environment.run(checkReloadInOutage, { browsers: { field: "chromium", expert } }));
  }
});
