// Plain use of the call page at an awkward moment.

import assert from "node:assert/strict";
import { describe, test } from "node:test";
import type { Dialog } from "puppeteer-core";
import { CallPage, computeDigest, createRandomFile, startCall } from "../support/call.js";
import { BLANK_URL, Environment, PARALLEL } from "../support/environment.js";
import { waitUntil } from "../support/process.js";
import { connectSdkPage, findStorageWorker, waitForExpression } from "../support/sdk-page.js";

const CHROMIUM = { browsers: { field: "chromium", expert: "chromium" } } as const;

/** Makes the storage worker's reads of selected files wait, as a sleeping disk does. The result lets them continue. */
async function holdImports({ page }: CallPage): Promise<() => Promise<unknown>> {
  const worker = findStorageWorker(page);
  await worker.evaluate(`{
    const { arrayBuffer } = Blob.prototype;
    globalThis.release = Promise.withResolvers();
    Blob.prototype.arrayBuffer = function () { return release.promise.then(() => arrayBuffer.call(this)); };
  }`);
  return (): Promise<unknown> => worker.evaluate("release.resolve()");
}

function createFiles(environment: Environment, ...names: string[]): string[] {
  return names.map((name: string): string => createRandomFile(environment, name, 1000));
}

void describe("the call page at awkward moments", PARALLEL, (): void => {
  test("the status follows an outage while a question is open, and No changes nothing", (): Promise<void> =>
    Environment.run(async (environment: Environment): Promise<void> => {
      const { expert } = await startCall(environment);
      expert.page.on("dialog", (dialog: Dialog): void => void dialog.dismiss());
      await expert.clickButton("End call");
      environment.network.setLinkState("down");
      await expert.waitForText("Frozen picture");
      assert.match(await expert.readText(), /End the call for both sides/);
      await expert.waitForStatus("recovering");
      await expert.clickButton("No");
      await environment.network.removeFaults();
      await expert.waitForStatus("healthy");
    }));

  test("a second tab saves a file while the first one's thread is blocked", (): Promise<void> =>
    Environment.run(async (environment: Environment): Promise<void> => {
      const secondTab = await CallPage.open(environment, "expert", BLANK_URL);
      const { field, expert } = await startCall(environment);
      const path = createRandomFile(environment, "scan.bin", 3_000_000);
      await field.sendFile(path);
      await waitUntil("a part is saved", (): Promise<number> => expert.getSavedBytes("scan.bin"));
      await expert.page.evaluate("void setTimeout(() => { for (;;); })");
      await secondTab.page.bringToFront();
      await secondTab.page.goto(expert.page.url());
      assert.equal(await secondTab.downloadDigest("scan.bin"), await computeDigest(path));
    }, CHROMIUM));

  test("a chat message that waited for the page is shown although its storage is slow", (): Promise<void> =>
    Environment.run(async (environment: Environment): Promise<void> => {
      const { field, expert } = await startCall(environment);
      await expert.page.goto(BLANK_URL);
      await field.sendChat("waiting message");
      // A running transaction delays every read of the chat, as a slow disk does.
      await expert.page.evaluate(`indexedDB.open("galewright-v1-items").onsuccess = ({ target }) => {
        const items = target.result.transaction("items", "readwrite").objectStore("items");
        const keepRunning = () => globalThis.isReleased || (items.count().onsuccess = keepRunning);
        keepRunning();
      }`);
      const reopened = await CallPage.open(environment, "expert");
      await field.sendFile(...createFiles(environment, "barrier.bin"));
      await field.waitForTransfer("barrier.bin", "completed");
      await expert.page.evaluate("globalThis.isReleased = true");
      await reopened.waitForText("waiting message");
    }, CHROMIUM));

  test("Cancel all and Pause all hold for the files in preparation when others are added", (): Promise<void> =>
    Environment.run(async (environment: Environment): Promise<void> => {
      const { field, expert } = await startCall(environment);
      await field.selectGeneratedFiles({ "large.bin": 50 });
      await field.waitForTransfer("large.bin", "active");
      const releaseImports = await holdImports(field);
      await field.sendFile(...createFiles(environment, "cancelled.bin"));
      await field.clickButton("Cancel all");
      await field.sendFile(...createFiles(environment, "paused.bin"));
      await field.clickButton("Yes");
      await field.sendFile(...createFiles(environment, "later.bin"));
      await field.clickButton("Pause all");
      await field.sendFile(...createFiles(environment, "added.bin"));
      await releaseImports();
      await expert.waitForTransfer("added.bin", "completed");
      await expert.waitForTransfer("cancelled.bin", "cancelled");
      assert.equal(await expert.getSavedBytes("paused.bin"), 0);
      await field.clickButton("Resume all");
      await field.waitForText("3 of 5 files delivered, 3 kB, 2 cancelled");
    }, CHROMIUM));

  test("a batch counts the files whose preparation a reload has interrupted", (): Promise<void> =>
    Environment.run(async (environment: Environment): Promise<void> => {
      const { field } = await startCall(environment);
      await holdImports(field);
      await field.sendFile(...createFiles(environment, "first.bin", "second.bin"));
      await field.waitForText("0 of 2 files delivered");
      await field.page.reload();
      await field.waitForText("0 of 2 files delivered, 2 failed");
    }, CHROMIUM));

  test("the receiver counts the files whose preparation a reload has interrupted", (): Promise<void> =>
    Environment.run(async (environment: Environment): Promise<void> => {
      const { field, expert } = await startCall(environment);
      await field.sendFile(...createFiles(environment, "first.bin", "second.bin"));
      await field.waitForText("2 of 2 files delivered");
      await holdImports(field);
      await field.sendFile(...createFiles(environment, "third.bin", "fourth.bin", "fifth.bin"));
      await field.waitForText("2 of 5 files delivered");
      await expert.waitForText("2 files received, 2 kB, 3 more expected");
      await field.page.reload();
      await expert.waitForText("2 of 5 files received, 2 kB, 3 failed");
      await expert.page.reload();
      await expert.waitForText("3 files could not be sent");
    }, CHROMIUM));

  for (const leakedCount of [1, 2]) {
    test(`the picture moves although ${leakedCount} of the camera's frames are never closed`, (): Promise<void> =>
      Environment.run(
        async (environment: Environment): Promise<void> => {
          const [field, expert] = await Promise.all([
            connectSdkPage(environment, "field"),
            connectSdkPage(environment, "expert"),
          ]);
          // These frames stand for those that Chromium leaks if the processor is busy while the stream is transferred.
          await field.evaluate(`navigator.mediaDevices.getUserMedia({ video: { frameRate: 15 } }).then(async (stream) => {
            const reader = new MediaStreamTrackProcessor({ track: stream.getTracks()[0] }).readable.getReader();
            globalThis.leakedFrames = [];
            while (leakedFrames.length < ${leakedCount}) leakedFrames.push(await reader.read());
            await reader.cancel();
            session.publishStream(stream);
          })`);
          await waitForExpression(
            expert,
            'session.getStatistics().then(({ frameRate }) => frameRate >= 5 && session.status.status === "healthy")',
          );
        },
        { ...CHROMIUM, hasSafariInterfaces: false, initScript: "" },
      ));
  }
});
