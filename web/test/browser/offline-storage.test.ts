// What a browser that reaches no node must keep by itself.

import assert from "node:assert/strict";
import { describe, test } from "node:test";
import type { Page } from "puppeteer-core";
import { BLANK_URL, Environment, PAGE_URL, PARALLEL } from "../support/environment.js";
import { expectFailure } from "../support/known-issue.js";
import { connectSdkPage, findStorageWorker, waitForExpression } from "../support/sdk-page.js";

const OFFLINE = { browsers: { field: "chromium" }, withoutNodes: true } as const;
const { origin } = new URL(PAGE_URL);

async function checkMuteOnFullStorage(environment: Environment): Promise<void> {
  const blank = await environment.openTab("field", BLANK_URL);
  await (await blank.createCDPSession()).send("Storage.overrideQuotaForOrigin", { origin, quotaSize: 1 });
  environment.sessionId = "full";
  const page = await connectSdkPage(environment, "field");
  await page.evaluate("session.setMuted(true)");
  await page.close();
  // A killed Chromium loses the recent writes to localStorage. IndexedDB may accept a write beyond a lowered quota.
  await blank.evaluate(`localStorage.clear();
    new Promise((resolve) => { indexedDB.deleteDatabase("galewright-v1").onsuccess = () => resolve(); })`);
  const reopened = await connectSdkPage(environment, "field");
  assert.equal(await reopened.evaluate("session.settings.local.muted"), true, "the mute is lost");
}

async function offerFile(page: Page): Promise<void> {
  await page.evaluate('void session.sendFile(new File(["text"], "note.txt")).then((id) => (globalThis.noteId = id))');
  await waitForExpression(page, "globalThis.noteId");
}

void describe("storage without a node", PARALLEL, (): void => {
  test("a mute is durable if storage became full after an earlier session", (): Promise<void> =>
    Environment.run(async (environment: Environment): Promise<void> => {
      await (await connectSdkPage(environment, "field")).evaluate("session.close()");
      await checkMuteOnFullStorage(environment);
    }, OFFLINE));

  test("a mute is durable if storage was full before the origin's first session", (): Promise<void> =>
    expectFailure("the mute is lost", (): Promise<void> => Environment.run(checkMuteOnFullStorage, OFFLINE)));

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
