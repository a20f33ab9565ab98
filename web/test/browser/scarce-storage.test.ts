// Whole calls whose storage is nearly full, or unreadable.

import assert from "node:assert/strict";
import { describe, test } from "node:test";
import type { Role } from "../../src/index.js";
import { CallPage, computeDigest, createRandomFile, startCall, waitUntilHealthy } from "../support/call.js";
import { BLANK_URL, Environment, PAGE_URL, PARALLEL } from "../support/environment.js";
import { waitUntil } from "../support/process.js";
import { makeStorageUnreadable } from "../support/unreadable-storage.js";

const CHROMIUM = { browsers: { field: "chromium", expert: "chromium" } } as const;
const FILE_SIZE = 5_000_000;

async function limitQuota(environment: Environment, role: Role): Promise<void> {
  const devTools = await (await environment.openTab(role, BLANK_URL)).createCDPSession();
  await devTools.send("Storage.overrideQuotaForOrigin", { origin: new URL(PAGE_URL).origin, quotaSize: 25_000_000 });
}

void describe("scarce storage", PARALLEL, (): void => {
  test("a file of 15 MB arrives with 25 MB of quota at both peers", (): Promise<void> =>
    Environment.run(async (environment: Environment): Promise<void> => {
      await Promise.all([limitQuota(environment, "field"), limitQuota(environment, "expert")]);
      const { field, expert } = await startCall(environment);
      const path = createRandomFile(environment, "scan.bin", 15_000_000);
      await field.sendFile(path);
      assert.equal(await expert.downloadDigest("scan.bin"), await computeDigest(path));
    }, CHROMIUM));

  test("a browser with unreadable storage joins the call, and resumes its files once it can read them", (): Promise<void> =>
    Environment.run(async (environment: Environment): Promise<void> => {
      const { field, expert } = await startCall(environment);
      const [incomingPath, outgoingPath] = ["incoming.bin", "outgoing.bin"].map((name: string): string =>
        createRandomFile(environment, name, FILE_SIZE),
      ) as [string, string];
      await Promise.all([field.sendFile(incomingPath), expert.sendFile(outgoingPath)]);
      await field.waitForTransfer("outgoing.bin", "active");
      await waitUntil("a part is saved", (): Promise<number> => expert.getSavedBytes("incoming.bin"));
      const restoreStorage = await makeStorageUnreadable(environment, expert.page);

      const restarted = await CallPage.open(environment, "expert");
      await restarted.waitForText("Free some space to see the files");
      await restarted.clickButton("Resume video", "#controls");
      await waitUntilHealthy({ field, expert: restarted });
      await field.waitForText("Files are waiting to be stored");
      assert.ok((await field.getSavedBytes("incoming.bin")) > 0);
      restoreStorage();
      assert.equal(await restarted.downloadDigest("incoming.bin"), await computeDigest(incomingPath));
      assert.equal(await field.downloadDigest("outgoing.bin"), await computeDigest(outgoingPath));
      await waitUntilHealthy({ field, expert: restarted });
    }, CHROMIUM));
});
