import assert from "node:assert/strict";
import { test } from "node:test";
import type { DeviceChoice, DeviceList } from "../../src/index.js";
import { bundlePageScript, Environment } from "../support/environment.js";
import { connectSdkPage, waitForExpression } from "../support/sdk-page.js";

test("the user selects a camera, a microphone and a speaker", (): Promise<void> =>
  Environment.run(
    async (environment: Environment): Promise<void> => {
      const page = await connectSdkPage(environment, "field");
      await page.evaluate(bundlePageScript("players"));
      await page.evaluate(`import("/index.js").then((sdk) => void (self.published = sdk.publishDevices(session)))`);
      await waitForExpression(page, "published.states.camera === 'live' && published.states.microphone === 'live'");
      const listDevices = (): Promise<DeviceList> => page.evaluate("published.listDevices()") as Promise<DeviceList>;
      for (const [kind, method, idInUse] of [
        ["cameras", "selectCamera", "published.stream.getVideoTracks()[0].getSettings().deviceId"],
        ["microphones", "selectMicrophone", "published.stream.getAudioTracks()[0].getSettings().deviceId"],
        ["speakers", "selectSpeaker", "player.sinkId"],
      ] as const) {
        const choice = (await listDevices())[kind].findLast(({ isSelected }: DeviceChoice): boolean => !isSelected);
        assert.ok(choice, `there are no other ${kind}`);
        await page.evaluate(`addPlayer(true); published.${method}("${choice.id}")`);
        await assert.rejects(page.evaluate(`published.${method}("unplugged")`), /NotFoundError/);
        await page.evaluate("addPlayer(true)");
        await waitForExpression(page, `${idInUse} === "${choice.id}"`);
        const selected = (await listDevices())[kind].filter(({ isSelected }: DeviceChoice): boolean => isSelected);
        assert.deepEqual(selected, [{ ...choice, isSelected: true }]);
      }
    },
    { browsers: { field: "chromium" }, initScript: "" },
  ));
