// What a browser that reaches no node must keep by itself.

import assert from "node:assert/strict";
import { describe, test } from "node:test";
import type { Page } from "puppeteer-core";
import { BLANK_URL, bundlePageScript, Environment, PAGE_URL, PARALLEL } from "../support/environment.js";
import { ProfileDisk } from "../support/profile-disk.js";
import { connectSdkPage, findStorageWorker, waitForExpression, waitForReason } from "../support/sdk-page.js";

const OFFLINE = { browsers: { field: "chromium" }, withoutNodes: true } as const;
const { origin } = new URL(PAGE_URL);

const CHOICES_EXPRESSION = "[session.settings.local.muted, session.settings.local.videoPaused]";

async function setQuota(environment: Environment, quotaSize: number): Promise<Page> {
  const blank = await environment.openTab("field", BLANK_URL);
  await (await blank.createCDPSession()).send("Storage.overrideQuotaForOrigin", { origin, quotaSize });
  return blank;
}

/** Mutes and pauses on full storage, and returns the page of the next instance, whose storage has `laterQuotaSize`. */
async function restartAfterStop(
  environment: Environment,
  laterQuotaSize: number,
  beforeStop?: (page: Page) => Promise<void>,
): Promise<Page> {
  await setQuota(environment, 1);
  const page = await connectSdkPage(environment, "field");
  await beforeStop?.(page);
  await page.evaluate("session.setMuted(true).then(() => session.setVideoPaused(true))");
  await page.close();
  const blank = await setQuota(environment, laterQuotaSize);
  await waitForExpression(blank, "navigator.locks.query().then(({ held }) => held.length === 0)");
  // A killed Chromium loses the recent writes to localStorage. IndexedDB may accept a write beyond a lowered quota.
  await blank.evaluate(`localStorage.clear();
    new Promise((resolve) => { indexedDB.deleteDatabase("galewright-v1").onsuccess = () => resolve(); })`);
  return connectSdkPage(environment, "field");
}

async function checkChoices(page: Page, isStopped: boolean): Promise<void> {
  assert.deepEqual(await page.evaluate(CHOICES_EXPRESSION), [isStopped, isStopped], "the choices are lost");
}

async function offerFile(page: Page): Promise<void> {
  await page.evaluate('void session.sendFile(new File(["text"], "note.txt")).then((id) => (globalThis.noteId = id))');
  await waitForExpression(page, "globalThis.noteId");
}

void describe("storage without a node", PARALLEL, (): void => {
  test("a mute and a pause hold if storage became full after an earlier session", (): Promise<void> =>
    Environment.run(async (environment: Environment): Promise<void> => {
      await (await connectSdkPage(environment, "field")).evaluate("session.close()");
      environment.sessionId = "full";
      await checkChoices(await restartAfterStop(environment, 1), true);
    }, OFFLINE));

  test("a mute and a pause hold if storage was full before the origin's first session", (): Promise<void> =>
    Environment.run(async (environment: Environment): Promise<void> => {
      const page = await restartAfterStop(environment, 1);
      await checkChoices(page, true);
      // Neither a reload nor a second tab can have lost a choice.
      await page.evaluate("session.setMuted(false).then(() => session.setVideoPaused(false))");
      await page.reload();
      await page.evaluate(bundlePageScript("sdk"));
      const tokens = [environment.issueToken("field")];
      await page.evaluate(
        `connectSession(${JSON.stringify({ urls: environment.cluster.urls })}, ${JSON.stringify(tokens)})`,
      );
      await checkChoices(page, false);
      await checkChoices(await connectSdkPage(environment, "field"), false);
    }, OFFLINE));

  test("a tab that is still starting on full storage does not lift the mute of the next", (): Promise<void> =>
    Environment.run(async (environment: Environment): Promise<void> => {
      const starting = await setQuota(environment, 1);
      await starting.evaluate(`new Promise((resolve) => navigator.locks
        .request("galewright-v1/field.${environment.sessionId}", () => new Promise(() => resolve())).catch(String))`);
      await checkChoices(await connectSdkPage(environment, "field"), true);
    }, OFFLINE));

  test("a mute and a pause hold in a Firefox that is killed on a full disk", (): Promise<void> =>
    Environment.run(
      async (environment: Environment): Promise<void> => {
        const disk = new ProfileDisk(environment, "field");
        const page = await connectSdkPage(environment, "field");
        await checkChoices(page, false);
        disk.fillSpace(0);
        await page.evaluate("session.setMuted(true).then(() => session.setVideoPaused(true))");
        // Without localStorage, the next page knows only what a restarted browser would.
        await page.goto(`${BLANK_URL}?closed`);
        await waitForExpression(page, "navigator.locks.query().then(({ held }) => held.length === 0)");
        await page.evaluate("localStorage.clear()");
        await checkChoices(await connectSdkPage(environment, "field"), true);
      },
      { browsers: { field: "firefox" }, withoutNodes: true },
    ));

  test("a mute and a pause hold if full storage is freed between a crash and the next start", (): Promise<void> =>
    Environment.run(async (environment: Environment): Promise<void> => {
      await environment.cluster.startNodes();
      const page = await restartAfterStop(environment, 1e9, async (first: Page): Promise<void> => {
        await waitForReason(first, "peer_absent");
        await environment.network.runScript("field", "ip route delete default");
      });
      await environment.network.runScript("field", "ip route add default via 10.1.0.1");
      await waitForReason(page, "peer_absent");
      await checkChoices(page, true);
    }, OFFLINE));

  test("a cancellation that is not awaited precedes the close that follows it", (): Promise<void> =>
    Environment.run(async (environment: Environment): Promise<void> => {
      const page = await connectSdkPage(environment, "field");
      await offerFile(page);
      await page.evaluate("session.cancelTransfer(noteId).catch(console.error), session.close()");
      await environment.cluster.startNodes();
      await waitForExpression(
        await connectSdkPage(environment, "field"),
        'transfers["note.txt"]?.state === "cancelled"',
      );
    }, OFFLINE));

  test("storage works again after the site's data is cleared under a file that is being closed", (): Promise<void> =>
    Environment.run(async (environment: Environment): Promise<void> => {
      const page = await connectSdkPage(environment, "field");
      await page.evaluate(
        'void ((globalThis.channel = new BroadcastChannel("closing")).onmessage = () => (globalThis.isClosing = true))',
      );
      // The loop stands for the close, which never returns.
      await findStorageWorker(page).evaluate(`FileSystemSyncAccessHandle.prototype.close = () => {
        new BroadcastChannel("closing").postMessage(true);
        for (;;);
      }`);
      await page.evaluate("void session.setMuted(true).then(() => (globalThis.isMuteStored = true))");
      await waitForExpression(page, "globalThis.isClosing");
      await (await page.createCDPSession()).send("Storage.clearDataForOrigin", { origin, storageTypes: "all" });
      await waitForExpression(page, "globalThis.isMuteStored");
      await offerFile(page);
      await page.evaluate("localStorage.clear()");
      const secondTab = await connectSdkPage(environment, "field");
      assert.equal(await secondTab.evaluate("session.settings.local.muted"), true);
      await waitForExpression(page, 'session.status.reason === "replaced"');
    }, OFFLINE));
});
