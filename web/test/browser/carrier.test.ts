import { describe, test } from "node:test";
import type { Page } from "puppeteer-core";
import type { Carrier, RouteStatistics, Statistics } from "../../src/index.js";
import { Environment, PARALLEL } from "../support/environment.js";
import { waitUntil } from "../support/process.js";
import { connectSdkPage, waitForReason } from "../support/sdk-page.js";

/** Withholds the lanes' frames until `releaseLanes`, as a suspended AudioContext does during a permission prompt. */
const WITHHOLD_LANES_SCRIPT = `{
  const { promise, resolve } = Promise.withResolvers();
  const { replaceTrack } = RTCRtpSender.prototype;
  RTCRtpSender.prototype.replaceTrack = async function (track) {
    promise.then(() => replaceTrack.call(this, track)).catch(() => {});
  };
  globalThis.releaseLanes = resolve;
}`;

async function waitForCarrier(page: Page, expected: Carrier): Promise<void> {
  await waitUntil(`the routes in use have the carrier ${expected}`, async (): Promise<boolean> => {
    const { routes } = await page.evaluate((): Promise<Statistics> => session.getStatistics());
    const answering = routes.filter(({ state }: RouteStatistics): boolean => state !== "silent");
    return answering.length > 0 && answering.every(({ carrier }: RouteStatistics): boolean => carrier === expected);
  });
  await waitForReason(page, "fresh_evidence");
}

async function connectPages(environment: Environment, standardsOnly: boolean): Promise<[Page, Page]> {
  const field = await connectSdkPage(environment, "field");
  await field.evaluate((): Promise<void> => publishDevices({ video: true }));
  return [field, await connectSdkPage(environment, "expert", { standardsOnly })];
}

void describe("carriers", PARALLEL, (): void => {
  test("each direction returns to its lanes when they begin to work", (): Promise<void> =>
    Environment.run(
      async (environment: Environment): Promise<void> => {
        const [field, expert] = await connectPages(environment, false);
        await Promise.all([waitForCarrier(field, "channel"), waitForCarrier(expert, "channel")]);
        await field.evaluate("releaseLanes()");
        await Promise.all([waitForCarrier(field, "lanes"), waitForCarrier(expert, "channel")]);
        await expert.evaluate("releaseLanes()");
        await waitForCarrier(expert, "lanes");
      },
      { initScript: WITHHOLD_LANES_SCRIPT, browsers: { field: "firefox", expert: "chromium" } },
    ));

  test("a peer follows the other into the standards-only mode", (): Promise<void> =>
    Environment.run(async (environment: Environment): Promise<void> => {
      const [field, expert] = await connectPages(environment, true);
      await Promise.all([waitForCarrier(field, "channel"), waitForCarrier(expert, "channel")]);
    }));
});
