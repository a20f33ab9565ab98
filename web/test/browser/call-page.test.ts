import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { isDeepStrictEqual } from "node:util";
import { CallPage, createRandomFile, formatLink, startCall } from "../support/call.js";
import { BLANK_URL, Environment, PAGE_URL, PARALLEL } from "../support/environment.js";
import { waitForFreshVideo } from "../support/faults.js";
import { WAIT_TIMEOUT_MS, waitUntil } from "../support/process.js";
import { connectSdkPage } from "../support/sdk-page.js";

const PHONE = { width: 390, height: 700 };
const PREVIEW_SETTINGS = 'document.querySelector("#preview").srcObject.getTracks()[0]?.getSettings()';

describe("the call page", PARALLEL, (): void => {
  test("chat arrives once across an outage and reloads, and a pointer marks the same point on a phone", (): Promise<void> =>
    Environment.run(async (environment: Environment): Promise<void> => {
      const { field, expert } = await startCall(environment);
      await field.page.setViewport({ width: 390, height: 800 });
      await expert.page.waitForFunction('document.querySelector("#remote").videoWidth');
      const source = await (await expert.page.$("#remote"))?.boundingBox();
      assert.ok(source);
      // Both pictures fill their element's width and are centered in its height.
      await expert.page.mouse.move(source.x + source.width / 4, source.y + source.height / 2 + source.width / 8);
      await field.waitForElement("#remote-pointer");
      // A warning can resize the picture, so both are measured at once.
      const { marker, target } = await field.page.$eval(
        "div#remote-pointer",
        ({ offsetLeft, offsetTop }: HTMLElement): { marker: [number, number]; target: DOMRect } => ({
          marker: [offsetLeft, offsetTop],
          target: document.querySelector("#preview")?.getBoundingClientRect().toJSON() as DOMRect,
        }),
      );
      assert.ok(
        Math.hypot(marker[0] - target.width / 4, marker[1] - target.height / 2 - target.width / 8) < 3,
        `marker at ${marker.join()}`,
      );

      await expert.sendChat("<b>left</b>");
      await field.waitForText("<b>left</b>");
      environment.network.setLinkState("down");
      await field.sendChat("a crack");
      await field.page.reload();
      await field.waitForElement("#messages .pending");
      await expert.page.reload();
      environment.network.setLinkState("up");
      await field.waitForElement("#messages .delivered");
      for (const page of [field, expert]) assert.deepEqual(await page.listMessages(), ["<b>left</b>", "a crack"]);
    }));

  test("chat keeps its order and outlasts its tab, and a long message is whole or refused", (): Promise<void> =>
    Environment.run(async (environment: Environment): Promise<void> => {
      const { field, expert } = await startCall(environment);
      const expected = ["first", "second", "é".repeat(8000)];
      environment.network.setLinkState("down");
      await field.sendChat("first");
      await field.page.close();
      const reopened = await CallPage.open(environment, "field");
      for (const text of [...expected.slice(1), "x".repeat(16_010)]) await reopened.sendChat(text);
      await reopened.waitForText("the message is about 10 characters too long");
      assert.equal(await reopened.page.evaluate('document.querySelector("#chat-text").value.length'), 16_010);
      environment.network.setLinkState("up");
      await reopened.waitForElement("#messages .delivered:nth-child(3)");
      for (const page of [reopened, expert]) assert.deepEqual(await page.listMessages(), expected);
    }));

  test("a phone shows the picture, messages and a photo at once, and a click holds the pointer on a paused picture", (): Promise<void> =>
    Environment.run(
      async (environment: Environment): Promise<void> => {
        const { field, expert } = await startCall(environment);
        for (const { page } of [field, expert]) await page.setViewport(PHONE);
        await field.sendChat("a crack");
        await field.clickButton("Take photo");
        await expert.waitForText(/photo-[\d-]+\.\w+ was received/);
        await expert.waitForElement("#thumbnail");
        const chatBox = await (await expert.page.$("#chat"))?.boundingBox();
        assert.ok(chatBox && chatBox.y > 0.8 * PHONE.height);
        const expectedBox = { x: 0, y: 0, width: PHONE.width, height: chatBox.y };
        await waitUntil("the picture fills the screen above the controls", async (): Promise<boolean> =>
          isDeepStrictEqual(await (await expert.page.$("#remote"))?.boundingBox(), expectedBox),
        );
        for (const selector of ["#messages li", "#toasts button:not([hidden])", "#thumbnail", "#leave", "#chat-text"]) {
          assert.ok(await (await expert.page.$(selector))?.isIntersectingViewport({ threshold: 1 }), selector);
        }
        await expert.page.click("#open-thumbnail");
        await expert.waitForElement("#photo canvas");
        await expert.clickButton("Close", "#photo");

        await expert.clickButton("Pause video");
        await field.waitForText("The video is paused on the expert's side");
        await field.waitForElement("body:has(#remote-pointer[hidden])");
        const [x, y] = [PHONE.width / 4, PHONE.height / 2];
        await expert.page.mouse.click(x, y);
        await expert.page.mouse.move(2 * x, y);
        await field.page.reload();
        await field.waitForElement("#remote-pointer[data-held]");
        assert.ok(
          Math.abs(Number(await field.page.evaluate('document.querySelector("#remote-pointer").offsetLeft')) - x) < 2,
        );
        await expert.page.mouse.click(x, y);
        await field.waitForElement("body:has(#remote-pointer[hidden])");

        await expert.clickButton("More");
        await expert.page.click("#devices summary");
        for (const kind of ["microphone", "speaker"]) await expert.waitForElement(`#${kind}`);
        const selectSecond = async (kind: string): Promise<string> => {
          const id = String(await expert.page.evaluate(`document.querySelector("#${kind}").options[1].value`));
          await expert.page.select(`#${kind}`, id);
          return id;
        };
        await expert.page.waitForFunction(
          `document.querySelector("#remote").sinkId === "${await selectSecond("speaker")}"`,
        );
        await expert.page.waitForSelector(`#microphone [selected][value="${await selectSecond("microphone")}"]`);
      },
      { initScript: "", browsers: { field: "chromium", expert: "chromium" } },
    ));

  for (const browser of ["chromium", "firefox"] as const) {
    test(`${browser} reopens each device alone, without overriding mute`, (): Promise<void> =>
      Environment.run(
        async (environment: Environment): Promise<void> => {
          const [field, expert] = await Promise.all([
            CallPage.open(environment, "field", BLANK_URL),
            CallPage.open(environment, "expert"),
          ]);
          await field.page.evaluate('setDeviceFault("audio", "NotAllowedError")');
          await field.page.goto(formatLink(environment, environment.issueToken("field")));
          await Promise.all([field.waitForText("may not use the microphone"), waitForFreshVideo(expert.page)]);
          await field.page.evaluate('setDeviceFault("audio", ""); setDeviceFault("video", "NotReadableError")');
          await Promise.all([
            field.waitForText("The camera does not start"),
            expert.waitForText("camera gives no picture"),
          ]);
          await expert.waitForSound();

          await field.clickButton("Mute");
          await field.page.evaluate('setDeviceFault("audio", "NotFoundError")');
          await field.waitForText("No microphone is connected");
          await field.page.evaluate('setDeviceFault("audio", ""); setDeviceFault("video", "")');
          await field.waitForElement("section:has(#device-notice[hidden])");
          const reopenedTime = Date.now() + 500;
          await waitForFreshVideo(expert.page);
          assert.equal(await expert.hasSoundSince(reopenedTime), false);
          await field.clickButton("Unmute");
          await expert.waitForSound();
        },
        {
          browsers: { field: browser },
          // The SDK retries a denied device by itself only once the site has the permission.
          firefoxPreferences: { "permissions.default.microphone": 1 },
        },
      ));
  }

  test("the camera is switched, and a photo has its full resolution", (): Promise<void> =>
    Environment.run(
      async (environment: Environment): Promise<void> => {
        const [field, expert] = await Promise.all([
          CallPage.open(environment, "field"),
          connectSdkPage(environment, "expert"),
        ]);
        await expert.evaluate((): Promise<void> => session.setMuted(true));
        const readSettings = async (): Promise<MediaTrackSettings> =>
          (await field.page.evaluate(PREVIEW_SETTINGS)) ?? {};
        await field.waitForStatus("healthy");
        // Chromium's second fake camera is a depth sensor, so the photo is taken with the third.
        for (let switchCount = 0; switchCount < 2; switchCount++) {
          const { deviceId } = await readSettings();
          await field.clickButton("Switch camera");
          await waitUntil(
            "another camera runs",
            async (): Promise<boolean> => ((await readSettings()).deviceId ?? deviceId) !== deviceId,
          );
        }
        await field.clickButton("Take photo");
        await field.waitForText("Delivered and verified");
        const size = await expert.evaluate(async (): Promise<number[]> => {
          const photo = await createImageBitmap(await session.openReceivedFile(Object.values(transfers)[0]?.id ?? ""));
          return [photo.width, photo.height];
        });
        assert.deepEqual(size, [3840, 2160]);
        assert.equal((await readSettings()).width, 1280);
        await field.waitForStatus("healthy");
      },
      { initScript: "", browsers: { field: "chromium" } },
    ));

  test("a bad link is explained and leaves the working tab alone, and a replaced tab can return", (): Promise<void> =>
    Environment.run(async (environment: Environment): Promise<void> => {
      const field = await CallPage.open(environment, "field");
      await field.waitForText("The expert is not in the call");
      const token = environment.issueToken("field");
      const forgedLink = formatLink(environment, token.replace(/[^.]+$/, "A".repeat(43)));
      for (const [link, expected] of Object.entries({
        [forgedLink]: "This link is not valid",
        [`${PAGE_URL}#token=${token.slice(0, 70)}`]: "This link is incomplete",
        [formatLink(environment, "a.b.c")]: "This link is incomplete",
        [formatLink(environment, environment.cluster.issueToken(environment.sessionId, "field", 7200))]: "has expired",
      })) {
        await (await CallPage.open(environment, "field", link)).waitForText(expected);
      }
      await field.page.evaluate((link: string): void => location.assign(link), forgedLink);
      await field.waitForText("The call that was open continues");
      assert.equal(await field.countElements("#status[data-reason=peer_absent]"), 1);

      const secondTab = await CallPage.open(environment, "field");
      await field.clickButton("Continue here");
      await secondTab.waitForText("continues in another tab");
      await field.waitForText("The expert is not in the call");

      environment.network.setLinkState("down");
      await CallPage.open(environment, "field", forgedLink);
      await field.waitForText("continues in another tab");
      const reload = field.page.waitForNavigation({ timeout: WAIT_TIMEOUT_MS });
      environment.network.setLinkState("up");
      await reload;
      await field.waitForText("The expert is not in the call");
    }));

  test("a file that another device received is explained", (): Promise<void> =>
    Environment.run(async (environment: Environment): Promise<void> => {
      const { field } = await startCall(environment);
      await field.sendFile(createRandomFile(environment, "scan.bin", 1000));
      await field.waitForTransfer("scan.bin", "completed");
      const otherDevice = await CallPage.open(
        environment,
        "field",
        formatLink(environment, environment.issueToken("expert")),
      );
      await otherDevice.waitForText("another device received it");
    }));

  test("the network check finds blocked UDP and a wrong name, and says what to ask for", (): Promise<void> =>
    Environment.run(
      async (environment: Environment): Promise<void> => {
        await environment.network.dropPackets("meta l4proto udp");
        const link = `${PAGE_URL}#url=${environment.cluster.urls[0] ?? ""}`;
        const [blocked, open] = await Promise.all([
          CallPage.open(environment, "field", `${link}&url=wss://wrong.example.test`),
          CallPage.open(environment, "expert", link),
        ]);
        for (const page of [blocked, open]) await page.clickButton("Check network");
        for (const page of [blocked, open]) {
          await page.waitForText("Calls can work on this network");
          assert.equal(await page.countElements("[data-kind=signaling][data-ok=true]"), 3);
          assert.equal(await page.countElements("[data-kind=relay][data-ok=true]"), page === open ? 3 : 2);
        }
        assert.match(await blocked.readText(), /allow outbound UDP to 203\.0\.113\.4:3478/);
        assert.match(await blocked.readText(), /Check the spelling of wrong\.example\.test/);
        assert.match(await open.readText(), /NAT 198\.18\.2\.1/);
        assert.match(await open.readText(), /example\.test \(TLS, \d+ ms\)/);
        assert.doesNotMatch(await open.readText(), /firewall/);
      },
      { browsers: { field: "chromium", expert: "chromium" } },
    ));
});
