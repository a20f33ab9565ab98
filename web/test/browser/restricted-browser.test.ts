// Calls from browsers whose settings or age take something away.

import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { CallPage, createRandomFile, startCall, waitUntilHealthy, type Call } from "../support/call.js";
import { bundlePageScript, Environment, PARALLEL } from "../support/environment.js";
import { waitForFreshVideo } from "../support/faults.js";
import { connectSdkPage } from "../support/sdk-page.js";
import { blockSiteData } from "../support/site-data.js";

async function checkCallWithoutExpertStorage(environment: Environment): Promise<void> {
  const { field, expert } = await startCall(environment);
  await Promise.all([waitForFreshVideo(expert.page), expert.waitForSound(), field.waitForSound()]);
  await expert.waitForText("This window cannot send or receive files");
  await field.sendFile(createRandomFile(environment, "photo.jpg", 100_000));
  await Promise.all([field.waitForTransfer("photo.jpg", "failed"), expert.waitForTransfer("photo.jpg", "failed")]);
  await environment.network.runScript("expert", "ip route delete default");
  await expert.page.type("#chat-text", "written offline\n");
  await expert.clickButton("Mute");
  await expert.waitForText("Unmute");
  // The button changes before the choice is stored.
  await sleep(1000);
  await expert.page.reload();
  await environment.network.runScript("expert", "ip route add default via 10.2.0.1");
  await waitForFreshVideo(expert.page);
  for (const text of ["The expert is muted", "written offline"]) await field.waitForText(text);
  // Firefox reports its own diagnostics of ICE and of a failed or abandoned dial as page errors.
  assert.deepEqual(
    environment.logLines.filter((line: string): boolean =>
      /uncaught(?! Error: (WebRTC|Firefox can.t establish|The connection to wss:\S+ was interrupted))/.test(line),
    ),
    [],
  );
}

async function openPages(environment: Environment): Promise<Call> {
  const [field, expert] = await Promise.all([
    CallPage.open(environment, "field"),
    CallPage.open(environment, "expert"),
  ]);
  return { field, expert };
}

void describe("restricted browsers", PARALLEL, (): void => {
  test("a private window of Firefox has picture and sound, refuses a file, and keeps offline choices", (): Promise<void> =>
    Environment.run(checkCallWithoutExpertStorage, {
      browsers: { field: "chromium", expert: "firefox" },
      firefoxPreferences: { "browser.privatebrowsing.autostart": true },
    }));

  test("Chromium with site data blocked has picture and sound, refuses a file, and keeps offline choices", (): Promise<void> =>
    Environment.run(
      (environment: Environment): Promise<void> => {
        blockSiteData(environment, "expert");
        return checkCallWithoutExpertStorage(environment);
      },
      { browsers: { expert: "chromium" } },
    ));

  for (const role of ["field", "expert"] as const) {
    test(`Firefox that allows only relayed candidates joins as the ${role} peer`, (): Promise<void> =>
      Environment.run(
        async (environment: Environment): Promise<void> => {
          const call = await openPages(environment);
          await waitUntilHealthy(call, "relay");
          await waitForFreshVideo(call.expert.page);
        },
        {
          browsers: { field: "chromium", expert: "chromium", [role]: "firefox" },
          firefoxPreferences: { "media.peerconnection.ice.relay_only": true },
        },
      ));
  }

  test("a browser without video codecs says so, and has sound", (): Promise<void> =>
    Environment.run(
      async (environment: Environment): Promise<void> => {
        const { field, expert } = await openPages(environment);
        await Promise.all([field.waitForText("cannot send video"), expert.waitForText("cannot show video")]);
        await Promise.all([expert.waitForSound(), field.waitForSound()]);
      },
      { initScript: `delete globalThis.VideoEncoder; delete globalThis.VideoDecoder; ${bundlePageScript("probe")}` },
    ));

  test("a browser without audio codecs names them, and has a picture", (): Promise<void> =>
    Environment.run(
      async (environment: Environment): Promise<void> => {
        const expert = await connectSdkPage(environment, "expert");
        for (const scope of [expert, ...expert.workers()]) {
          await scope.evaluate("delete globalThis.AudioEncoder; delete globalThis.AudioDecoder");
        }
        const features =
          'import("/index.js").then(async (sdk) => (await sdk.checkBrowser()).map((item) => item.feature))';
        assert.deepEqual(await expert.evaluate(features), ["microphone", "sound"]);
        await expert.evaluate((): Promise<void> => publishDevices({ audio: true }));
        await (await CallPage.open(environment, "field")).waitForStatus("healthy");
        await expert.waitForFunction((): boolean => session.status.status === "healthy");
      },
      { browsers: { expert: "chromium" } },
    ));

  test("a browser without WebAssembly is told what it lacks", (): Promise<void> =>
    Environment.run(
      async (environment: Environment): Promise<void> => {
        const { page } = await CallPage.open(environment, "field");
        await page.waitForFunction((): boolean => document.body.textContent.includes("lacks WebAssembly"));
      },
      { initScript: "delete globalThis.WebAssembly", withoutNodes: true },
    ));
});
