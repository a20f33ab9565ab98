// A page that cannot prove its user's latest choices starts muted and paused. Every other page needs no click.

import assert from "node:assert/strict";
import { rmSync } from "node:fs";
import { describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { Page } from "puppeteer-core";
import { CallPage, startCall, waitUntilHealthy, type Call } from "../support/call.js";
import { Environment, PARALLEL } from "../support/environment.js";
import { ProfileDisk } from "../support/profile-disk.js";
import { connectSdkPage } from "../support/sdk-page.js";
import { blockSiteData } from "../support/site-data.js";

const UNPROVEN_TEXT = "cannot confirm your last choices";
const OTHER_DEVICE_TEXT = "may still send sound and video";

async function checkSilence({ field, expert }: Call, since: number): Promise<void> {
  await Promise.all([field.waitForText("Unmute"), expert.waitForText("The technician is muted")]);
  await field.waitForElement("#status:is([data-status=healthy], [data-status=paused])");
  await sleep(2000);
  assert.equal(await expert.hasSoundSince(since), false, "the expert has heard the technician");
}

/** Returns a time after the end of the sound that preceded the mute. */
async function muteOffline(environment: Environment, field: CallPage): Promise<number> {
  await environment.network.runScript("field", "ip route delete default");
  await field.clickButton("Mute");
  await field.waitForText("Unmute");
  // The button changes before the choice is stored.
  await sleep(2000);
  return Date.now();
}

function restoreRoute(environment: Environment): Promise<unknown> {
  return environment.network.runScript("field", "ip route add default via 10.1.0.1");
}

function readOrigins(page: Page): Promise<unknown> {
  return page.evaluate("[session.settings.local.muteOrigin, session.settings.local.pauseOrigin]");
}

void describe("choices of a successor", PARALLEL, (): void => {
  test("another device starts muted and paused, says why, and resumes at a click", (): Promise<void> =>
    Environment.run(async (environment: Environment): Promise<void> => {
      const { field: first, expert } = await startCall(environment);
      const mutedAt = await muteOffline(environment, first);
      await environment.killBrowser("field");
      rmSync(environment.getProfileDirectory("field"), { recursive: true, maxRetries: 5 });
      await restoreRoute(environment);
      const field = await CallPage.open(environment, "field");
      await Promise.all([field.waitForText(UNPROVEN_TEXT), expert.waitForStatus("paused")]);
      await checkSilence({ field, expert }, mutedAt);

      await field.page.reload();
      await field.waitForText(UNPROVEN_TEXT);
      await field.waitForStatus("paused");
      for (const name of ["Unmute", "Resume video"]) await field.clickButton(name);
      await Promise.all([waitUntilHealthy({ field, expert }), expert.waitForSound()]);
      await field.page.reload();
      await Promise.all([waitUntilHealthy({ field, expert }), expert.waitForSound()]);
      assert.doesNotMatch(await field.readText(), new RegExp(UNPROVEN_TEXT));
    }));

  const historyChanges: Record<string, [beforeMute: string, afterMute: string]> = {
    "a new history entry": ["", 'history.pushState({ view: "files" }, "")'],
    "a return to an older history entry": ['history.pushState(history.state, "")', "history.back()"],
  };
  for (const [name, [beforeMute, afterMute]] of Object.entries(historyChanges)) {
    test(`with site data blocked, an offline mute outlasts ${name} and a reload`, (): Promise<void> =>
      Environment.run(async (environment: Environment): Promise<void> => {
        blockSiteData(environment, "field");
        const call = await startCall(environment);
        await call.field.page.reload();
        await waitUntilHealthy(call);
        await call.field.page.evaluate(beforeMute);
        const mutedAt = await muteOffline(environment, call.field);
        await call.field.page.evaluate(afterMute);
        await sleep(500);
        await call.field.page.reload();
        await restoreRoute(environment);
        await checkSilence(call, mutedAt);
      }));
  }

  for (const browser of ["chromium", "firefox"] as const) {
    test(`a killed ${browser} needs a click only if its disk has refused a choice`, (): Promise<void> =>
      Environment.run(
        async (environment: Environment): Promise<void> => {
          const disk = new ProfileDisk(environment, "field");
          await (await connectSdkPage(environment, "field")).evaluate("session.setMuted(false)");
          await sleep(1000);
          disk.syncFiles();
          await disk.cutPower();
          const page = await connectSdkPage(environment, "field");
          assert.deepEqual(await readOrigins(page), ["user", "user"]);

          disk.fillSpace(0);
          // The first writes may fit into a block that the database already has.
          await page.evaluate(`(async () => {
            for (let count = 0; count < 40; count++) await session.setMuted(false);
            await session.setMuted(true);
            localStorage.clear();
          })()`);
          await disk.freeSpaceAfterKill();
          assert.deepEqual(await readOrigins(await connectSdkPage(environment, "field")), ["unproven", "unproven"]);
        },
        { browsers: { field: browser }, withoutNodes: true },
      ));
  }

  test("a page that reaches no node warns that its mute may not stop another device", (): Promise<void> =>
    Environment.run(
      async (environment: Environment): Promise<void> => {
        const field = await CallPage.open(environment, "field");
        await field.clickButton("Mute");
        await field.waitForText(OTHER_DEVICE_TEXT);
        await environment.cluster.startNodes();
        await field.waitForText("is not in the call");
        assert.doesNotMatch(await field.readText(), new RegExp(OTHER_DEVICE_TEXT));
      },
      { withoutNodes: true },
    ));
});
