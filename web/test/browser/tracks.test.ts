import assert from "node:assert/strict";
import { test } from "node:test";
import { joinCall, startCall, waitUntilHealthy, type CallPage } from "../support/call.js";
import { Environment } from "../support/environment.js";
import { waitUntil } from "../support/process.js";
import { REPLACE_SOURCES, selectTile, waitForColor } from "../support/tracks.js";

test("a second camera and the expert's screen have their own tiles, health and pause", (): Promise<void> =>
  Environment.run(async (environment: Environment): Promise<void> => {
    const call = await startCall(environment);
    const { field, expert } = call;
    for (const { page } of [field, expert]) await page.evaluate(REPLACE_SOURCES);
    await field.page.setViewport({ width: 390, height: 700 });
    await field.clickButton("More");
    await field.clickButton("Add camera");
    await field.clickButton("Close", "#panel");
    await expert.clickButton("Share screen");

    await expert.waitForElement(selectTile("Show Technician: Camera 2, Live"));
    await expert.page.focus('#tiles button[aria-label^="Show Technician: Camera 2"]');
    await expert.page.keyboard.press("Enter");
    await waitForColor(expert, "#main-track", 0);
    await waitForColor(field, "#main-track", 0);
    await expert.page.click("#main-track");
    await field.waitForElement(".pointer.on-track[data-held]");
    await field.waitForElement(selectTile("Show Expert: Screen, Live"));
    await field.page.click('#tiles button[aria-label^="Show Expert: Screen"]');
    await waitForColor(field, "#main-track", 2);
    assert.equal(await field.countElements(".pointer"), 0);
    await waitUntilHealthy(call);
    assert.ok(await field.page.evaluate("document.documentElement.scrollWidth <= innerWidth"));

    await field.page.evaluate("isSourceHung = true");
    await expert.waitForText("“Technician: Camera 2” repeats one picture");
    assert.equal(await expert.countElements('#status[data-status="healthy"]'), 0);
    await expert.waitForElement(selectTile("Show Technician: Camera, Live"));
    await expert.page.click('#tiles [data-track="0"] button');
    await waitUntilHealthy(call);
    assert.equal(await expert.countElements("#tiles li:not([data-live])"), 1);

    await field.page.evaluate("isSourceHung = false");
    await field.clickButton("Pause video");
    await expert.waitForElement(selectTile("Stop You: Screen, Paused"));
    await field.clickButton("Resume video");
    await expert.waitForElement(selectTile("Show Technician: Camera 2, Live"));

    await expert.page.click('#tiles button[aria-label^="Stop"]');
    await field.page.click('#tiles button[aria-label^="Stop"]');
    await waitUntil("no tile is left", async (): Promise<boolean> => {
      const counts = await Promise.all(
        [field, expert].map((side: CallPage): Promise<number> => side.countElements("#tiles li, #main-track")),
      );
      return counts.every((count: number): boolean => count === 0);
    });
    await waitUntilHealthy(call);
  }));

test("an expert's screen reaches everybody in a group call, also after the SFU's death", (): Promise<void> =>
  Environment.run(
    async (environment: Environment): Promise<void> => {
      const { cluster } = environment;
      const ana = await joinCall(environment, "field", "calls create survey --topology sfu --field Ana");
      const ben = await joinCall(environment, "expert", "calls add survey Ben");
      await ben.waitForStatus("healthy");
      await ben.page.evaluate(REPLACE_SOURCES);
      await ben.clickButton("Share screen");
      await ana.waitForElement(selectTile("Show Ben: Screen, Live"));
      await ana.page.click('#tiles button[aria-label^="Show Ben"]');
      await waitForColor(ana, "#main-track", 2);

      await cluster.killSfuOfCall("survey");
      const chloe = await joinCall(environment, "expert", "calls add survey Chloe");
      await chloe.waitForElement(selectTile("Show Ben: Screen, Live"));
      await waitForColor(chloe, '#tiles [aria-label^="Show Ben"] video', 2);
      await ana.waitForElement(`${selectTile("Show Ben: Screen, Live")}[aria-pressed="true"]`);
      await Promise.all([ana.waitForStatus("healthy"), chloe.waitForStatus("healthy")]);
    },
    { sfuCount: 2 },
  ));
