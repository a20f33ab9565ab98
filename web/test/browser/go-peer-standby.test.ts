import assert from "node:assert/strict";
import { describe, test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { Role } from "../../src/index.js";
import { bundlePageScript, Environment, PARALLEL } from "../support/environment.js";
import { startGoPeer } from "../support/go-peer.js";
import { SERVER_ADDRESSES } from "../support/network.js";
import { waitUntil } from "../support/process.js";
import { connectSdkPage, waitForExpression } from "../support/sdk-page.js";

/** A stream connection opens in about ten round trips. */
const STREAM_SETUP_MS = 3000;
/** More audio packets than can be in flight when the fault begins: 1 s. */
const RECOVERED_PACKET_COUNT = 50;
/** A connection whose descriptions were exchanged before the registry stopped opens within this time. */
const PENDING_SETUP_MS = 2000;
/** A Chromium expert follows a new address within 0.6 s. */
const REBINDING_OBSERVATION_MS = 4000;
const REBINDING_CALL_COUNT = 4;
const RELAYS = `{ ${SERVER_ADDRESSES["relay.example.test"]}, ${SERVER_ADDRESSES["relay-2.example.test"]} }`;
/** Blocks signaling too, so that no step of the recovery ladder can open a route. */
const FIREWALL = `table ip fault { chain forward { type filter hook forward priority 0; policy drop;
  ip daddr ${RELAYS} meta l4proto tcp accept; ip saddr ${RELAYS} meta l4proto tcp accept; }; }`;

function buildRouteQuery(condition: string): string {
  return `session.getStatistics().then(({ routes }) => routes.some((route) => ${condition}))`;
}

async function checkStreamStandby(environment: Environment, role: Role, context: TestContext): Promise<void> {
  const page = await connectSdkPage(environment, role);
  await page.evaluate(`${bundlePageScript("clip")} publishDevices({ video: ${role === "field"}, audio: true })`);
  const clip = await page.evaluate(`encodeClip("vp8")`);
  const goPeer = startGoPeer(environment, role === "field" ? "expert" : "field", "vp8", clip);
  await waitForExpression(page, buildRouteQuery(`route.path === "relay"`));
  await waitUntil(
    "a route needs no UDP",
    (): Promise<unknown> => page.evaluate(buildRouteQuery(`route.protocol !== "udp"`)),
    STREAM_SETUP_MS,
  );
  await waitForExpression(page, `session.status.status === "healthy"`);
  await waitForExpression(page, buildRouteQuery(`route.protocol !== "udp" && route.receivedBytes`));

  await environment.network.runScript(role === "field" ? "carrier" : "office", `nft '${FIREWALL}'`);
  const [faultTime, expectedCount] = [Date.now(), goPeer.listEvents("audio").length + RECOVERED_PACKET_COUNT];
  await waitUntil("the Go peer receives audio", (): boolean => goPeer.listEvents("audio").length >= expectedCount);
  context.diagnostic(`1 s of audio took ${Date.now() - faultTime} ms`);
}

async function checkRebindingWithoutRegistry(environment: Environment): Promise<void> {
  const page = await connectSdkPage(environment, "expert");
  await page.evaluate(`${bundlePageScript("clip")} publishDevices({ audio: true })`);
  const goPeer = startGoPeer(environment, "field", "vp8", await page.evaluate(`encodeClip("vp8")`));
  await waitForExpression(page, `session.status.status === "healthy" && session.status.path === "relay"`);
  // No step of the recovery ladder can open a path now.
  environment.cluster.killMajority();
  await sleep(PENDING_SETUP_MS);
  const getAudioCount = (): number => goPeer.listEvents("audio").length;
  const workingCount = getAudioCount();
  await waitUntil("the Go peer receives audio", (): boolean => getAudioCount() > workingCount);
  await environment.network.rebindNat();
  await sleep(REBINDING_OBSERVATION_MS / 2);
  const stalledCount = getAudioCount();
  await sleep(REBINDING_OBSERVATION_MS / 2);
  assert.ok(getAudioCount() > stalledCount, "the expert sends to the old address");
}

/** A connection that is still opening can find the new address by chance, so one call does not show a fix. */
async function checkRebindings(): Promise<void> {
  for (let callIndex = 0; callIndex < REBINDING_CALL_COUNT; callIndex++)
    await Environment.run(checkRebindingWithoutRegistry, { browsers: { expert: "firefox" }, symmetricNat: true });
}

void describe("stream standby to a Go peer", PARALLEL, (): void => {
  for (const role of ["field", "expert"] as const) {
    test(`a browser as ${role} keeps a route that outlasts the blocking of UDP`, (context: TestContext): Promise<void> =>
      Environment.run((environment: Environment): Promise<void> => checkStreamStandby(environment, role, context), {
        browsers: { [role]: "chromium" },
      }));
  }

  test("an expert in Firefox follows a Go peer's new NAT address without a new path", (): Promise<void> =>
    checkRebindings());
});
