import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { mkdirSync, readdirSync, readFileSync, statSync } from "node:fs";
import { basename } from "node:path";
import { describe, test } from "node:test";
import { CallPage, computeDigest, createRandomFile, listStoredFiles, startCall } from "../support/call.js";
import { BLANK_URL, Environment, PAGE_URL, PARALLEL } from "../support/environment.js";
import { waitUntil } from "../support/process.js";
import { connectSdkPage, findStorageWorker } from "../support/sdk-page.js";

const STORED_SIZE = 100_000_000;
/** Counts the batch's entries, which unlike those of the transfer log have no direction. */
const DURABLE_COMPLETIONS_EXPRESSION = `new Promise((resolve) => {
  indexedDB.open("galewright-v1-items").onsuccess = ({ target: { result } }) => {
    result.transaction("items").objectStore("items").getAll().onsuccess = ({ target }) => {
      result.close();
      resolve(target.result.filter((record) => !record.includes('"outgoing":')).join().split('"completed"').length - 1);
    };
  };
})`;

/** Writes entries of a transfer as the SDK would. A number is that many zero bytes. */
function writeEntries(
  { page }: Pick<CallPage, "page">,
  key: string,
  entries: Record<string, string | number>,
  transferId: number = 1,
): Promise<void> {
  const writeAll = async (sessionKey: string, contents: typeof entries, prefix: string): Promise<void> => {
    for (const [kind, content] of Object.entries(contents)) await writeEntry(sessionKey, `${prefix}.${kind}`, content);
  };
  return page.evaluate(writeAll, key, entries, transferId.toString(16).padStart(16, "0"));
}

function listRowStates({ page }: CallPage): Promise<string[]> {
  return page.$$eval("#transfers li", (rows: HTMLElement[]): string[] =>
    rows.map(({ dataset }: HTMLElement): string => dataset.state ?? ""),
  );
}

describe("the call page's files", PARALLEL, (): void => {
  test("a batch has one progress, one download and actions on all, and keeps its count across a reload", (): Promise<void> =>
    Environment.run(async (environment: Environment): Promise<void> => {
      const { field, expert } = await startCall(environment);
      const createFiles = (prefix: string, count: number): string[] =>
        Array.from({ length: count }, (_: unknown, index: number): string =>
          createRandomFile(environment, `${prefix}-${index}.bin`, 1000 + index),
        );
      const paths = createFiles("scan", 30);
      await field.sendFile(...paths, createRandomFile(environment, "large.bin", 100_000_000));
      await Promise.all([field.waitForText("30 of 31 files delivered"), expert.waitForText("30 of 31 files received")]);
      await field.clickButton("Pause all");
      await expert.waitForText("Paused by the technician");
      await expert.waitForText(/^Storage: [\d.]+ .B used$/m);

      // The SDK repeats only the newest outcomes, and a killed browser keeps only this record.
      await waitUntil(
        "the outcomes are durable",
        async (): Promise<boolean> => (await field.page.evaluate(DURABLE_COMPLETIONS_EXPRESSION)) === 30,
      );
      await field.page.reload();
      await field.waitForText("30 of 31 files delivered");
      await waitUntil("every file is listed", async (): Promise<boolean> => (await listRowStates(field)).length === 31);
      assert.equal((await listRowStates(field))[0], "active");
      await field.confirmButton("Cancel all");
      await expert.waitForText(/30 of 31 files received, \d+ kB, 1 cancelled/);

      await expert.waitForText("30 files, 31 kB");
      await expert.clickButton("Download all");
      const archive = readFileSync(await expert.waitForDownload());
      for (const path of paths) {
        const entry = Buffer.concat([Buffer.from(basename(path)), readFileSync(path)]);
        assert.ok(archive.includes(entry), `the archive lacks ${path}`);
      }
      await expert.waitForText("31 kB. Its download has started. Press Mark as saved");
      await expert.confirmButton("Delete all");
      await waitUntil(
        "the files are deleted",
        async (): Promise<boolean> => (await listStoredFiles(expert)).length === 0,
      );
    }));

  for (const [browser, hasWorker] of [
    ["chromium", true],
    ["firefox", true],
    ["chromium", false],
  ] as const) {
    test(`${browser} ${hasWorker ? "with" : "without"} a service worker deletes no file under its download`, (): Promise<void> =>
      Environment.run(
        async (environment: Environment): Promise<void> => {
          const expert = await CallPage.open(environment, "expert", BLANK_URL);
          const published = JSON.stringify({ name: "Maß (1).bin", size: STORED_SIZE });
          await writeEntries(expert, "expert.earlier", { data: STORED_SIZE, published });
          if (!hasWorker) await expert.page.evaluateOnNewDocument("delete Navigator.prototype.serviceWorker");
          await expert.page.goto(PAGE_URL);
          if (hasWorker) await expert.page.evaluate("navigator.serviceWorker.ready.then(String)");
          await expert.waitForText("Maß (1).bin");
          await expert.page.$$eval("#stored-files button", (buttons: HTMLElement[]): void => {
            for (const button of buttons) button.click();
            queueMicrotask((): void => document.querySelector<HTMLElement>("#question [value=yes]")?.click());
          });
          await expert.waitForText("Nothing was deleted, because a download is still running");
          await expert.waitForText("Press Mark as saved");
          await expert.confirmButton("Delete");
          await expert.waitForElement("aside:has(#stored[hidden])");
          const path = await expert.waitForDownload();
          assert.equal(basename(path), "Maß (1).bin");
          assert.equal(await computeDigest(path), createHash("sha256").update(Buffer.alloc(STORED_SIZE)).digest("hex"));
        },
        { browsers: { expert: browser }, withoutNodes: true },
      ));
  }

  for (const role of ["field", "expert"] as const) {
    test(`a file completes on both pages when the ${role} peer hangs up at its last byte`, (): Promise<void> =>
      Environment.run(async (environment: Environment): Promise<void> => {
        const call = await startCall(environment);
        await call[role].page.evaluate((): void => {
          document.getElementById("leave")?.click();
          const hangUpIfFull = (): void => {
            if (document.querySelector("#transfers :is([data-state=finalizing], [data-state=completed])"))
              document.querySelector<HTMLElement>("#question [value=yes]")?.click();
          };
          new MutationObserver(hangUpIfFull).observe(document.body, { subtree: true, attributeFilter: ["data-state"] });
        });
        const path = createRandomFile(environment, "scan.bin", 500_000);
        await call.field.sendFile(path);
        for (const page of [call.field, call.expert]) {
          await page.waitForText("Call ended");
          await page.waitForTransfer("scan.bin", "completed");
        }
        assert.equal(await call.expert.downloadDigest("scan.bin"), await computeDigest(path));
      }));
  }

  test("a download in Firefox is whole although its page closes and its service worker stops", (): Promise<void> =>
    Environment.run(
      async (environment: Environment): Promise<void> => {
        const expert = await CallPage.open(environment, "expert", BLANK_URL);
        await writeEntries(expert, "expert.earlier", { data: 4 * STORED_SIZE, published: "" });
        await expert.page.goto(PAGE_URL);
        await expert.page.evaluate("navigator.serviceWorker.ready.then(String)");
        await expert.clickButton("Download");
        await waitUntil(
          "the download has started",
          (): number => readdirSync(environment.getDownloadDirectory("expert")).length,
        );
        await expert.page.close();
        assert.equal(statSync(await expert.waitForDownload()).size, 4 * STORED_SIZE);
      },
      {
        browsers: { expert: "firefox" },
        withoutNodes: true,
        // The defaults of 30 s would need a download of minutes.
        firefoxPreferences: { "dom.serviceWorkers.idle_timeout": 300 },
      },
    ));

  test("Download all in Firefox needs no space for a temporary copy", (): Promise<void> =>
    Environment.run(
      async (environment: Environment): Promise<void> => {
        const temporaryDirectory = `${environment.directory}/temporary`;
        mkdirSync(temporaryDirectory);
        const script = 'mount -t tmpfs -o size=2m tmpfs "$0"; TMPDIR="$0" exec "$@"';
        environment.browserPrefixes.set("expert", ["sh", "-ec", script, temporaryDirectory]);
        const expert = await CallPage.open(environment, "expert", BLANK_URL);
        const files: Record<string, number | string> = { "scan.bin": 10_000_000 };
        for (let index = 0; index < 11; index++) files[`note-${index}.txt`] = `text ${index}`;
        for (const [index, [name, data]] of Object.entries(files).entries()) {
          await writeEntries(expert, "expert.earlier", { data, published: JSON.stringify({ name }) }, index + 1);
        }
        await expert.page.goto(PAGE_URL);
        await expert.clickButton("Download all");
        await expert.waitForText("Its download has started");
        await expert.confirmButton("Delete all");
        const directory = environment.getDownloadDirectory("expert");
        const getSize = (name: string): number | undefined =>
          statSync(`${directory}/${name}`, { throwIfNoEntry: false })?.size;
        for (const [name, data] of Object.entries(files)) {
          const content = typeof data === "number" ? Buffer.alloc(data) : Buffer.from(data);
          await waitUntil(`${name} is downloaded`, (): boolean => getSize(name) === content.length);
          assert.ok(readFileSync(`${directory}/${name}`).equals(content), `${name} differs`);
        }
      },
      { browsers: { expert: "firefox" }, withoutNodes: true },
    ));

  test("each call's copy of a file with the same transfer ID has its own row", (): Promise<void> =>
    Environment.run(
      async (environment: Environment): Promise<void> => {
        const expert = await CallPage.open(environment, "expert", BLANK_URL);
        for (const name of ["first", "second"]) {
          await writeEntries(expert, `expert.${name}`, { data: 1, published: JSON.stringify({ name, size: 1 }) });
        }
        await expert.page.goto(PAGE_URL);
        await expert.waitForElement("#stored-files li");
        assert.equal(await expert.countElements("#stored-files li"), 2);
        await expert.confirmButton("Delete", 'li[data-name="first"]');
        await expert.waitForElement('#stored-files li[data-name="second"]:only-child');
      },
      { withoutNodes: true },
    ));

  test("full storage keeps the saved chunks of a call that was last open two days ago", (): Promise<void> =>
    Environment.run(
      async (environment: Environment): Promise<void> => {
        const earlier = await connectSdkPage(environment, "expert");
        await earlier.evaluate("session.close()");
        await earlier.waitForFunction("navigator.locks.query().then(({ held }) => held.length === 0)");
        await writeEntries({ page: earlier }, `expert.${environment.sessionId}`, { data: 10, digests: 32 });
        environment.sessionId = "later";
        const page = await connectSdkPage(environment, "expert");
        await findStorageWorker(page).evaluate(`Date.now = () => ${Date.now() + 48 * 3_600_000}`);
        const devTools = await page.createCDPSession();
        await devTools.send("Storage.overrideQuotaForOrigin", { origin: new URL(PAGE_URL).origin, quotaSize: 1 });
        await assert.rejects(page.evaluate('session.sendFile(new File(["text"], "note.txt"))'), /Quota/);
        assert.equal((await listStoredFiles(new CallPage(page))).length, 2);
      },
      { browsers: { expert: "chromium" }, withoutNodes: true },
    ));

  test("a refused download is not called downloaded", (): Promise<void> =>
    Environment.run(
      async (environment: Environment): Promise<void> => {
        const expert = await CallPage.open(environment, "expert", BLANK_URL);
        await writeEntries(expert, "expert.earlier", { data: STORED_SIZE, published: "" });
        await expert.page.goto(PAGE_URL);
        await expert.page.evaluate("navigator.serviceWorker.ready.then(String)");
        await (await expert.page.createCDPSession()).send("Browser.setDownloadBehavior", { behavior: "deny" });
        await expert.clickButton("Download");
        await expert.waitForText("The download did not finish");
      },
      { browsers: { expert: "chromium" }, withoutNodes: true },
    ));

  test("a file is listed only with its name and all of its content", (): Promise<void> =>
    Environment.run(
      async (environment: Environment): Promise<void> => {
        const page = await connectSdkPage(environment, "expert");
        const listNames = (): Promise<unknown> =>
          page.evaluate(`import("./index.js").then((sdk) => sdk.listStoredSessions())
            .then(([stored]) => stored.files.map(({ name }) => name))`);
        const [key, published] = [`expert.${environment.sessionId}`, JSON.stringify({ name: "scan.bin", size: 10 })];
        await writeEntries({ page }, key, { data: 10, digests: 32 });
        assert.deepEqual(await listNames(), []);
        await writeEntries({ page }, key, { published });
        assert.deepEqual(await listNames(), ["scan.bin"]);
        await writeEntries({ page }, key, { data: "", published }, 2);
        assert.deepEqual(await listNames(), ["scan.bin"], "a file whose content is erased is listed");
      },
      { withoutNodes: true },
    ));
});
