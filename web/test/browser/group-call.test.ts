import assert from "node:assert/strict";
import { test } from "node:test";
import { isDeepStrictEqual } from "node:util";
import { joinCall, type CallPage } from "../support/call.js";
import { Environment } from "../support/environment.js";
import { waitUntil } from "../support/process.js";

async function waitForChat({ page }: CallPage, expected: string[]): Promise<void> {
  const listLines = (rows: HTMLElement[]): string[] =>
    rows.map(({ dataset, textContent }: HTMLElement): string => `${dataset.sender ?? "me"}: ${textContent}`).sort();
  await waitUntil(`the chat is ${expected.join()}`, async (): Promise<boolean> => {
    return isDeepStrictEqual(await page.$$eval("#messages li", listLines), expected);
  });
}

test("three people share a call through an outage, the death of its SFU and a removal", (): Promise<void> =>
  Environment.run(
    async (environment: Environment): Promise<void> => {
      const { cluster, network } = environment;
      const ana = await joinCall(environment, "field", "calls create survey --topology sfu --field Ana");
      await ana.waitForText("Waiting for the expert");
      await ana.waitForText("not end-to-end encrypted");
      assert.equal(await ana.countElements("#choose-files, #take-photo"), 0);

      const ben = await joinCall(environment, "expert", "calls add survey '<b>Ben' --id ben");
      await Promise.all([ana.waitForStatus("healthy"), ben.waitForStatus("healthy")]);
      await ben.waitForSound();
      await ben.sendChat("left");
      await ben.page.waitForFunction('document.querySelector("#remote").videoWidth');
      await ben.page.click("#remote");
      await ana.waitForElement('.pointer[data-held][data-sender="<b>Ben"]');
      await ana.sendChat("a crack");
      await ben.waitForElement("#messages .delivered");

      network.setLinkState("down");
      await ben.waitForText("The technician's video is not getting through");
      await ben.waitForText("Ana (technician, offline)");
      network.setLinkState("up");
      await Promise.all([ana.waitForStatus("healthy"), ben.waitForStatus("healthy")]);

      await cluster.killSfuOfCall("survey");
      await ana.clickButton("Mute");
      await ben.waitForText("Ana (technician, muted)");

      // The new SFU has the chat only because the pages have sent it again.
      const chloe = await joinCall(environment, "expert", "calls add survey Chloe");
      await chloe.waitForStatus("healthy");
      await waitForChat(chloe, ["<b>Ben: left", "Ana: a crack"]);
      await waitForChat(ana, ["<b>Ben: left", "me: a crack"]);
      // Only the other expert is unmuted.
      await Promise.all([chloe.waitForSound(), ana.waitForSound()]);

      await cluster.runCommand("calls remove survey ben");
      await ben.page.bringToFront();
      await ben.waitForText("You were removed from the call");
      await waitUntil("Ben and his pointer are gone", async (): Promise<boolean> => {
        return (await ana.countElements("#participants li, .pointer")) === 2;
      });
      await chloe.page.bringToFront();
      await Promise.all([ana.waitForStatus("healthy"), chloe.waitForStatus("healthy")]);
    },
    { sfuCount: 2 },
  ));

test("two people talk directly, through the SFU while a third is there, and directly again", (): Promise<void> =>
  Environment.run(
    async (environment: Environment): Promise<void> => {
      const ana = await joinCall(environment, "field", "calls create survey --topology auto --field Ana");
      const ben = await joinCall(environment, "expert", "calls add survey Ben");
      const waitForKind = async (notice: string, viewers: CallPage[]): Promise<void> => {
        for (const viewer of viewers) {
          await viewer.page.bringToFront();
          for (const participant of [ana, viewer]) {
            await participant.waitForText(notice);
            await participant.waitForStatus("healthy");
          }
          await Promise.all([viewer.waitForSound(), ana.waitForSound()]);
        }
      };
      await waitForKind("Direct call: end-to-end encrypted", [ben]);
      await ana.sendChat("one");
      await waitForChat(ben, ["Ana: one"]);

      const chloe = await joinCall(environment, "expert", "calls add survey Chloe --id chloe");
      await ana.sendChat("two");
      await waitForKind("not end-to-end encrypted", [chloe, ben]);
      await waitForChat(chloe, ["Ana: one", "Ana: two"]);

      await environment.cluster.runCommand("calls remove survey chloe");
      await ben.sendChat("three");
      await waitForKind("Direct call: end-to-end encrypted", [ben]);
      await waitForChat(ben, ["Ana: one", "Ana: two", "me: three"]);
      await waitForChat(ana, ["Ben: three", "me: one", "me: two"]);
      await ana.clickButton("Mute");
      await ben.waitForText("Ana (technician, muted)");
    },
    { sfuCount: 2 },
  ));
