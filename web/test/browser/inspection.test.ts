// The main job on real input: one call on a production cluster, through the faults of a day in the field.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { ScreenLog } from "../pages/screen-log.js";
import type { CardPicture } from "../pages/test-card.js";
import {
  computeDigest,
  createRandomFile,
  startCall,
  waitUntilHealthy,
  type Call,
  type CallPage,
} from "../support/call.js";
import { describeDifference, freezeTab } from "../support/differential.js";
import { bundlePageScript, Environment } from "../support/environment.js";
import { checkFreezeRecords, coversOutage, listFreezes, type FreezeRecord } from "../support/freezes.js";
import { waitUntil, type NamespaceProcess } from "../support/process.js";
import type { SoundCard } from "../support/sound-card.js";

const UNPLUGGED_MS = 2000;
const FROZEN_TAB_MS = 40_000;
const OUTAGE_MS = 8000;
/** A page that has just been thawed may take this long to redraw its status. */
const REDRAW_TOLERANCE_MS = 500;
const FILE_NAME = "scan.bin";
const WEBHOOK_PORT = 8090;
/** Prints the type of each webhook as an event. */
const WEBHOOK_SCRIPT = `http.createServer(async (request, response) => {
  const { type } = JSON.parse(Buffer.concat(await request.toArray()));
  console.log(JSON.stringify({ name: "webhook", value: type }));
  response.end();
}).listen(${WEBHOOK_PORT}, "127.0.0.1")`;

/** Confirms the end of the call in the task in which the file's progress bar becomes full. */
const HANG_UP_AT_FULL_PROGRESS = `{
  document.querySelector("#leave").click();
  const observer = new MutationObserver(() => {
    const bar = document.querySelector('#transfers li[data-state][data-name="${FILE_NAME}"] progress');
    if (bar?.position !== 1) return;
    observer.disconnect();
    document.querySelector("#question [value=yes]").click();
  });
  observer.observe(document.querySelector("#transfers"), { subtree: true, attributes: true });
}`;

function readScreenLog({ page }: CallPage): Promise<ScreenLog> {
  return page.evaluate((): ScreenLog => screenLog);
}

function readElement({ page }: CallPage, selector: string): Promise<CardPicture | null> {
  return page.evaluate((query: string): CardPicture | null => globalThis.readElement(query), selector);
}

/** Waits, without a click, for a moving and upright picture, the technician's sound, and "Live" on both pages. */
async function waitUntilCallWorks(call: Call, speaker: SoundCard): Promise<void> {
  const expectedCount = (await readScreenLog(call.expert)).pictureTimes.length + 30;
  await waitUntil(
    "the picture moves",
    async (): Promise<boolean> => (await readScreenLog(call.expert)).pictureTimes.length >= expectedCount,
  );
  const [shown, preview] = [await readElement(call.expert, "#remote"), await readElement(call.field, "#preview")];
  assert.ok(preview && preview.aspectRatio < 1);
  assert.equal(describeDifference(shown, preview), "");
  await waitUntil("the speaker plays", async (): Promise<number> => (await speaker.measureTone(1000)).soundRatio);
  await waitUntilHealthy(call);
}

/** Returns the process that receives the webhooks. */
async function startNodesWithWebhook({ network, cluster, directory }: Environment): Promise<NamespaceProcess> {
  const secretPath = join(directory, "webhook.secret");
  writeFileSync(secretPath, `whsec_${randomBytes(32).toString("base64")}`, { mode: 0o600 });
  const receiver = network.startProcess("servers", [process.execPath, "-e", WEBHOOK_SCRIPT]);
  await cluster.startNodes([`--webhook-url=http://127.0.0.1:${WEBHOOK_PORT}`, `--webhook-secret=${secretPath}`]);
  return receiver;
}

async function runInspection(environment: Environment): Promise<void> {
  const { network, cluster, sessionId } = environment;
  const webhookReceiver = await startNodesWithWebhook(environment);
  const call = await startCall(environment);
  const { field, expert } = call;
  const headset = environment.soundCards.get("expert") as SoundCard;
  await waitUntilCallWorks(call, headset);

  environment.appendLog("test", "the headset is replugged");
  await headset.unplugHeadset();
  await sleep(UNPLUGGED_MS);
  await headset.plugHeadset();
  await waitUntilCallWorks(call, headset);

  environment.appendLog("test", "the expert's tab is frozen");
  await Promise.all([freezeTab(expert.page, FROZEN_TAB_MS), field.waitForStatus("degraded")]);
  await waitUntilCallWorks(call, headset);

  environment.appendLog("test", "the technician's link is down");
  network.setLinkState("down");
  await Promise.all([sleep(OUTAGE_MS), expert.waitForText("Frozen picture"), field.waitForText("Not live")]);
  network.setLinkState("up");
  await waitUntilCallWorks(call, headset);

  const path = createRandomFile(environment, FILE_NAME, 3_000_000);
  await field.page.evaluate(HANG_UP_AT_FULL_PROGRESS);
  await field.sendFile(path);
  await Promise.all([field.waitForStatus("ended"), expert.waitForStatus("ended")]);
  assert.equal(await expert.downloadDigest(FILE_NAME), await computeDigest(path));
  await field.waitForTransfer(FILE_NAME, "completed");
  const { transfers } = await cluster.requestApi<{ transfers: { state: string }[] }>(`sessions/${sessionId}/transfers`);
  assert.deepEqual(
    transfers.map(({ state }: { state: string }): string => state),
    ["completed"],
  );
  const listOutcomeEvents = (): string[] =>
    webhookReceiver.listEvents("webhook").filter((type: string): boolean => /^transfer\.(?!offered)/.test(type));
  await waitUntil("a webhook has the file's outcome", (): number => listOutcomeEvents().length);
  assert.deepEqual(new Set(listOutcomeEvents()), new Set(["transfer.completed"]));

  const { pictureTimes, falselyLiveMs } = await readScreenLog(expert);
  assert.ok(falselyLiveMs <= REDRAW_TOLERANCE_MS, `a stale picture was shown as live for ${falselyLiveMs} ms`);
  const freezes = await checkFreezeRecords(environment, listFreezes(pictureTimes));
  const longFreezes = freezes.filter((record: FreezeRecord): boolean => coversOutage(record, OUTAGE_MS));
  assert.deepEqual(longFreezes.map(({ source }: FreezeRecord): unknown => source).sort(), [
    "expert_away",
    "field_offline",
  ]);
}

test("screen, status, outcome and freeze record agree through a headset, a frozen tab, an outage and a hang-up", (): Promise<void> =>
  Environment.run(runInspection, {
    browsers: { field: "chromium", expert: "chromium" },
    // Chromium recovers from the loss of its audio device only through an interface that Safari lacks.
    hasSafariInterfaces: false,
    soundCardRoles: ["expert"],
    withoutNodes: true,
    initScript: bundlePageScript("screen-log"),
  }));
