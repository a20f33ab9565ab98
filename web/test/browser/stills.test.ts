import { test } from "node:test";
import { isDeepStrictEqual } from "node:util";
import { joinCall, startCall, type CallPage } from "../support/call.js";
import { Environment } from "../support/environment.js";
import { waitUntil } from "../support/process.js";

const PHONE = { width: 390, height: 844 };

/** Waits until the open viewer lists the `expected` marks, in any order and without their positions. */
async function waitForMarks(callPage: CallPage, expected: string[]): Promise<void> {
  const listMarks = (rows: Element[]): string[] =>
    rows.map(({ textContent }: Element): string => textContent.replace(/, .* from the top/, "")).sort();
  await waitUntil(`the viewer shows the marks [${expected.join()}]`, async (): Promise<boolean> => {
    return isDeepStrictEqual(await callPage.page.$$eval("#photo[open] #photo-marks li", listMarks), expected);
  }).catch(async (cause: unknown): Promise<never> => {
    throw new Error(`expected the marks [${expected.join()}] in the page:\n${await callPage.readText()}`, { cause });
  });
}

/** Selects `tool`, which focuses the canvas, and adds a mark with the keyboard. */
async function addMark(callPage: CallPage, tool: string, text: string = ""): Promise<void> {
  const { keyboard } = callPage.page;
  await callPage.clickButton(tool, "#photo");
  await keyboard.press("Enter");
  if (text) await keyboard.sendCharacter(text);
  else for (let stepCount = 0; stepCount < 3; stepCount++) await keyboard.press("ArrowRight");
  await keyboard.press("Enter");
}

/** Also pauses the video, which would take most of the CPU time of the remaining steps. */
async function openRemotePhoto(field: CallPage, expert: CallPage): Promise<void> {
  // The shutter is ready before the camera has opened, and a request then fails.
  await waitUntil("the technician's camera is open", (): Promise<number> => {
    return field.page.$eval("video#preview", (video: HTMLVideoElement): number => video.videoWidth);
  });
  await expert.waitForElement("#request-photo[data-state=ready]");
  await expert.clickButton("Take photo");
  await field.waitForElement("#thumbnail");
  await field.clickButton("Pause video");
  await expert.clickButton("View", "#transfers");
  await expert.waitForElement("#photo canvas");
}

test("marks on a remote photo outlast an outage and a reload, and the technician disables the shutter", (): Promise<void> =>
  Environment.run(
    async (environment: Environment): Promise<void> => {
      const { field, expert } = await startCall(environment);
      await field.page.setViewport(PHONE);
      await openRemotePhoto(field, expert);
      await expert.page.click("#photo canvas");
      await waitForMarks(field, ["Arrow by Expert"]);
      // The arrow's shaft and head, in the expert's color, have about 400 pixels.
      const countMarkPixels = (canvas: HTMLCanvasElement): number => {
        const image = canvas.getContext("2d")?.getImageData(0, 0, canvas.width, canvas.height);
        return new Uint32Array(image?.data.buffer ?? []).filter((pixel: number): boolean => pixel === 0xff3fd2ff)
          .length;
      };
      await waitUntil("the phone draws the arrow", async (): Promise<boolean> => {
        return (await field.page.$eval("#photo canvas", countMarkPixels)) > 100;
      });

      environment.network.setLinkState("down");
      await addMark(field, "Text", "<b>crack");
      await addMark(expert, "Draw");
      await field.clickButton("More");
      await field.page.$eval("input#allow-shutter", (checkbox: HTMLInputElement): void => checkbox.click());
      const isStored = async (): Promise<boolean> => {
        const script = `import("./index.js").then((sdk) => sdk.listStoredMarks({ role: "field", sessionId: "${environment.sessionId}" }))`;
        return ((await field.page.evaluate(script)) as unknown[]).length === 2;
      };
      await waitUntil("the technician's mark is stored", isStored);
      // The reload discards the message with that mark.
      await field.page.reload();
      environment.network.setLinkState("up");
      const expected = ["Arrow by Expert", "Line by Expert", "Text by Technician: <b>crack"];
      await Promise.all([waitForMarks(field, expected), waitForMarks(expert, expected)]);
      await expert.clickButton("Undo");
      await waitForMarks(field, ["Arrow by Expert", "Text by Technician: <b>crack"]);
      await expert.waitForElement("#request-photo[data-state=disabled]");
    },
    { browsers: { field: "chromium", expert: "chromium" } },
  ));

test("marks in a group call name their author, reach a late joiner and are stored with the files", (): Promise<void> =>
  Environment.run(
    async (environment: Environment): Promise<void> => {
      const ana = await joinCall(environment, "field", "calls create survey --topology sfu --field Ana");
      const ben = await joinCall(environment, "expert", "calls add survey Ben");
      await openRemotePhoto(ana, ben);
      await addMark(ben, "Arrow");
      await waitForMarks(ana, ["Arrow by Ben"]);
      await addMark(ana, "Text", "weld 7");

      const chloe = await joinCall(environment, "expert", "calls add survey Chloe");
      await waitForMarks(chloe, ["Arrow by Ben", "Text by Ana: weld 7"]);
      await ana.clickButton("Close", "#photo");
      await chloe.waitForElement('#call-files li[data-name$=".marks.json"]');
    },
    { sfuCount: 1, hasStorage: true, browsers: { field: "chromium", expert: "chromium" } },
  ));
