import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { selectTransfer, startCall, type CallPage } from "../support/call.js";
import { Environment, PARALLEL, type EnvironmentOptions } from "../support/environment.js";
import { waitUntil } from "../support/process.js";

const OPTIONS: EnvironmentOptions = { initScript: "", browsers: { field: "chromium", expert: "chromium" } };
/** A node repeats only a few kilobytes of outcomes for a new instance, which these names exceed. */
const FILE_NAMES = Array.from({ length: 60 }, (_: unknown, index: number): string => `${index}.bin`.padStart(200, "x"));

function waitForCount(callPage: CallPage, selector: string, expected: number): Promise<boolean> {
  const hasCount = async (): Promise<boolean> => (await callPage.countElements(selector)) === expected;
  return waitUntil(`${expected} elements match ${selector}`, hasCount);
}

function waitForFocus({ page }: CallPage, expected: string): Promise<boolean> {
  const hasFocus = async (): Promise<boolean> =>
    (await page.evaluate("document.activeElement.textContent")) === expected;
  return waitUntil(`"${expected}" has the focus`, hasFocus);
}

function waitForTextIn({ page }: CallPage, selector: string, expected: RegExp): Promise<boolean> {
  const hasText = async (): Promise<boolean> =>
    expected.test(await page.$eval(selector, (element: Element): string => element.textContent));
  return waitUntil(`${selector} has ${String(expected)}`, hasText);
}

describe("the call page's usability", PARALLEL, (): void => {
  test("a pause is shown, the keyboard keeps its focus, Cancel asks, and the end settles the page", (): Promise<void> =>
    Environment.run(async (environment: Environment): Promise<void> => {
      const { field, expert } = await startCall(environment);
      const row = selectTransfer("large.bin", "active");
      await field.selectGeneratedFiles({ "large.bin": 100 });
      await expert.waitForElement(`${row} progress`);
      await expert.clickButton("Pause", row);

      await waitForTextIn(field, "#toasts", /Paused by the expert: large\.bin/);

      await waitForFocus(expert, "Resume");
      await expert.page.keyboard.press("Enter");
      await waitForFocus(expert, "Pause");
      await expert.page.keyboard.press("Enter");
      await waitForFocus(expert, "Resume");

      await field.page.setViewport({ width: 390, height: 700 });
      await field.clickButton("More");
      await field.clickButton("Cancel", row);
      await field.waitForText("Cancel large.bin?");
      await field.page.keyboard.press("Escape");
      await waitForFocus(field, "Cancel");

      await field.page.keyboard.press("Escape");
      await waitForCount(field, "#panel", 0);
      await waitForFocus(field, "More");

      await field.page.evaluate("navigator.mediaDevices.enumerateDevices = async () => []");
      await expert.page.close();
      await field.sendChat("Are you there?");
      await field.clickButton("End call");
      await field.waitForElement("#question");
      // An action that fails while the question is open.
      await field.page.evaluate("document.querySelector('#switch-camera').click()");
      await field.waitForElement("#error");
      await environment.cluster.runCommand(`sessions end ${environment.sessionId}`);
      await field.waitForStatus("ended");
      await waitForCount(field, "#question, #error", 0);
      const note = await field.page.evaluate(
        "getComputedStyle(document.querySelector('#messages li'), '::after').content",
      );
      assert.equal(note, '"Delivery not confirmed"');
    }, OPTIONS));

  test("a reload lists every file of the call, and a deleted one as deleted", (): Promise<void> =>
    Environment.run(async (environment: Environment): Promise<void> => {
      const { field, expert } = await startCall(environment);
      const completed = "#transfers li[data-state=completed]";
      const first = selectTransfer(FILE_NAMES[0] ?? "", "completed");
      await field.selectGeneratedFiles(
        Object.fromEntries(FILE_NAMES.map((name: string): [string, number] => [name, 0])),
      );
      for (const callPage of [field, expert]) await waitForCount(callPage, completed, FILE_NAMES.length);
      await expert.confirmButton("Delete", first);

      await waitForTextIn(expert, first, /Deleted from this browser/);

      await Promise.all([field.page.reload(), expert.page.reload()]);
      for (const callPage of [field, expert]) await waitForCount(callPage, completed, FILE_NAMES.length);
      await waitForTextIn(expert, first, /Deleted from this browser/);
      await waitForCount(expert, "#stored-files li", 0);
    }, OPTIONS));
});
