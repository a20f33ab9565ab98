import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { readFileSync } from "node:fs";
import { describe, test } from "node:test";
import { gunzipSync } from "node:zlib";
import type { Page } from "puppeteer-core";
import { getChunkEntryName } from "../../src/storage/recording-chunks.js";
import type { Role, Statistics, Transfer } from "../../src/index.js";
import type { StorageImage } from "../pages/storage-image.js";
import {
  CallPage,
  computeDigest,
  createRandomFile,
  formatLink,
  listStoredFiles,
  startCall,
  waitUntilHealthy,
} from "../support/call.js";
import { BLANK_URL, Environment, PAGE_URL, PARALLEL } from "../support/environment.js";
import { waitUntil } from "../support/process.js";
import { connectSdkPage, waitForExpression, waitForReason } from "../support/sdk-page.js";

/**
 * Returns what `version` stored in both browsers of the session "upgrade": finished.bin is received, over 1,100,000 bytes of
 * partial.bin are saved, and the field peer has muted while offline. Byte N of either file is N modulo 251.
 */
function loadStorageImages(version: string): Record<Role, StorageImage> {
  const text = gunzipSync(readFileSync(`test/fixtures/storage-${version}.json.gz`)).toString();
  return JSON.parse(text) as Record<Role, StorageImage>;
}

const OLD_STORAGE = loadStorageImages("0.1");

const STALL_TIMEOUT_MS = 30_000;
const GC_FLAGS: string[] = ["--js-flags=--expose-gc"];

function computePatternDigest(length: number): string {
  return createHash("sha256")
    .update(Uint8Array.from({ length }, (_: unknown, index: number): number => index % 251))
    .digest("hex");
}

function restoreImage(page: Page, image: StorageImage): Promise<void> {
  return page.evaluate((restored: StorageImage): Promise<void> => restoreStorage(restored), image);
}

/** Fails if none completes for STALL_TIMEOUT_MS. Each file takes about ten syncs, so the total depends on the machine. */
async function waitForCompletions(page: Page, count: number): Promise<Transfer[]> {
  const listCompleted = (): Transfer[] =>
    Object.values(transfers).filter(({ state }: Transfer): boolean => state === "completed");
  for (let completedCount = 0; completedCount < count;) {
    const countIfHigher = async (): Promise<number> => {
      const { length } = await page.evaluate(listCompleted);
      return length > completedCount ? length : 0;
    };
    completedCount = await waitUntil(
      `over ${completedCount} transfers have completed`,
      countIfHigher,
      STALL_TIMEOUT_MS,
    );
  }
  const completed = await page.evaluate(listCompleted);
  assert.equal(completed.length, count);
  return completed;
}

describe("browser storage", PARALLEL, (): void => {
  for (const browser of ["chromium", "firefox"] as const) {
    test(`${browser} lists, downloads and deletes a received file with an expired link and offline`, (): Promise<void> =>
      Environment.run(
        async (environment: Environment): Promise<void> => {
          const { field, expert } = await startCall(environment);
          const path = createRandomFile(environment, "scan.bin", 100_000);
          await field.sendFile(path);
          await expert.waitForTransfer("scan.bin", "completed");
          await expert.page.evaluate("navigator.serviceWorker.ready.then(String)");
          await expert.page.goto(BLANK_URL);
          await expert.page.goto(
            formatLink(environment, environment.cluster.issueToken(environment.sessionId, "expert", 7200)),
          );
          await expert.waitForText("This link has expired");
          assert.equal(await expert.downloadDigest("scan.bin"), await computeDigest(path));

          await environment.network.runScript(
            "expert",
            "ip route delete default",
            "nft 'table ip offline { chain input { type filter hook input priority 0; tcp dport 8080 drop; }; }'",
          );
          await expert.page.goto(PAGE_URL);
          assert.equal(await expert.downloadDigest("scan.bin"), await computeDigest(path));
          await expert.confirmButton("Delete");
          await expert.waitForElement("aside:has(#stored[hidden])");
          assert.deepEqual(await listStoredFiles(expert), []);

          await environment.network.runScript(
            "expert",
            "nft insert rule offline input tcp dport 8080 reject with tcp reset",
          );
          const reopened = await CallPage.open(environment, "expert");
          await reopened.waitForText("No connection");
          await Promise.all([
            reopened.page.waitForNavigation(),
            environment.network.runScript("expert", "ip route add default via 10.2.0.1", "nft delete table offline"),
          ]);
          await reopened.waitForStatus("healthy");
        },
        { browsers: { expert: browser } },
      ));
  }

  test("full storage names its owner, blocks no call, and evicts only a file that is marked as saved", (): Promise<void> =>
    Environment.run(
      async (environment: Environment): Promise<void> => {
        const first = await startCall(environment);
        const keptPath = createRandomFile(environment, "kept.bin", 500_000);
        await first.field.sendFile(keptPath, createRandomFile(environment, "downloaded.bin", 1_500_000));
        await first.expert.waitForTransfer("kept.bin", "completed");
        await first.expert.waitForTransfer("downloaded.bin", "completed");
        const devTools = await first.expert.page.createCDPSession();
        const { origin } = new URL(PAGE_URL);
        const { usage } = await devTools.send("Storage.getUsageAndQuota", { origin });
        await first.field.confirmButton("End call");
        await devTools.send("Storage.overrideQuotaForOrigin", { origin, quotaSize: usage / 2 });

        environment.sessionId = "second";
        const { field, expert } = await startCall(environment);
        const laterPath = createRandomFile(environment, "later.bin", 1_000_000);
        await field.sendFile(laterPath);
        await expert.waitForText("This browser's storage is full");
        await field.waitForText("the expert's storage is full");
        await devTools.send("Storage.overrideQuotaForOrigin", { origin, quotaSize: usage });
        await expert.downloadDigest("kept.bin");
        await expert.downloadDigest("downloaded.bin");
        await expert.clickButton("Mark as saved", 'li[data-name="downloaded.bin"]');
        assert.equal(await expert.downloadDigest("later.bin"), await computeDigest(laterPath));
        assert.equal(await expert.downloadDigest("kept.bin"), await computeDigest(keptPath));
        assert.doesNotMatch(await expert.readText(), /downloaded\.bin/);
      },
      { browsers: { expert: "chromium" } },
    ));

  test("an offline choice outlasts a reload although storage is full", (): Promise<void> =>
    Environment.run(
      async (environment: Environment): Promise<void> => {
        const devTools = await (await environment.openTab("field", BLANK_URL)).createCDPSession();
        // The second choice reaches IndexedDB, and must outrank the first.
        for (const [quotaSize, muted] of [
          [1, true],
          [1e9, false],
        ] as const) {
          await devTools.send("Storage.overrideQuotaForOrigin", { origin: new URL(PAGE_URL).origin, quotaSize });
          const page = await connectSdkPage(environment, "field");
          await page.evaluate((value: boolean): Promise<void> => session.setMuted(value), muted);
          await page.close();
          const reloaded = await connectSdkPage(environment, "field");
          assert.equal(await reloaded.evaluate((): boolean => session.settings.local.muted), muted);
          await reloaded.close();
        }
      },
      { browsers: { field: "chromium" }, withoutNodes: true },
    ));

  test("a reload while a file is prepared leaves a failed transfer, and the call's end frees copies", (): Promise<void> =>
    Environment.run(async (environment: Environment): Promise<void> => {
      const field = await CallPage.open(environment, "field");
      await field.sendFile(createRandomFile(environment, "waiting.bin", 1000));
      await field.waitForTransfer("waiting.bin", "active");
      await field.page.evaluate((): void => {
        const chosen = new DataTransfer();
        chosen.items.add(new File(Array<Blob>(1000).fill(new Blob([new Uint8Array(1e6)])), "large.bin"));
        Object.assign(document.querySelector("#files") as HTMLInputElement, { files: chosen.files }).dispatchEvent(
          new Event("change"),
        );
      });
      await field.page.reload();
      await field.waitForTransfer("large.bin", "failed");
      await field.waitForText("closed while it was being prepared");
      await field.waitForTransfer("waiting.bin", "active");
      await field.confirmButton("End call");
      await waitUntil(
        "the copies are deleted",
        async (): Promise<boolean> => (await listStoredFiles(field)).length === 0,
      );
    }));

  test("300 photos arrive with their descriptions while garbage is collected often", (): Promise<void> =>
    Environment.run(
      async (environment: Environment): Promise<void> => {
        const options = { video: { disabled: true } };
        const [field, expert] = await Promise.all([
          connectSdkPage(environment, "field", options),
          connectSdkPage(environment, "expert", options),
        ]);
        for (const worker of [...field.workers(), ...expert.workers()]) {
          if (worker.url().endsWith("storage-worker.js")) await worker.evaluate("setInterval(gc, 50)");
        }
        const ids = await field.evaluate((): Promise<string[]> => {
          const sendPhoto = (_: unknown, index: number): Promise<string> =>
            session.sendFile(new File([new Uint8Array(index)], `${index}.jpg`, { type: "image/jpeg" }), {
              directory: "blade/2",
              metadata: `Maß ${index}`,
            });
          return Promise.all(Array.from({ length: 300 }, sendPhoto));
        });
        for (const { id, name, size, directory, mimeType, metadata } of await waitForCompletions(expert, ids.length)) {
          assert.deepEqual(
            [id, name, directory, mimeType, metadata],
            [ids[size], `${size}.jpg`, "blade/2", "image/jpeg", `Maß ${size}`],
          );
        }
        // The blocks after a file's first are read from streams, which a collection must not stop either.
        await field.evaluate((): Promise<string> => session.sendFile(new File([new Uint8Array(64 << 20)], "scan.bin")));
      },
      { browsers: { field: "chromium", expert: "chromium" }, chromiumFlags: { field: GC_FLAGS, expert: GC_FLAGS } },
    ));

  for (const [version, finishedName] of [
    ["0.1", `received-${String(0x40e088d694ba3245n)}`],
    ["bfc521f", "finished.bin"],
  ] as const) {
    test(`storage of version ${version} opens whole, and its half-finished transfer resumes`, (): Promise<void> =>
      Environment.run(async (environment: Environment): Promise<void> => {
        const images = loadStorageImages(version);
        environment.sessionId = "upgrade";
        const creator = await connectSdkPage(environment, "field");
        await waitForReason(creator, "peer_absent");
        await creator.evaluate((): Promise<void> => session.close());
        await restoreImage(creator, images.field);
        await restoreImage(await environment.openTab("expert", BLANK_URL), images.expert);

        const [field, receiver] = await Promise.all([
          CallPage.open(environment, "field"),
          connectSdkPage(environment, "expert"),
        ]);
        await waitForCompletions(receiver, 1);
        const { receivedBytes } = await receiver.evaluate((): Promise<Statistics> => session.getStatistics());
        assert.ok(receivedBytes > 0 && receivedBytes < 1_000_000, `${receivedBytes} bytes were received`);
        const expert = await CallPage.open(environment, "expert");
        await waitUntilHealthy({ field, expert });
        await expert.waitForText("The technician is muted");
        assert.equal(await expert.downloadDigest("partial.bin"), computePatternDigest(2_000_000));
        assert.equal(await expert.downloadDigest(finishedName), computePatternDigest(100_000));
      }));
  }

  test("retention removes no file, and only the record of a closed and idle session without files", (): Promise<void> =>
    Environment.run(
      async (environment: Environment): Promise<void> => {
        environment.sessionId = "upgrade";
        await restoreImage(await environment.openTab("expert", BLANK_URL), OLD_STORAGE.expert);
        const page = await connectSdkPage(environment, "expert");
        const countFilesAfter = (retentionMs: number): Promise<unknown> =>
          page.evaluate(`removeIdleSessions(${retentionMs}).then(listStorage).then((names) => names.length)`);
        assert.equal(await countFilesAfter(0), 4);
        await page.goto(`${BLANK_URL}?closed`);
        await page.waitForFunction("navigator.locks.query().then(({ held }) => held.length === 0)");
        assert.equal(await countFilesAfter(3_600_000), 4);
        assert.equal(await countFilesAfter(0), 4);
        const listKeysAfter = (retentionMs: number): Promise<unknown> =>
          page.evaluate(`removeIdleSessions(${retentionMs}).then(listOpenTimes).then((times) => [...times.keys()])`);
        environment.sessionId = "empty";
        const empty = await connectSdkPage(environment, "expert");
        assert.deepEqual(await listKeysAfter(0), ["expert.empty", "expert.upgrade"]);
        await empty.close();
        await waitForExpression(page, "navigator.locks.query().then(({ held }) => held.length === 0)");
        assert.deepEqual(await listKeysAfter(3_600_000), ["expert.empty", "expert.upgrade"]);
        assert.deepEqual(await listKeysAfter(0), ["expert.upgrade"]);
      },
      { withoutNodes: true },
    ));

  test("the recording's buffer expires in a closed and idle session, whose other files stay", (): Promise<void> =>
    Environment.run(
      async (environment: Environment): Promise<void> => {
        environment.sessionId = "upgrade";
        await restoreImage(await environment.openTab("expert", BLANK_URL), OLD_STORAGE.expert);
        const page = await connectSdkPage(environment, "expert");
        await page.evaluate(`writeEntry("expert.upgrade", "${getChunkEntryName("1-2-0-0-2-0-4")}", "GWR1")`);
        const countFilesAfter = (retentionMs: number): Promise<unknown> =>
          page.evaluate(`removeExpiredRecordings(${retentionMs}).then(listStorage).then((names) => names.length)`);
        assert.equal(await countFilesAfter(0), 5);
        await page.goto(`${BLANK_URL}?closed`);
        await page.waitForFunction("navigator.locks.query().then(({ held }) => held.length === 0)");
        assert.equal(await countFilesAfter(3_600_000), 5);
        assert.equal(await countFilesAfter(0), 4);
      },
      { withoutNodes: true },
    ));

  test("an abandoned call's unfinished files can be deleted, and its received file stays", (): Promise<void> =>
    Environment.run(
      async (environment: Environment): Promise<void> => {
        await restoreImage(await environment.openTab("expert", BLANK_URL), OLD_STORAGE.expert);
        const page = await CallPage.open(environment, "expert", PAGE_URL);
        await page.confirmButton("Delete", 'li[data-name^="Unfinished"]');
        await page.waitForElement("#stored-files li:only-child");
        assert.deepEqual((await listStoredFiles(page)).sort(), ["40e088d694ba3245.data", "40e088d694ba3245.published"]);
      },
      { withoutNodes: true },
    ));
});
