// The storage worker without an engine, which lets a test place each fault exactly.

import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { Page } from "puppeteer-core";
import { BLANK_URL, bundlePageScript, Environment, PAGE_URL, PARALLEL } from "../support/environment.js";
import { expectFailure } from "../support/known-issue.js";
import { ProfileDisk } from "../support/profile-disk.js";
import { waitForExpression } from "../support/sdk-page.js";

const CHROMIUM = { browsers: { expert: "chromium" }, withoutNodes: true } as const;
const DATA_NAME = "0000000000000001.data";
const MARKER_NAME = "0000000000000001.published";
/** A takeover that nothing blocks takes a fraction of this. */
const TAKEOVER_TIMEOUT_MS = 4000;
const FILE_ID = JSON.stringify({ role: "expert", sessionId: "store", transferId: "1" });
const READ_EXPRESSION = `import("./index.js").then(async (sdk) => (await sdk.openStoredFile(${FILE_ID})).text())`;
const DELETE_EXPRESSION = `import("./index.js").then((sdk) => sdk.deleteStoredFile(${FILE_ID}))`;
const LARGE_SIZE = 10_000_000;
/** The answers of a Chromium that has started on a full disk. On a real one, its last free blocks select among them. */
const FULL_DISK_SCRIPTS = [
  'Promise.reject(new DOMException("the state has changed", "InvalidStateError"))',
  `Promise.resolve({ keys: () => [], getDirectoryHandle: (name, { create } = {}) =>
    Promise.reject(new DOMException(name, create ? "InvalidStateError" : "NotFoundError")) })`,
].map(
  (root: string): string => `navigator.storage.getDirectory = () => ${root};
  indexedDB.open = () => { throw new DOMException("the disk is full", "QuotaExceededError"); }; 0`,
);

async function openStore(page: Page): Promise<Page> {
  await page.evaluate(bundlePageScript("store"));
  await page.evaluate("openStore()");
  return page;
}

async function openStoreInTab(environment: Environment): Promise<Page> {
  return openStore(await environment.openTab("expert", BLANK_URL));
}

/** Repeats a failed operation, as the engine does. */
function retryOperation(page: Page, expression: string): Promise<void> {
  return waitForExpression(page, `${expression}.then(() => true, (error) => console.log(String(error)))`);
}

async function openWithSavedPart(environment: Environment): Promise<Page> {
  const page = await openStoreInTab(environment);
  await page.evaluate(`saveText("${DATA_NAME}", 0, "first ")`);
  return page;
}

async function checkCompletion(page: Page): Promise<void> {
  await retryOperation(page, `saveText("${DATA_NAME}", 13, "third")`);
  await page.evaluate(`saveText("${DATA_NAME}", 6, "second ")`);
  await page.reload();
  assert.equal(await (await openStore(page)).evaluate(`readText("${DATA_NAME}")`), "first second third");
  await page.evaluate(`saveText("${MARKER_NAME}", 0, '{"size":18}')`);
  assert.equal(await page.evaluate(READ_EXPRESSION), "first second third");
}

/** Publishes a file of LARGE_SIZE bytes, which a browser keeps outside its database. */
async function saveLargeFile(page: Page): Promise<void> {
  await page.evaluate(`saveText("${DATA_NAME}", 0, "x".repeat(${LARGE_SIZE}))`);
  await page.evaluate(`saveText("${MARKER_NAME}", 0, '{"name":"kept.bin"}')`);
}

async function checkLargeFile(page: Page): Promise<void> {
  assert.equal(await page.evaluate(`${READ_EXPRESSION}.then((text) => text === "x".repeat(${LARGE_SIZE}))`), true);
}

const FULL_DISK_FAILURE = "the full disk stays unusable";
/** Firefox passes about one trial in four. */
const FULL_DISK_TRIAL_COUNT = 20;

async function checkDeletionOnFullDisk(environment: Environment): Promise<void> {
  const disk = new ProfileDisk(environment, "expert");
  const page = await openStoreInTab(environment);
  await saveLargeFile(page);
  disk.fillSpace(3_000_000);
  const saveChunk = `saveText("0000000000000002.data", 0, "y".repeat(65536))`;
  await page.evaluate(`(async () => {
    for (let failureCount = 0; failureCount < 5; ) await ${saveChunk}.catch(() => failureCount++);
  })()`);
  await assert.doesNotReject(async (): Promise<void> => {
    await checkLargeFile(page);
    await page.evaluate(DELETE_EXPRESSION);
    await retryOperation(page, saveChunk);
  }, FULL_DISK_FAILURE);
}

void describe("the storage worker", PARALLEL, (): void => {
  for (const browser of ["chromium", "firefox"] as const) {
    const options = { browsers: { expert: browser }, withoutNodes: true };

    test(`${browser} continues a file after a failed write and a reload on a full disk`, (): Promise<void> =>
      Environment.run(async (environment: Environment): Promise<void> => {
        const disk = new ProfileDisk(environment, "expert");
        const page = await openWithSavedPart(environment);
        disk.fillSpace(0);
        await assert.rejects(page.evaluate(`saveText("${DATA_NAME}", 6, "x".repeat(${LARGE_SIZE}))`));
        await page.reload();
        disk.freeSpace();
        await checkCompletion(await openStore(page));
      }, options));

    test(`${browser} keeps a file through a power loss right after the first write of a new origin`, (): Promise<void> =>
      Environment.run(async (environment: Environment): Promise<void> => {
        const disk = new ProfileDisk(environment, "expert");
        await saveLargeFile(await openStoreInTab(environment));
        await disk.cutPower();
        await checkLargeFile(await openStoreInTab(environment));
      }, options));

    test(`${browser} reads and deletes a file after files have filled the disk`, (): Promise<void> => {
      const runTrial = (): Promise<void> => Environment.run(checkDeletionOnFullDisk, options);
      if (browser === "chromium") return runTrial();
      return expectFailure(FULL_DISK_FAILURE, async (): Promise<void> => {
        for (let trial = 0; trial < FULL_DISK_TRIAL_COUNT; trial++) await runTrial();
      });
    });

    test(`${browser} frees the space of a deleted file that has been verified and read`, (): Promise<void> =>
      Environment.run(async (environment: Environment): Promise<void> => {
        const page = await openStoreInTab(environment);
        await saveLargeFile(page);
        await page.evaluate(`files.hashFile("${DATA_NAME}").then(() => import("./index.js"))
          .then(async (sdk) => (await sdk.openStoredFile(${FILE_ID})).size)`);
        await page.evaluate(DELETE_EXPRESSION);
        await waitForExpression(
          page,
          `navigator.storage.estimate().then(({ usage }) => usage < ${LARGE_SIZE / 2})`,
          5000,
        );
      }, options));
  }

  test("a file survives a power loss after a later write has found storage full", (): Promise<void> =>
    Environment.run(async (environment: Environment): Promise<void> => {
      const disk = new ProfileDisk(environment, "expert");
      const devTools = await (await environment.openTab("expert", BLANK_URL)).createCDPSession();
      const quota = { origin: new URL(PAGE_URL).origin, quotaSize: 1.5 * LARGE_SIZE };
      await devTools.send("Storage.overrideQuotaForOrigin", quota);
      const page = await openStoreInTab(environment);
      await saveLargeFile(page);
      const failedWrite = `saveText("0000000000000002.data", 0, "y".repeat(${LARGE_SIZE})).catch(({ name }) => name)`;
      assert.equal(await page.evaluate(failedWrite), "QuotaExceededError");
      await disk.cutPower();
      await checkLargeFile(await openStoreInTab(environment));
    }, CHROMIUM));

  test("a late write of a suspended tab changes no saved chunk, and deleting the file leaves nothing", (): Promise<void> =>
    Environment.run(async (environment: Environment): Promise<void> => {
      const suspended = await openWithSavedPart(environment);
      const page = await openStoreInTab(environment);
      await checkCompletion(page);
      await assert.rejects(suspended.evaluate(`saveText("${DATA_NAME}", 6, "late")`), /a newer instance/);
      await suspended.evaluate(`saveLateText("${DATA_NAME}", 6, "late")`);
      assert.equal(await page.evaluate(READ_EXPRESSION), "first second third");
      await page.evaluate(DELETE_EXPRESSION);
      assert.deepEqual(await page.evaluate("listStorage()"), []);
    }, CHROMIUM));

  test("a second tab waits for the open transaction of a suspended tab, and then continues its file", (): Promise<void> =>
    Environment.run(async (environment: Environment): Promise<void> => {
      const suspended = await openWithSavedPart(environment);
      // Chained requests keep the transaction open, as a process that is stopped before its commit does.
      await suspended.evaluate(`new Promise((resolve) => {
        indexedDB.open("galewright-v1").onsuccess = ({ target }) => {
          const instances = target.result.transaction("instances", "readwrite").objectStore("instances");
          const sendRequest = () => globalThis.isReleased || (instances.count().onsuccess = sendRequest);
          instances.count().onsuccess = () => resolve();
          sendRequest();
        };
      })`);
      const page = await environment.openTab("expert", BLANK_URL);
      const save = openStore(page).then((): Promise<unknown> => page.evaluate(`saveText("${DATA_NAME}", 6, "second")`));
      const isSaved = await Promise.race([save.then((): boolean => true), sleep(TAKEOVER_TIMEOUT_MS, false)]);
      assert.equal(isSaved, false, "the second tab has written without fencing the first");
      await suspended.evaluate("globalThis.isReleased = true");
      await save;
      await assert.rejects(suspended.evaluate(`saveText("${DATA_NAME}", 0, "late")`), /a newer instance/);
      assert.equal(await page.evaluate(`readText("${DATA_NAME}")`), "first second");
    }, CHROMIUM));

  test("a browser that opens neither IndexedDB nor OPFS takes no stored file for missing", (): Promise<void> =>
    Environment.run(async (environment: Environment): Promise<void> => {
      const page = await openStoreInTab(environment);
      await saveLargeFile(page);
      for (const script of FULL_DISK_SCRIPTS) {
        await page.evaluateOnNewDocument(script);
        await page.reload();
        await assert.rejects(page.evaluate(READ_EXPRESSION), /storage is unreadable/);
        await assert.rejects(
          page.evaluate('import("./index.js").then((sdk) => sdk.listStoredSessions())'),
          /storage is unreadable/,
        );
      }

      await page.goto(PAGE_URL);
      await waitForExpression(page, 'document.body.innerText.includes("Free some space to see the files")');
      await page.evaluate("delete indexedDB.open; delete navigator.storage.getDirectory");
      await waitForExpression(page, 'document.body.innerText.includes("kept.bin")');
      await waitForExpression(page, 'document.querySelector("#error").hidden');
    }, CHROMIUM));
});
