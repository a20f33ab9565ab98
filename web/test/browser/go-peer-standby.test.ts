import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { bundlePageScript, Environment } from "../support/environment.js";
import { startGoPeer } from "../support/go-peer.js";
import { expectFailure } from "../support/known-issue.js";
import { connectSdkPage, waitForExpression } from "../support/sdk-page.js";

/** A stream connection opens in about ten round trips. */
const STREAM_SETUP_MS = 3000;

function buildRouteQuery(condition: string): string {
  return `session.getStatistics().then(({ routes }) => routes.some(({ path, protocol }) => ${condition}))`;
}

async function checkStreamStandby(environment: Environment): Promise<void> {
  const field = await connectSdkPage(environment, "field");
  await field.evaluate(`${bundlePageScript("clip")} publishDevices({ video: true })`);
  startGoPeer(environment, "expert", "vp8", await field.evaluate(`encodeClip("vp8")`));
  await waitForExpression(field, buildRouteQuery(`path === "relay"`));
  await sleep(STREAM_SETUP_MS);
  assert.ok(await field.evaluate(buildRouteQuery(`protocol !== "udp"`)), "every route needs UDP");
}

test("a browser keeps a route to a Go peer that outlasts the blocking of UDP", (): Promise<void> =>
  expectFailure("every route needs UDP", (): Promise<void> =>
    Environment.run(checkStreamStandby, { browsers: { field: "chromium" } }),
  ));
