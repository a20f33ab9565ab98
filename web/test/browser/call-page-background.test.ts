import { test } from "node:test";
import { startCall, waitUntilHealthy, type CallPage } from "../support/call.js";
import { Environment } from "../support/environment.js";
import { waitUntil } from "../support/process.js";

const BACKGROUND_TEXT = "The technician's app is in the background";
/** Records the page's real wake locks, and stops its cameras while it is hidden, as a phone does. */
const PHONE_SCRIPT = `{
  const requestLock = navigator.wakeLock?.request.bind(navigator.wakeLock);
  globalThis.locks = [];
  if (requestLock) navigator.wakeLock.request = (type) => requestLock(type).then((lock) => (locks.push(lock), lock));
  const openDevice = navigator.mediaDevices?.getUserMedia.bind(navigator.mediaDevices);
  const cameras = [];
  if (openDevice) navigator.mediaDevices.getUserMedia = async (constraints) => {
    if (constraints.video && document.hidden) throw new DOMException("the page is hidden", "NotReadableError");
    const stream = await openDevice(constraints);
    cameras.push(...stream.getVideoTracks());
    return stream;
  };
  document.addEventListener("visibilitychange", () => document.hidden && cameras.forEach((track) => track.stop()));
}`;

function waitForLockCount({ page }: CallPage, expected: number): Promise<boolean> {
  const hasCount = async (): Promise<boolean> =>
    (await page.evaluate("locks.filter((lock) => !lock.released).length")) === expected;
  return waitUntil(`the page holds ${expected} wake locks`, hasCount);
}

test("the expert learns that the technician's page is hidden, which holds a wake lock while it is visible", (): Promise<void> =>
  Environment.run(
    async (environment: Environment): Promise<void> => {
      const { field, expert } = await startCall(environment);
      await waitForLockCount(field, 1);
      await environment.openTab("field", "about:blank");
      await Promise.all([expert.waitForText(BACKGROUND_TEXT), waitForLockCount(field, 0)]);
      await expert.waitForText("Frozen picture");

      // Chromium sometimes resumes a page that DevTools has frozen, so the whole browser is suspended.
      await environment.network.killProcesses("field", "SIGSTOP");
      await expert.waitForElement("#status:not([data-reason^=capture])");
      await expert.waitForText(BACKGROUND_TEXT);

      await environment.network.killProcesses("field", "SIGCONT");
      await field.page.bringToFront();
      await Promise.all([waitUntilHealthy({ field, expert }), waitForLockCount(field, 1)]);
      await expert.confirmButton("End call");
      await waitForLockCount(field, 0);
    },
    { initScript: PHONE_SCRIPT, browsers: { field: "chromium", expert: "chromium" } },
  ));
