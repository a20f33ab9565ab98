import assert from "node:assert/strict";
import { join } from "node:path";
import { describe, test } from "node:test";
import type { Role, VideoCodec } from "../../src/index.js";
import { CallPage, computeDigest, createRandomFile } from "../support/call.js";
import { bundlePageScript, Environment, PARALLEL } from "../support/environment.js";
import { DIRECT_ROUTE_LOST, DISABLE_LANES_SCRIPT, NEW_ADDRESS, UDP_BLOCKED, type Fault } from "../support/faults.js";
import { getReceivedDirectory, startGoPeer } from "../support/go-peer.js";
import { waitUntil, type NamespaceProcess } from "../support/process.js";

/** More audio packets than can be in flight when a fault begins: 2 s. */
const RECOVERED_PACKET_COUNT = 100;

async function waitForMedia(browser: CallPage, goPeer: NamespaceProcess): Promise<void> {
  const expectedCount = goPeer.listEvents("audio").length + RECOVERED_PACKET_COUNT;
  await waitUntil("the Go peer receives audio", (): boolean => goPeer.listEvents("audio").length >= expectedCount);
  await browser.waitForSound();
}

async function checkCall(
  environment: Environment,
  browserRole: Role,
  codec: VideoCodec,
  faults: Fault[],
): Promise<[CallPage, NamespaceProcess]> {
  const goRole = browserRole === "field" ? "expert" : "field";
  const browser = await CallPage.open(environment, browserRole);
  await browser.page.evaluate(bundlePageScript("clip"));
  const goPeer = startGoPeer(environment, goRole, codec, await browser.page.evaluate(`encodeClip("${codec}")`));
  const goPath = createRandomFile(environment, "from-go.bin", 1_000_000);
  goPeer.sendCommand(goPath);
  await Promise.all([browser.waitForStatus("healthy", "direct"), goPeer.waitForEvent("status", "HEALTHY DIRECT")]);

  const path = createRandomFile(environment, "from-browser.bin", 1_000_000);
  await browser.sendFile(path);
  for (const { name, inject, remainingPath } of faults) {
    environment.appendLog("test", name);
    await inject(environment);
    await waitForMedia(browser, goPeer);
    await browser.waitForStatus("healthy", remainingPath);
    if (remainingPath) await goPeer.waitForEvent("status", `HEALTHY ${remainingPath.toUpperCase()}`);
  }
  await goPeer.waitForEvent("from-browser.bin", "TRANSFER_COMPLETED");
  assert.equal(
    await computeDigest(join(getReceivedDirectory(environment), "from-browser.bin")),
    await computeDigest(path),
  );
  assert.equal(await browser.downloadDigest("from-go.bin"), await computeDigest(goPath));
  return [browser, goPeer];
}

void describe("Go peers", PARALLEL, (): void => {
  for (const [name, role, codec] of [
    ["chromium", "field", "vp8"],
    ["chromium", "expert", "h264"],
    ["firefox", "field", "vp8"],
    ["firefox", "expert", "vp8"],
  ] as const) {
    test(`${name} as ${role} exchanges ${codec}, audio and files with the Go SDK through faults`, (): Promise<void> =>
      Environment.run(
        async (environment: Environment): Promise<void> => {
          await checkCall(environment, role, codec, [DIRECT_ROUTE_LOST, NEW_ADDRESS, UDP_BLOCKED]);
        },
        { browsers: { [role]: name } },
      ));
  }

  test("the Go SDK carries the signaling of a browser whose TCP is blocked", (): Promise<void> =>
    Environment.run(async (environment: Environment): Promise<void> => {
      const [browser, goPeer] = await checkCall(environment, "field", "vp8", []);
      await environment.network.dropPackets("meta l4proto tcp");
      await browser.sendFile(createRandomFile(environment, "later.bin", 1000));
      await goPeer.waitForEvent("later.bin", "TRANSFER_COMPLETED");
    }));

  test("the Go SDK follows a browser to the data channel", (): Promise<void> =>
    Environment.run(
      async (environment: Environment): Promise<void> => {
        await checkCall(environment, "field", "vp8", []);
      },
      {
        initScript: DISABLE_LANES_SCRIPT + bundlePageScript("probe"),
      },
    ));
});
