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
const OTHER_DATA_NAME = "0000000000000002.data";
/** A takeover from a tab that holds only an access handle takes 2 to 3 s. */
const TAKEOVER_TIMEOUT_MS = 4000;
const FILE_ID = JSON.stringify({ role: "expert", sessionId: "store", transferId: "1" });
const DIRECTORY_EXPRESSION = `navigator.storage.getDirectory()
  .then((root) => root.getDirectoryHandle("galewright-v1")).then((top) => top.getDirectoryHandle("expert.store"))`;
/** The answers of a Chromium that has started on a full disk. On a real one, its last free blocks select among them. */
const FULL_DISK_SCRIPTS = [
  'Promise.reject(new DOMException("the state has changed", "InvalidStateError"))',
  `Promise.resolve({ keys: () => [], getDirectoryHandle: (name, { create }) =>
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

/** Repeats a failed operation, as the engine does. */
function retryOperation(page: Page, expression: string): Promise<void> {
  return waitForExpression(page, `${expression}.then(() => true, (error) => console.log(String(error)))`);
}

async function openWithSavedPart(environment: Environment): Promise<Page> {
  const page = await openStore(await environment.openTab("expert", BLANK_URL));
  await page.evaluate(`saveText("${DATA_NAME}", 0, "first ")`);
  return page;
}

async function checkCompletion(page: Page): Promise<void> {
  await retryOperation(page, `saveText("${DATA_NAME}", 13, "third")`);
  await page.evaluate(`saveText("${DATA_NAME}", 6, "second ")`);
  await page.reload();
  await retryOperation(await openStore(page), `readText("${DATA_NAME}")`);
  assert.equal(await page.evaluate(`readText("${DATA_NAME}")`), "first second third");
  await page.evaluate(`saveText("0000000000000001.published", 0, '{"size":18}')`);
  const text = await page.evaluate(
    `import("./index.js").then(async (sdk) => (await sdk.openStoredFile(${FILE_ID})).text())`,
  );
  assert.equal(text, "first second third");
}

/** Has the effect of a power loss before the writeback of Chromium's index. */
async function eraseEntryName(page: Page): Promise<void> {
  await page.reload();
  await retryOperation(page, `${DIRECTORY_EXPRESSION}.then((directory) => directory.removeEntry("${DATA_NAME}"))`);
  await openStore(page);
}

const FAILING_WRITE_EXPRESSION = `store.writeFile("${DATA_NAME}", 2 ** 50, new Uint8Array(1))`;

/** Repeats a write that finds no space, as the engine does, until a trim has deleted every redo log. */
function failWritesUntilLogsAreDeleted(page: Page): Promise<void> {
  return waitForExpression(
    page,
    `${FAILING_WRITE_EXPRESSION}.catch(() => store.trimRedoLog(-Infinity))
      .then(countLoggedFlushes).then((count) => count === 0, (error) => console.log(String(error)))`,
  );
}

/** Leaves enough quota for small files, but not for a sync of names. */
async function openWithLowQuota(environment: Environment): Promise<Page> {
  const devTools = await (await environment.openTab("expert", BLANK_URL)).createCDPSession();
  await devTools.send("Storage.overrideQuotaForOrigin", { origin: new URL(PAGE_URL).origin, quotaSize: 16 << 20 });
  return openWithSavedPart(environment);
}

void describe("the storage worker", PARALLEL, (): void => {
  test("firefox continues a file after a reload has closed its access handle on a full disk", (): Promise<void> =>
    Environment.run(
      async (environment: Environment): Promise<void> => {
        const disk = new ProfileDisk(environment, "expert");
        const page = await openWithSavedPart(environment);
        // An unflushed write keeps the handle open.
        await page.evaluate(`store.writeFile("${DATA_NAME}", 6, new Uint8Array(3))`);
        disk.fillSpace(0);
        await page.reload();
        // Firefox closes the handles of the previous page asynchronously.
        await sleep(1000);
        disk.freeSpace();
        await checkCompletion(await openStore(page));
      },
      { browsers: { expert: "firefox" }, withoutNodes: true },
    ));

  test("a late write of a suspended tab changes no saved chunk, and deleting the file leaves nothing", (): Promise<void> =>
    Environment.run(async (environment: Environment): Promise<void> => {
      const suspended = await openWithSavedPart(environment);
      await suspended.reload();
      await retryOperation(
        suspended,
        `${DIRECTORY_EXPRESSION}.then(async (directory) => {
        globalThis.stream = await (await directory.getFileHandle("${DATA_NAME}")).createWritable({ keepExistingData: true });
      })`,
      );
      const page = await openStore(await environment.openTab("expert", BLANK_URL));
      await checkCompletion(page);
      await suspended.evaluate('stream.write({ type: "write", position: 6, data: "late" }).then(() => stream.close())');
      await retryOperation(page, `readText("${DATA_NAME}")`);
      assert.equal(await page.evaluate(`readText("${DATA_NAME}")`), "first second third");
      await page.reload();
      await retryOperation(page, `import("./index.js").then((sdk) => sdk.deleteStoredFile(${FILE_ID}))`);
      assert.deepEqual(await page.evaluate("listStorage()"), []);
    }, CHROMIUM));

  test("a second tab saves a chunk while a suspended tab has an open IndexedDB transaction", (): Promise<void> =>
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
      const save = openStore(page).then((): Promise<void> =>
        retryOperation(page, `saveText("${DATA_NAME}", 6, "second")`),
      );
      const isSaved = await Promise.race([save.then((): boolean => true), sleep(TAKEOVER_TIMEOUT_MS, false)]);
      await suspended.evaluate("globalThis.isReleased = true");
      await save;
      assert.equal(await page.evaluate(`readText("${DATA_NAME}")`), "first second");
      await expectFailure("the transaction blocks the second tab", (): void =>
        assert.ok(isSaved, `the transaction blocks the second tab for over ${TAKEOVER_TIMEOUT_MS} ms`),
      );
    }, CHROMIUM));

  test("an unreadable overlay hides no stored file", (): Promise<void> =>
    Environment.run(async (environment: Environment): Promise<void> => {
      const page = await openWithSavedPart(environment);
      for (const [transferId, name] of [
        [2, "overlaid"],
        [3, "plain"],
      ]) {
        await page.evaluate(`saveText("000000000000000${transferId}.data", 0, "text")`);
        await page.evaluate(`saveText("000000000000000${transferId}.published", 0, '{"name":"${name}"}')`);
      }
      await page.reload();
      // The listing reads unfinished and received files separately, so one of each gets an overlay marker.
      for (const name of [DATA_NAME, "0000000000000002.data"]) {
        await page.evaluate(`${DIRECTORY_EXPRESSION}
          .then((directory) => directory.getFileHandle("${name}.overlay", { create: true }))`);
      }
      const listNames = async (): Promise<string> =>
        String(
          await page.evaluate(`import("./index.js").then((sdk) => sdk.listStoredSessions())
          .then(([stored]) => stored.files.map(({ name }) => name).sort())`),
        );
      // Chromium cannot open IndexedDB on a full disk.
      await page.evaluate('indexedDB.open = () => { throw new DOMException("the disk is full", "UnknownError"); }');
      assert.equal(await listNames(), "overlaid,plain");
      const fileId = JSON.stringify({ role: "expert", sessionId: "store", transferId: "2" });
      const readFile = `import("./index.js").then(async (sdk) => (await sdk.openStoredFile(${fileId})).text()).catch(String)`;
      const text = await page.evaluate(readFile);
      await page.evaluate("delete indexedDB.open");
      assert.equal(await listNames(), "overlaid,plain");
      assert.equal(await page.evaluate(readFile), "text");
      await expectFailure("cannot read transfer 2, as on a full disk", (): void =>
        assert.equal(text, "text", String(text)),
      );
    }, CHROMIUM));

  test("a browser that opens neither IndexedDB nor OPFS takes no stored file for missing", (): Promise<void> =>
    Environment.run(async (environment: Environment): Promise<void> => {
      const page = await openWithSavedPart(environment);
      await page.evaluate(`saveText("${OTHER_DATA_NAME}", 0, "text")`);
      await page.evaluate(`saveText("0000000000000002.published", 0, '{"name":"kept.bin"}')`);
      await waitForExpression(page, "caches.keys().then((names) => names.length === 1)");
      for (const script of FULL_DISK_SCRIPTS) {
        await page.evaluate(script);
        // A session without files has nothing to lose, so it starts.
        await assert.doesNotReject(page.evaluate(`takeOverInstance("expert.new")`));
        await assert.rejects(page.evaluate(`takeOverInstance("expert.store")`), /storage is unreadable/);
        await assert.rejects(
          page.evaluate('import("./index.js").then((sdk) => sdk.listStoredSessions())'),
          /storage is unreadable/,
        );
        await page.evaluateOnNewDocument(script);
      }

      await page.goto(PAGE_URL);
      await waitForExpression(page, 'document.body.innerText.includes("Free some space to see the files")');
      await page.evaluate("delete indexedDB.open; delete navigator.storage.getDirectory");
      await waitForExpression(page, 'document.body.innerText.includes("kept.bin")');
      await waitForExpression(page, 'document.querySelector("#error").hidden');
    }, CHROMIUM));

  test("a session with only finished files starts in a browser that opens neither IndexedDB nor OPFS", (): Promise<void> =>
    Environment.run(async (environment: Environment): Promise<void> => {
      const page = await openWithSavedPart(environment);
      await page.evaluate(`saveText("0000000000000001.published", 0, "{}")`);
      await waitForExpression(page, "caches.keys().then((names) => names.length === 1)");
      await page.evaluate(FULL_DISK_SCRIPTS[0] ?? "");
      await expectFailure("storage is unreadable", async (): Promise<void> => {
        await assert.doesNotReject(page.evaluate(`takeOverInstance("expert.store")`));
      });
    }, CHROMIUM));

  test("a session without its file marker keeps its transfers in a browser that opens neither IndexedDB nor OPFS", (): Promise<void> =>
    Environment.run(async (environment: Environment): Promise<void> => {
      const page = await openWithSavedPart(environment);
      // An earlier release wrote no marker, and a power loss can erase a new one.
      await waitForExpression(page, 'caches.delete("galewright-v1/expert.store/has-files")');
      await page.evaluate(FULL_DISK_SCRIPTS[0] ?? "");
      await expectFailure("the instance takes a new store ID", async (): Promise<void> => {
        const takeover = page.evaluate(`takeOverInstance("expert.store")`);
        await assert.rejects(takeover, /storage is unreadable/, "the instance takes a new store ID");
      });
    }, CHROMIUM));

  test("a replay without free space blocks only the lost entry, until there is space", (): Promise<void> =>
    Environment.run(async (environment: Environment): Promise<void> => {
      const page = await openWithSavedPart(environment);
      await page.evaluate('saveText("0000000000000002.data", 0, "other")');
      await eraseEntryName(page);
      const [devTools, { origin }] = [await page.createCDPSession(), new URL(PAGE_URL)];
      await devTools.send("Storage.overrideQuotaForOrigin", { origin, quotaSize: 1 });
      await retryOperation(page, 'readText("0000000000000002.data")');
      assert.equal(await page.evaluate(`readText("${DATA_NAME}").catch(({ name }) => name)`), "QuotaExceededError");
      await devTools.send("Storage.overrideQuotaForOrigin", { origin });
      await retryOperation(page, `readText("${DATA_NAME}")`);
      assert.equal(await page.evaluate(`readText("${DATA_NAME}")`), "first ");
    }, CHROMIUM));

  test("a saved chunk survives a power loss after its redo log has expired, but before the writeback", (): Promise<void> =>
    Environment.run(async (environment: Environment): Promise<void> => {
      const disk = new ProfileDisk(environment, "expert");
      const page = await openStore(await environment.openTab("expert", BLANK_URL));
      // This writes Chromium's record of the origin.
      disk.syncFiles();
      // Only the first name exists at the first sync of names.
      for (const name of [DATA_NAME, OTHER_DATA_NAME]) {
        await page.evaluate(`saveText("${name}", 0, "${name}")`);
        assert.equal(await page.evaluate("store.trimRedoLog(-Infinity).then(countLoggedFlushes)"), 0);
      }
      await disk.cutPower();
      const reopened = await openStore(await environment.openTab("expert", BLANK_URL));
      for (const name of [DATA_NAME, OTHER_DATA_NAME])
        assert.equal(await reopened.evaluate(`readText("${name}").catch(({ name }) => name)`), name);
    }, CHROMIUM));

  test("an expired redo log frees its space for a write on a nearly full disk, and its entry stays readable", (): Promise<void> =>
    Environment.run(async (environment: Environment): Promise<void> => {
      const disk = new ProfileDisk(environment, "expert");
      const page = await openWithSavedPart(environment);
      disk.fillSpace(4_000_000);
      await failWritesUntilLogsAreDeleted(page);
      await page.reload();
      const readEntry = `${DIRECTORY_EXPRESSION}.then((directory) => directory.getFileHandle("${DATA_NAME}"))`;
      assert.equal(await page.evaluate(`${readEntry}.then(async (file) => (await file.getFile()).text())`), "first ");
    }, CHROMIUM));

  test("a saved chunk survives a power loss after its redo log has expired without space for a sync of names", (): Promise<void> =>
    Environment.run(async (environment: Environment): Promise<void> => {
      const page = await openWithLowQuota(environment);
      // The probe of another worker's sync, which holds this lock, can fail a write.
      const failWrite = `navigator.locks.request("galewright-v1-redo-log", () => ${FAILING_WRITE_EXPRESSION})`;
      await assert.rejects(page.evaluate(failWrite), /QuotaExceededError/);
      await page.evaluate("store.trimRedoLog(-Infinity)");
      await eraseEntryName(page);
      assert.equal(await page.evaluate(`readText("${DATA_NAME}").catch(({ name }) => name)`), "first ");
    }, CHROMIUM));

  test("a saved chunk survives a power loss after a write has needed the space of its redo log", (): Promise<void> =>
    Environment.run(async (environment: Environment): Promise<void> => {
      const page = await openWithLowQuota(environment);
      await failWritesUntilLogsAreDeleted(page);
      await eraseEntryName(page);
      const text = await page.evaluate(`readText("${DATA_NAME}").catch(({ name }) => name)`);
      await expectFailure("the entry reads as NotFoundError", (): void =>
        assert.equal(text, "first ", `the entry reads as ${String(text)}`),
      );
    }, CHROMIUM));

  test("a saved chunk survives a power loss before the writeback of the record of a new origin", (): Promise<void> =>
    Environment.run(async (environment: Environment): Promise<void> => {
      const page = await openWithSavedPart(environment);
      await page.evaluate("store.trimRedoLog(-Infinity)");
      // Chromium deletes the files of an origin that it has no record of.
      await eraseEntryName(page);
      const text = await page.evaluate(`readText("${DATA_NAME}").catch(({ name }) => name)`);
      await expectFailure("the entry reads as NotFoundError", (): void =>
        assert.equal(text, "first ", `the entry reads as ${String(text)}`),
      );
    }, CHROMIUM));
});
