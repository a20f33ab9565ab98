// One call with a running file, through the faults of its link, its device and its cluster.

import assert from "node:assert/strict";
import { rmSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import {
  CallPage,
  computeDigest,
  createRandomFile,
  readProbe,
  selectTransfer,
  startCall,
  waitUntilHealthy,
  type Call,
} from "../support/call.js";
import { Environment } from "../support/environment.js";
import { waitForFreshVideo } from "../support/faults.js";
import { checkFreezeRecords, listFreezes, type Freeze, type FreezeRecord } from "../support/freezes.js";
import { waitUntil } from "../support/process.js";

const OUTAGE_MS = 6000;
const FILE_NAME = "scan.bin";
/** Takes the link about 15 s. */
const FILE_SIZE = 15e6;
/** Takes the link much longer than a backup does. */
const LAST_FILE_MEGABYTES = 100;
/** They keep peers and relays from the nodes until the restore, as docs/backup.md describes. */
const RESTORE_FLAGS: string[] = ["--listen=127.0.0.1:0", "--listen-relay=127.0.0.1:0"];

async function waitForNextSave(page: CallPage, name: string): Promise<void> {
  const savedBytes = await page.getSavedBytes(name);
  await waitUntil(
    `more of ${name} is saved`,
    async (): Promise<boolean> => (await page.getSavedBytes(name)) > savedBytes,
  );
}

/** Returns the gaps between the expert's pictures, each up to the time at which the page announced a pause. */
async function listSeenFreezes({ page }: CallPage): Promise<Freeze[]> {
  const { freshTimes, statuses } = await readProbe(page);
  return listFreezes(freshTimes).map(({ startTime, durationMs }: Freeze): Freeze => {
    const pause = statuses.find(({ time, status }): boolean => status === "paused" && time > startTime);
    return { startTime, durationMs: Math.min(durationMs, (pause?.time ?? Infinity) - startTime) };
  });
}

/** Returns a time in the outage, after the end of the sound that preceded it. */
async function muteInOutageAndChangeDevice(environment: Environment, call: Call): Promise<number> {
  environment.network.setLinkState("down");
  await call.expert.waitForText("Frozen picture");
  await call.field.clickButton("Mute");
  await sleep(OUTAGE_MS);
  const mutedAt = Date.now();
  await environment.killBrowser("field");
  rmSync(environment.getProfileDirectory("field"), { recursive: true, maxRetries: 5 });
  environment.network.setLinkState("up");
  call.field = await CallPage.open(environment, "field");
  await Promise.all([call.field.waitForStatus("paused"), call.expert.waitForStatus("paused")]);
  await call.field.clickButton("Resume video");
  await waitUntilHealthy(call);
  return mutedAt;
}

/** Restores a backup that lacks a save of which both peers know. */
async function restoreOlderBackup({ cluster, directory }: Environment, { field }: Call): Promise<void> {
  const backupPath = join(directory, "registry.zip");
  await cluster.runCommand(`cluster backup '${backupPath}'`);
  await field.selectGeneratedFiles({ "last.bin": LAST_FILE_MEGABYTES });
  await waitForNextSave(field, "last.bin");
  await cluster.killSignalingNodes(true);
  await cluster.startSignalingNodes(RESTORE_FLAGS);
  await cluster.runCommand(`cluster restore '${backupPath}'`);
  await cluster.restartSignalingNodes();
}

async function runCall(environment: Environment): Promise<void> {
  const call = await startCall(environment);
  const { expert } = call;
  // A picture that moves is not frozen, however late it is.
  await expert.page.evaluate("probe.maxPictureAgeMs = Infinity");
  await expert.waitForSound();
  const path = createRandomFile(environment, FILE_NAME, FILE_SIZE);
  await call.field.sendFile(path);
  await waitForNextSave(expert, FILE_NAME);

  environment.appendLog("test", "an outage, a mute and another device");
  const mutedAt = await muteInOutageAndChangeDevice(environment, call);
  await call.field.sendFile(path);
  await waitForNextSave(call.field, FILE_NAME);

  environment.appendLog("test", "a rolling restart");
  await environment.cluster.restartSignalingNodes();
  await expert.waitForTransfer(FILE_NAME, "completed");
  const completedAt = Date.now();
  await waitForFreshVideo(expert.page);
  await waitUntil(
    "the picture is not late",
    async (): Promise<boolean> => (await readProbe(expert.page)).lastFreshTime > completedAt,
  );
  await waitUntilHealthy(call);
  const freezes = await checkFreezeRecords(environment, await listSeenFreezes(expert));
  assert.ok(freezes.some(({ duration_ms }: FreezeRecord): boolean => duration_ms >= OUTAGE_MS));

  environment.appendLog("test", "a restore");
  const seenBeforeRestore = await listSeenFreezes(expert);
  await restoreOlderBackup(environment, call);
  for (const page of [call.field, expert]) {
    await page.waitForStatus("ended");
    await page.waitForTransfer("last.bin", "failed");
  }
  assert.equal(await expert.countElements(selectTransfer(FILE_NAME, "completed")), 1);
  assert.equal(await expert.downloadDigest(FILE_NAME), await computeDigest(path));
  await checkFreezeRecords(environment, seenBeforeRestore);
  assert.equal(await expert.hasSoundSince(mutedAt), false, "the expert has heard the technician");
}

test("a mute, a file and the freeze records hold through an outage, another device, a rolling restart and a restore", (): Promise<void> =>
  Environment.run(runCall, { browsers: { field: "chromium", expert: "chromium" } }));
