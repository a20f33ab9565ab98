import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Environment } from "../support/environment.js";
import { expectFailure } from "../support/known-issue.js";
import { CELLULAR } from "../support/network.js";
import { connectSdkPage, waitForExpression } from "../support/sdk-page.js";

const OBSERVATION_SECONDS = 30;
/** One call that works by chance does not show a fix. The first stall ends the test. */
const CALL_COUNT = 4;

async function checkNarrowStart(environment: Environment): Promise<void> {
  const [field, expert] = await Promise.all([
    connectSdkPage(environment, "field"),
    connectSdkPage(environment, "expert"),
  ]);
  await Promise.all([
    field.evaluate("publishDevices({ video: true, audio: true })"),
    expert.evaluate("publishDevices({ audio: true })"),
  ]);
  await waitForExpression(expert, `session.status.status !== "connecting"`);
  for (let second = 0; second < OBSERVATION_SECONDS; second++) {
    await sleep(1000);
    assert.doesNotMatch(String(await expert.evaluate("statuses")), /recovering|degraded/, "the call has stalled");
  }
}

async function checkNarrowStarts(): Promise<void> {
  for (let callIndex = 0; callIndex < CALL_COUNT; callIndex++) {
    await Environment.run(checkNarrowStart, {
      links: [{ ...CELLULAR, bitrate: 64_000, queueMs: 500 }],
      browsers: { field: "firefox", expert: "firefox" },
    });
  }
}

test("a call in Firefox that starts on a steady link of 64 kbit/s does not stall", (): Promise<void> =>
  expectFailure("the call has stalled", checkNarrowStarts));
