import assert from "node:assert/strict";
import { describe, test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { Role } from "../../src/index.js";
import { computeDigest, createRandomFile, startCall } from "../support/call.js";
import { bundlePageScript, Environment, PARALLEL } from "../support/environment.js";
import { startGoPeer } from "../support/go-peer.js";
import { waitUntil } from "../support/process.js";
import { connectSdkPage, LISTING, waitForExpression } from "../support/sdk-page.js";
import { measureOutage, SERVER_OUTAGES, SPARE_SETUP_MS } from "../support/server-outages.js";

const FILE_SIZE = 1_000_000;
/** More audio packets than can be in flight when the fault begins: 2 s. */
const RECOVERED_PACKET_COUNT = 100;

async function checkFileWithoutSignaling(environment: Environment): Promise<void> {
  const { field, expert } = await startCall(environment);
  const path = createRandomFile(environment, "scan.bin", FILE_SIZE);
  await environment.cluster.killSignalingNodes();
  await field.sendFile(path);
  await waitForExpression(expert.page, `${LISTING}.then(([stored]) => stored?.unfinishedBytes >= ${FILE_SIZE})`);
  assert.equal(await expert.countElements("#transfers li"), 0);
  await environment.cluster.startSignalingNodes();
  await field.waitForTransfer("scan.bin", "completed");
  assert.equal(await expert.downloadDigest("scan.bin"), await computeDigest(path));
}

async function checkGoPeerWithoutSignaling(environment: Environment, role: Role, context: TestContext): Promise<void> {
  const page = await connectSdkPage(environment, role);
  await page.evaluate(`${bundlePageScript("clip")} publishDevices({ video: ${role === "field"}, audio: true })`);
  const clip = await page.evaluate(`encodeClip("vp8")`);
  const goPeer = startGoPeer(environment, role === "field" ? "expert" : "field", "vp8", clip);
  await waitForExpression(page, `session.status.status === "healthy"`);
  await sleep(SPARE_SETUP_MS);
  await environment.cluster.killSignalingNodes();
  await environment.network.rebindBothNats();
  const [faultTime, expectedCount] = [Date.now(), goPeer.listEvents("audio").length + RECOVERED_PACKET_COUNT];
  await waitUntil("the Go peer receives audio", (): boolean => goPeer.listEvents("audio").length >= expectedCount);
  context.diagnostic(`2 s of audio took ${Date.now() - faultTime} ms`);
}

void describe("healing without a registry", PARALLEL, (): void => {
  for (const browser of ["chromium", "firefox"] as const) {
    for (const outage of SERVER_OUTAGES) {
      test(`a call in ${browser} heals without a registry after ${outage.name}`, (context: TestContext): Promise<void> =>
        Environment.run(
          async (environment: Environment): Promise<void> =>
            context.diagnostic(`freeze ${await measureOutage(environment, outage)} ms`),
          { ...outage.options, browsers: { field: browser, expert: browser } },
        ));
    }
  }

  for (const role of ["field", "expert"] as const) {
    test(`Firefox as ${role} and a Go peer heal without signaling after both get new addresses`, (context: TestContext): Promise<void> =>
      Environment.run(
        (environment: Environment): Promise<void> => checkGoPeerWithoutSignaling(environment, role, context),
        {
          browsers: { [role]: "firefox" },
          symmetricNat: true,
        },
      ));
  }

  test("a file that is offered without signaling is stored, and completes when the nodes return", (): Promise<void> =>
    Environment.run(checkFileWithoutSignaling));
});
