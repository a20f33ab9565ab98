import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { Role } from "../../src/index.js";
import { bundlePageScript, Environment } from "../support/environment.js";
import { HiddenTab } from "../support/hidden-tab.js";

/** The call is silent, because sound would exempt a tab from throttling. */
const PUBLISH_CAMERA =
  "navigator.mediaDevices.getUserMedia({ video: true }).then((stream) => session.publishStream(camera = stream))";
/** Chromium starts to throttle a tab 10 s after hiding it. */
const OBSERVATION_MS = 16_000;

function buildConnectScript(environment: Environment, role: Role): string {
  const parameters = JSON.stringify([{ urls: environment.cluster.urls }, [environment.issueToken(role)]]);
  return `${bundlePageScript("sdk")}; var camera; connectSession(...${parameters}).then(() => ${role === "field" ? PUBLISH_CAMERA : "{}"})`;
}

test("hidden tabs raise no false stall, and still report a dead camera", (): Promise<void> =>
  Environment.run(async (environment: Environment): Promise<void> => {
    const [field, expert] = await Promise.all([HiddenTab.launch(environment, "field"), HiddenTab.launch(environment, "expert")]);
    try {
      await Promise.all([
        field.openAndHide(buildConnectScript(environment, "field")),
        expert.openAndHide(buildConnectScript(environment, "expert")),
      ]);
      for (const tab of [field, expert]) {
        await tab.waitForValue("session.status.status", "healthy");
        await tab.evaluate("statuses.length = 0");
      }
      await sleep(OBSERVATION_MS);
      for (const tab of [field, expert])
        assert.deepEqual(await tab.evaluate("[document.visibilityState, ...statuses]"), ["hidden"]);

      await field.evaluate("camera.getVideoTracks()[0].stop()");
      await expert.waitForValue("session.status.reason", "capture_stalled");
      await field.evaluate(PUBLISH_CAMERA);
      await expert.waitForValue("session.status.status", "healthy");
    } finally {
      await Promise.all([field.close(), expert.close()]);
    }
  }));
