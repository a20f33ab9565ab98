// What the browser has confirmed must outlast a killed browser, a power loss and a full disk.

import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { describe, test } from "node:test";
import {
  CallPage,
  computeDigest,
  createRandomFile,
  listStoredFiles,
  startCall,
  waitUntilHealthy,
} from "../support/call.js";
import { BLANK_URL, bundlePageScript, Environment, PAGE_URL, PARALLEL } from "../support/environment.js";
import { waitUntil } from "../support/process.js";
import { ProfileDisk } from "../support/profile-disk.js";
import { connectSdkPage, waitForExpression } from "../support/sdk-page.js";

const CHROMIUM = { browsers: { field: "chromium", expert: "chromium" } } as const;
const SCAN_SIZE = 4_000_000;
const DIGEST_EXPRESSION = `new Uint8Array(
  await crypto.subtle.digest("SHA-256", await (await sdk.openStoredFile(file)).arrayBuffer())).toHex()`;

/** Opens the call page without a link, in a browser that holds the received file report.bin. */
async function openWithStoredFile(environment: Environment): Promise<CallPage> {
  const expert = await CallPage.open(environment, "expert", BLANK_URL);
  await expert.page.evaluate((): Promise<void> =>
    restoreStorage({
      key: "expert.earlier",
      record: { storeId: "earlier", startCount: 1, state: "" },
      files: {
        "0000000000000001.data": btoa("report"),
        "0000000000000001.published": btoa(JSON.stringify({ name: "report.bin", size: 6 })),
      },
    }),
  );
  await expert.page.goto(PAGE_URL);
  await expert.page.evaluate("navigator.serviceWorker.ready.then(String)");
  return expert;
}

/** Evaluates `expression` with the variables `sdk` and `file`, which is the largest stored file. */
function evaluateWithFile({ page }: CallPage, expression: string): Promise<unknown> {
  return page.evaluate(`import("./index.js").then(async (sdk) => {
    const file = (await sdk.listStoredSessions())[0]?.files.sort((first, second) => second.size - first.size)[0];
    return ${expression};
  })`);
}

void describe("durability", PARALLEL, (): void => {
  test("a verified file and saved chunks survive a power loss in a new profile", (): Promise<void> =>
    Environment.run(async (environment: Environment): Promise<void> => {
      const disk = new ProfileDisk(environment, "expert");
      const { field } = await startCall(environment);
      const photoPath = createRandomFile(environment, "photo.bin", 300_000);
      await field.sendFile(photoPath, createRandomFile(environment, "scan.bin", SCAN_SIZE));
      await field.waitForTransfer("photo.bin", "completed");
      const savedBytes = await waitUntil("a part is saved", (): Promise<number> => field.getSavedBytes("scan.bin"));
      await disk.cutPower();

      const expert = await CallPage.open(environment, "expert", PAGE_URL);
      assert.equal(await evaluateWithFile(expert, "file?.name"), "photo.bin");
      assert.equal(await expert.downloadDigest("photo.bin"), await computeDigest(photoPath));
      await evaluateWithFile(expert, "sdk.deleteStoredFile(file)");
      const receiver = await connectSdkPage(environment, "expert");
      await waitForExpression(receiver, 'transfers["scan.bin"]?.state === "completed"');
      const receivedBytes = await receiver.evaluate(
        async (): Promise<number> => (await session.getStatistics()).receivedBytes,
      );
      assert.ok(receivedBytes <= SCAN_SIZE - savedBytes, `${receivedBytes} bytes followed ${savedBytes} saved ones`);
      await waitUntil("one file is left", async (): Promise<boolean> => (await listStoredFiles(expert)).length === 2);
    }, CHROMIUM));

  for (const browser of ["chromium", "firefox"] as const) {
    test(`${browser} keeps its call and its transfers through a full disk and a reload`, (): Promise<void> =>
      Environment.run(
        async (environment: Environment): Promise<void> => {
          const disk = new ProfileDisk(environment, "expert");
          const { field, expert } = await startCall(environment);
          const scanPath = createRandomFile(environment, "scan.bin", SCAN_SIZE * 2);
          await field.sendFile(scanPath);
          await waitUntil("a part is saved", (): Promise<number> => expert.getSavedBytes("scan.bin"));
          disk.fillSpace(500_000);
          await expert.waitForText("This browser's storage is full");
          const createPhoto = (_: unknown, index: number): string =>
            createRandomFile(environment, `${index}.bin`, 1000);
          await field.sendFile(...Array.from({ length: 20 }, createPhoto));
          await expert.waitForText("of 21 files received");
          await expert.page.reload();
          await waitUntilHealthy({ field, expert });
          await expert.waitForText("This browser's storage is full");
          disk.freeSpace();
          await field.waitForText("21 of 21 files delivered");
          assert.equal(await evaluateWithFile(expert, DIGEST_EXPRESSION), await computeDigest(scanPath));
        },
        { browsers: { field: "chromium", expert: browser } },
      ));
  }

  test("firefox keeps and receives files after a reload on a disk that another program had filled", (): Promise<void> =>
    Environment.run(
      async (environment: Environment): Promise<void> => {
        const disk = new ProfileDisk(environment, "expert");
        const { field, expert } = await startCall(environment);
        await field.sendFile(createRandomFile(environment, "first.bin", 1000));
        await field.waitForTransfer("first.bin", "completed");
        disk.fillSpace(0);
        await expert.page.reload();
        await waitUntilHealthy({ field, expert });
        disk.freeSpace();
        await field.sendFile(createRandomFile(environment, "second.bin", 1000));
        await field.waitForTransfer("second.bin", "completed");
        assert.equal(await evaluateWithFile(expert, "(await sdk.listStoredSessions())[0].files.length"), 2);
      },
      { browsers: { field: "chromium", expert: "firefox" } },
    ));

  test("a call and its files continue after the receiver's site data is cleared", (): Promise<void> =>
    Environment.run(async (environment: Environment): Promise<void> => {
      const { field, expert } = await startCall(environment);
      // The file must still be unfinished at the click on Pause. This size takes the link 13 s.
      await field.sendFile(createRandomFile(environment, "scan.bin", SCAN_SIZE * 4));
      await waitUntil("a part is saved", (): Promise<number> => expert.getSavedBytes("scan.bin"));
      await field.clickButton("Pause");
      await expert.waitForText("Paused by the technician");
      const devTools = await expert.page.createCDPSession();
      await devTools.send("Storage.clearDataForOrigin", { origin: new URL(PAGE_URL).origin, storageTypes: "all" });
      // The paused transfer must not keep its progress.
      for (const page of [field, expert]) await page.waitForTransfer("scan.bin", "failed");
      await field.sendFile(createRandomFile(environment, "later.bin", 1000));
      await field.waitForTransfer("later.bin", "completed");
      await waitUntilHealthy({ field, expert });
    }, CHROMIUM));

  test("delivered chat and the files that were being prepared survive a killed browser", (): Promise<void> =>
    Environment.run(async (environment: Environment): Promise<void> => {
      const { field, expert } = await startCall(environment);
      await field.selectGeneratedFiles({ "first.bin": 0, "large.bin": 1000, "last.bin": 1000 });
      const messages = ["bolt 1", "bolt 2", "bolt 3"];
      for (const text of messages) await expert.sendChat(text);
      await expert.waitForElement("#messages .delivered:nth-child(3)");
      await field.waitForTransfer("first.bin", "completed");
      await environment.killBrowser("field");

      const reopened = await CallPage.open(environment, "field");
      await reopened.waitForElement("#chat-text:enabled");
      assert.deepEqual(await reopened.listMessages(), messages);
      await reopened.waitForTransfer("last.bin", "failed");
    }, CHROMIUM));

  test("a replaced tab that handles a late message keeps the messages of its successor", (): Promise<void> =>
    Environment.run(
      async (environment: Environment): Promise<void> => {
        const page = await environment.openTab("expert", BLANK_URL);
        await page.evaluate(bundlePageScript("chat-log"));
        const ids = await page.evaluate(async (): Promise<string[]> => {
          const call = { role: "expert", sessionId: "chat" } as const;
          for (const [id, log] of Object.entries({ successor: new ChatLog(call), replaced: new ChatLog(call) })) {
            log.setEntry({ id, text: id, state: "received" });
            await log.saveEntries();
          }
          localStorage.clear();
          const reopened = new ChatLog(call);
          await reopened.restoreEntries();
          return [...reopened.entries.keys()];
        });
        assert.deepEqual(ids, ["successor", "replaced"]);
      },
      { withoutNodes: true },
    ));

  test("an outdated localStorage does not displace the newest messages of a long chat", (): Promise<void> =>
    Environment.run(
      async (environment: Environment): Promise<void> => {
        const page = await environment.openTab("expert", BLANK_URL);
        await page.evaluate(bundlePageScript("chat-log"));
        const newestId = await page.evaluate(async (): Promise<string | undefined> => {
          const call = { role: "expert", sessionId: "chat" } as const;
          const log = new ChatLog(call);
          let outdated: object | undefined;
          for (let index = 0; index < 20; index++) {
            log.setEntry({ id: String(index), text: "x".repeat(16_000), state: "received" });
            await log.saveEntries();
            outdated ??= Object.fromEntries(Object.entries(localStorage));
          }
          Object.assign(localStorage, outdated);
          const reopened = new ChatLog(call);
          await reopened.restoreEntries();
          return [...reopened.entries.keys()].at(-1);
        });
        assert.equal(newestId, "19");
      },
      { withoutNodes: true },
    ));

  test("a chat message is not confirmed while storage is full", (): Promise<void> =>
    Environment.run(async (environment: Environment): Promise<void> => {
      const devTools = await (await environment.openTab("expert", BLANK_URL)).createCDPSession();
      const { origin } = new URL(PAGE_URL);
      await devTools.send("Storage.overrideQuotaForOrigin", { origin, quotaSize: 1 });
      const [field, expert] = await Promise.all([
        CallPage.open(environment, "field"),
        CallPage.open(environment, "expert"),
      ]);
      // A first start on full storage is paused.
      await expert.clickButton("Resume video", "#controls");
      await waitUntilHealthy({ field, expert }, "direct");
      await field.sendChat("question");
      await expert.waitForText("question");
      // A receipt would precede this reply.
      await expert.sendChat("answer");
      await field.waitForText("answer");
      assert.equal(await field.countElements("#messages .delivered"), 0);
      await devTools.send("Storage.overrideQuotaForOrigin", { origin });
      await field.waitForElement("#messages .delivered");
    }, CHROMIUM));

  test("a kept file does not become evictable again in a killed browser, even if storage is full", (): Promise<void> =>
    Environment.run(
      async (environment: Environment): Promise<void> => {
        const expert = await openWithStoredFile(environment);
        await evaluateWithFile(expert, "sdk.setStoredFileEvictable(file, true)");
        await expert.page.reload();
        assert.equal(await evaluateWithFile(expert, "file.evictable"), true);
        const directory = `${environment.getProfileDirectory("expert")}/Default/Local Storage`;
        await waitUntil(
          "localStorage is on the disk",
          (): boolean => spawnSync("grep", ["-rq", "/evictable/", directory]).status === 0,
        );
        const devTools = await expert.page.createCDPSession();
        await devTools.send("Storage.overrideQuotaForOrigin", { origin: new URL(PAGE_URL).origin, quotaSize: 1 });
        await evaluateWithFile(expert, "sdk.setStoredFileEvictable(file, false)");
        await environment.killBrowser("expert");
        assert.equal(
          await evaluateWithFile(await CallPage.open(environment, "expert", PAGE_URL), "file.evictable"),
          false,
        );
      },
      { ...CHROMIUM, withoutNodes: true },
    ));

  test("a small file whose download cannot be written is neither called downloaded nor evictable", (): Promise<void> =>
    Environment.run(
      async (environment: Environment): Promise<void> => {
        const expert = await openWithStoredFile(environment);
        const downloadPath = `${createRandomFile(environment, "not-a-directory", 0)}/downloads`;
        await (
          await expert.page.createCDPSession()
        ).send("Browser.setDownloadBehavior", { behavior: "allow", downloadPath });
        await expert.clickButton("Download");
        await expert.waitForText(/Downloaded|Its download has started|The download did not finish/);
        assert.doesNotMatch(await expert.readText(), /Downloaded/);
        assert.equal(await evaluateWithFile(expert, "file.evictable"), false);
      },
      { ...CHROMIUM, withoutNodes: true },
    ));
});
