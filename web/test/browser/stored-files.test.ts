import assert from "node:assert/strict";
import { test } from "node:test";
import type { Role } from "../../src/index.js";
import { CallPage, computeDigest, createRandomFile, inviteParticipant } from "../support/call.js";
import { Environment } from "../support/environment.js";
import { waitUntil } from "../support/process.js";

test("a colleague downloads a file that was uploaded after the end of its call", (): Promise<void> =>
  Environment.run(
    async (environment: Environment): Promise<void> => {
      const { cluster } = environment;
      const invite = inviteParticipant.bind(undefined, environment);
      const openLink = (role: Role, link: string): Promise<CallPage> => CallPage.open(environment, role, link);
      const anaLink = await invite("calls create survey --topology sfu --field Ana");
      const colleagueLink = await invite("calls add survey Chloe");
      let ana = await openLink("field", anaLink);
      const ben = await openLink("expert", await invite("calls add survey Ben"));
      await Promise.all([ana.waitForStatus("healthy"), ben.waitForStatus("healthy")]);
      await ana.clickButton("Take photo");
      await ben.waitForElement("#transfers li[data-state=completed]");
      await ben.waitForElement("#call-files li");

      const path = createRandomFile(environment, "scan <b>.bin", 12e6);
      await ana.sendFile(path);
      await waitUntil("a part is saved", async (): Promise<boolean> => (await ana.getSavedBytes("scan <b>.bin")) > 0);
      // The pause keeps the upload unfinished, however slowly the next steps run.
      await ana.clickButton("Pause", "#transfers");
      await cluster.runCommand("calls end survey");
      await ben.waitForStatus("ended");
      await environment.killBrowser("expert");
      await ana.waitForText("Still to upload: 1 file");
      await ana.waitForText("Keep this page open until your files are uploaded");
      const isCameraOn = (video: Element): boolean | undefined =>
        ((video as HTMLVideoElement).srcObject as MediaStream | null)?.active;
      await waitUntil(
        "the camera is off",
        async (): Promise<boolean> => !(await ana.page.$eval("#preview", isCameraOn)),
      );

      await environment.killBrowser("field");
      ana = await openLink("field", anaLink);
      await ana.waitForText("Still to upload: 1 file");
      await ana.clickButton("Resume", "#transfers");
      const chloe = await openLink("expert", colleagueLink);
      await ana.waitForTransfer("scan <b>.bin", "completed");
      await ana.waitForStatus("ended");
      assert.equal(await chloe.downloadDigest("scan <b>.bin"), await computeDigest(path));
    },
    { sfuCount: 1, hasStorage: true },
  ));
