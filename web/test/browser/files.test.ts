import assert from "node:assert/strict";
import { truncateSync } from "node:fs";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import {
  CallPage,
  computeDigest,
  createRandomFile,
  listStoredFiles,
  startCall,
  waitUntilHealthy,
} from "../support/call.js";
import { BLANK_URL, Environment } from "../support/environment.js";
import { waitUntil } from "../support/process.js";

const FILE_NAME = "scan.bin";
const FILE_SIZE = 10_000_002;

async function waitForProgress(page: CallPage): Promise<number> {
  const previous = await page.getSavedBytes(FILE_NAME);
  await waitUntil(
    "more bytes are saved",
    async (): Promise<boolean> => (await page.getSavedBytes(FILE_NAME)) > previous,
  );
  return page.getSavedBytes(FILE_NAME);
}

test("a file survives a reload of the sender and a second tab at the receiver", (): Promise<void> =>
  Environment.run(async (environment: Environment): Promise<void> => {
    const { field, expert } = await startCall(environment);
    const path = createRandomFile(environment, FILE_NAME, FILE_SIZE);
    await field.sendFile(path);
    const savedBeforeReload = await waitForProgress(field);
    // A slow machine would finish the file while the second tab loads, so the link carries only part of the rest until then.
    const quota = Math.round((FILE_SIZE - savedBeforeReload) * 0.4);
    await environment.network.addFaultRules(`ip saddr 10.1.0.0/16 meta length > 600 quota over ${quota} bytes drop`);
    await field.page.reload();
    assert.ok((await field.getSavedBytes(FILE_NAME)) >= savedBeforeReload);

    const savedBeforeTakeover = await waitUntil("more bytes are saved", async (): Promise<number> => {
      const savedBytes = await expert.getSavedBytes(FILE_NAME);
      return savedBytes > savedBeforeReload + quota / 4 ? savedBytes : 0;
    });
    const secondTab = await CallPage.open(environment, "expert");
    await expert.waitForText("continues in another tab");
    assert.ok((await secondTab.getSavedBytes(FILE_NAME)) >= savedBeforeTakeover);
    await environment.network.removeFaults();
    await field.waitForTransfer(FILE_NAME, "completed");
    await secondTab.page.reload();
    assert.equal(await secondTab.downloadDigest(FILE_NAME), await computeDigest(path));
    await waitUntil(
      "the sender's copy is deleted",
      async (): Promise<boolean> => (await listStoredFiles(field)).length === 0,
    );
    await waitUntilHealthy({ field, expert: secondTab });
  }));

test("saved chunks that were damaged in browser storage are detected on resume and sent again", (): Promise<void> =>
  Environment.run(async (environment: Environment): Promise<void> => {
    const { field, expert } = await startCall(environment);
    const path = createRandomFile(environment, FILE_NAME, FILE_SIZE / 2);
    await field.sendFile(path);
    await waitForProgress(expert);
    await expert.page.close();
    const editor = await environment.openTab("expert", BLANK_URL);
    assert.ok(await editor.evaluate((): Promise<number> => damageStoredChunks()));
    const reopened = await CallPage.open(environment, "expert");
    assert.equal(await reopened.downloadDigest(FILE_NAME), await computeDigest(path));
  }));

test("the expert sends, pauses and cancels files, and no awkward file stops a batch", (): Promise<void> =>
  Environment.run(async (environment: Environment): Promise<void> => {
    const { field, expert } = await startCall(environment);
    await expert.sendFile(createRandomFile(environment, FILE_NAME, 3 * FILE_SIZE));
    await waitForProgress(field);
    await field.clickButton("Pause");
    await expert.waitForText("Paused by the technician");
    await waitUntil("progress has stopped", async (): Promise<boolean> => {
      const savedBytes = await field.getSavedBytes(FILE_NAME);
      await sleep(2000);
      return savedBytes === (await field.getSavedBytes(FILE_NAME));
    });
    await field.clickButton("Resume");
    await waitForProgress(field);
    await expert.confirmButton("Cancel");
    for (const page of [field, expert]) {
      await page.waitForTransfer(FILE_NAME, "cancelled");
      await waitUntil(
        "the cancelled file is deleted",
        async (): Promise<boolean> => (await listStoredFiles(page)).length === 0,
      );
    }

    const oversizedPath = createRandomFile(environment, "oversized.bin", 0);
    truncateSync(oversizedPath, 2 ** 31 + 1);
    const names = ["empty.txt", "<b>.txt", "scan 10:15.csv", 'pipe 12" weld.jpg', `${"検査".repeat(40)}.pdf`];
    const paths = names.map((name: string, index: number): string => createRandomFile(environment, name, 1000 * index));
    await expert.sendFile(oversizedPath, ...paths);
    await expert.waitForText("Not sent: it is larger than 2 GiB");
    for (const name of names) {
      assert.equal(await field.downloadDigest(name), await computeDigest(`${environment.directory}/${name}`));
    }
    await field.waitForText("(sent as <b>.txt)");
  }));
