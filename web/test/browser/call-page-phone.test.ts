import assert from "node:assert/strict";
import { describe, test } from "node:test";
import type { BoundingBox, Viewport } from "puppeteer-core";
import { startCall, type CallPage } from "../support/call.js";
import { Environment, PARALLEL, type EnvironmentOptions } from "../support/environment.js";
import { waitUntil } from "../support/process.js";

const PORTRAIT: Viewport = { width: 390, height: 700 };
const LANDSCAPE: Viewport = { width: 740, height: 340 };
const OPTIONS: EnvironmentOptions = { initScript: "", browsers: { field: "chromium", expert: "chromium" } };
/** Makes the page's timers of 10 s or more expire at once. */
const SKIP_LONG_TIMEOUTS = `{
  const setRealTimeout = setTimeout;
  setTimeout = (callback, delayMs) => setRealTimeout(callback, delayMs >= 10_000 ? 0 : delayMs);
}`;
const COVERS = "#controls button, #chat > *, #messages li, #notices > *, #panel";

/** Returns the elements of `covers` that are rendered over the center of the element `selector`. */
function listCovers({ page }: CallPage, selector: string, covers: string): Promise<string[]> {
  const listElements = (covered: Element, query: string): string[] => {
    const box = covered.getBoundingClientRect();
    const [x, y] = [box.x + box.width / 2, box.y + box.height / 2];
    if (box.width === 0 || x < 0 || y < 0 || x > innerWidth || y > innerHeight) return ["the edge of the screen"];
    return [...document.querySelectorAll(query)]
      .filter((element: Element): boolean => {
        const { left, right, top, bottom } = element.getBoundingClientRect();
        return element.checkVisibility() && left < x && x < right && top < y && y < bottom;
      })
      .map((element: Element): string => element.id || element.textContent);
  };
  return page.$eval(selector, listElements, covers);
}

async function markPicture({ page }: CallPage, x: number, y: number): Promise<void> {
  const box = (await (await page.$("#remote"))?.boundingBox()) as BoundingBox;
  const aspectRatio = await page.$eval(
    "video#remote",
    ({ videoWidth, videoHeight }: HTMLVideoElement): number => videoWidth / videoHeight,
  );
  const width = Math.min(box.width, box.height * aspectRatio);
  const [offsetX, offsetY] = [(x - 0.5) * width, ((y - 0.5) * width) / aspectRatio];
  await page.mouse.click(box.x + box.width / 2 + offsetX, box.y + box.height / 2 + offsetY);
}

describe("the call page on a phone", PARALLEL, (): void => {
  test("nothing covers the expert's mark in either orientation, also while More is open", (): Promise<void> =>
    Environment.run(async (environment: Environment): Promise<void> => {
      const { field, expert } = await startCall(environment);
      await expert.sendChat("Look at the lower edge, beside the bolt");
      await field.waitForText("beside the bolt");
      await expert.clickButton("Mute");
      for (const [index, viewport] of [LANDSCAPE, PORTRAIT].entries()) {
        await field.page.setViewport(viewport);
        for (const x of [0.05, 0.95]) {
          const isMarked = ({ page }: CallPage, selector: string): Promise<boolean> =>
            page.$eval(
              `div#${selector}`,
              ({ dataset, hidden, offsetLeft, parentElement }: HTMLElement, isLeft: boolean): boolean =>
                !hidden && "held" in dataset && 2 * offsetLeft < (parentElement?.clientWidth ?? 0) === isLeft,
              x < 0.5,
            );
          // A notice that appears between the measurement and the click moves the picture.
          await waitUntil("the expert has marked the picture", async (): Promise<boolean> => {
            await markPicture(expert, x, 0.95);
            return isMarked(expert, "local-pointer");
          });
          await waitUntil("the mark arrives", (): Promise<boolean> => isMarked(field, "remote-pointer"));
          for (const button of ["More", "Close"]) {
            await field.clickButton(button);
            assert.deepEqual(await listCovers(field, "#remote-pointer", COVERS), [], `${index}, ${x}, after ${button}`);
          }
        }
      }
    }, OPTIONS));

  test("a message shows beside More, and until it is touched", (): Promise<void> =>
    Environment.run(async (environment: Environment): Promise<void> => {
      const { field, expert } = await startCall(environment);
      await field.page.setViewport(PORTRAIT);
      await field.page.evaluate(SKIP_LONG_TIMEOUTS);
      await field.clickButton("More");
      await expert.sendChat("Stop, do not touch that");
      await expert.waitForElement("#messages .delivered");
      assert.deepEqual(await listCovers(field, "#messages li", "#panel"), []);
      await field.page.reload();
      await field.waitForText("Stop, do not touch that");

      await field.page.tap("#messages li");
      await waitUntil(
        "the message is hidden",
        async (): Promise<boolean> => !(await field.countElements("#messages li")),
      );
      await field.page.reload();
      await field.waitForStatus("healthy");
      assert.equal(await field.countElements("#messages li"), 0);
    }, OPTIONS));
});
