// A field peer with two interfaces: on stock Linux, and with the routing rule of docs/browser.md.

import assert from "node:assert/strict";
import { describe, test } from "node:test";
import type { Page } from "puppeteer-core";
import type { RouteStatistics, Statistics } from "../../src/index.js";
import { computeDigest, createRandomFile, startCall, waitUntilHealthy, type Call } from "../support/call.js";
import { Environment, PARALLEL } from "../support/environment.js";
import { waitForFreshVideo } from "../support/faults.js";
import { CELLULAR, SATELLITE } from "../support/network.js";
import { waitUntil } from "../support/process.js";
import { connectSdkPage, waitForReason } from "../support/sdk-page.js";

/** The registry must record the field peer's saved ranges, so this needs the field peer's signaling. */
async function checkFileToField(environment: Environment, { field, expert }: Call): Promise<void> {
  const path = createRandomFile(environment, "plan.bin", 1_000_000);
  await expert.sendFile(path);
  assert.equal(await field.downloadDigest("plan.bin"), await computeDigest(path));
  await expert.waitForTransfer("plan.bin", "completed");
}

async function waitForStall({ field, expert }: Call): Promise<void> {
  await Promise.all([field.waitForStatus("recovering"), expert.waitForStatus("recovering")]);
}

async function checkStockRouting(environment: Environment): Promise<void> {
  const { network } = environment;
  const call = await startCall(environment);
  await call.field.waitForText("unusable, so the call cannot move to it");
  await call.field.clickButton("Check network");
  await call.field.waitForText("A call cannot move to the interface with the address 10.1.1.2.");

  network.setLinkState("down", 0);
  await Promise.all([waitForStall(call), call.expert.waitForText("Frozen picture")]);
  await network.disconnectFieldInterface(0);
  await waitForFreshVideo(call.expert.page);
  await waitUntilHealthy(call);
  await checkFileToField(environment, call);
  await waitUntil(
    "no interface is called unusable",
    async (): Promise<boolean> => !(await call.field.readText()).includes("unusable, so"),
  );
}

void describe("two interfaces", PARALLEL, (): void => {
  for (const field of ["chromium", "firefox"] as const) {
    test(`on stock Linux, ${field} calls the second unusable, and moves to it once the system drops the first`, (): Promise<void> =>
      Environment.run(checkStockRouting, {
        links: [CELLULAR, CELLULAR],
        browsers: { field },
        // Firefox reveals all interfaces only to a page that captures from a real device.
        soundCardRoles: field === "firefox" ? ["field"] : [],
      }));
  }

  test("with source routing, Chromium uses the faster of two interfaces, also at a new address, until that one goes silent", (): Promise<void> =>
    Environment.run(
      async (environment: Environment): Promise<void> => {
        // A page without permission to capture gets only the interface of the default route.
        const field = await connectSdkPage(environment, "field");
        await field.evaluate((): Promise<void> => publishDevices({ video: true }));
        const expert = await connectSdkPage(environment, "expert");
        const getStatistics = (page: Page): Promise<Statistics> =>
          page.evaluate((): Promise<Statistics> => session.getStatistics());
        const getUplink = (): Promise<string> => field.evaluate((): string => session.status.uplink);
        // TCP follows the default route, which is the satellite's.
        const satellite = await waitUntil("the stream route is open", async (): Promise<RouteStatistics | undefined> =>
          (await getStatistics(field)).routes.find(({ protocol }: RouteStatistics): boolean => protocol !== "udp"),
        );
        const waitForUplink = (isSatellite: boolean): Promise<boolean> =>
          waitUntil(
            `the status and the picture's age show that the satellite is ${isSatellite ? "in use" : "unused"}`,
            async (): Promise<boolean> => {
              await waitForReason(expert, "fresh_evidence");
              const isSlow = ((await getStatistics(expert)).frameAge ?? Infinity) >= SATELLITE.delayMs;
              return isSlow === isSatellite && ((await getUplink()) === satellite.uplink) === isSatellite;
            },
          );
        await waitForUplink(false);
        await environment.network.replaceFieldAddress(1);
        await waitUntil(
          "the status names the satellite",
          async (): Promise<boolean> => (await getUplink()) === satellite.uplink,
        );
        await waitForUplink(false);
        environment.network.setLinkState("down", 1);
        await waitForUplink(true);
      },
      { links: [SATELLITE, CELLULAR], sourceRouting: true, browsers: { field: "chromium" } },
    ));

  test("with source routing, Chromium recovers and saves a file while the interface of its default route is silent", (): Promise<void> =>
    Environment.run(
      async (environment: Environment): Promise<void> => {
        const { network } = environment;
        const call = await startCall(environment);
        await waitForFreshVideo(call.expert.page);
        network.setLinkState("down", 0);
        network.setLinkState("down", 1);
        await waitForStall(call);
        network.setLinkState("up", 1);
        await waitUntilHealthy(call);
        await checkFileToField(environment, call);
      },
      { links: [CELLULAR, CELLULAR], sourceRouting: true, browsers: { field: "chromium" } },
    ));
});
