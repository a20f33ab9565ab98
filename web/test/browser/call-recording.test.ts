import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { CELL_COUNT, decodeTime, STAMP_HEIGHT_RATIO } from "../pages/time-stamp.js";
import {
  CallPage,
  computeDigest,
  createRandomFile,
  inviteParticipant,
  joinCall,
  listStoredFiles,
} from "../support/call.js";
import { Environment } from "../support/environment.js";
import type { Interval } from "../support/network.js";
import { WAIT_TIMEOUT_MS, waitUntil } from "../support/process.js";

/** A name ends in the kind of its records, the track and the size. Each chunk has one frame or more. */
const CAMERA_CHUNK_PATTERN = /\.recording-.*-2-0-[0-9a-f]+$/;
const OUTAGE_CHUNK_COUNT = 8;
/** The first chunks may hold only frames from before the outage. */
const MIN_OUTAGE_FRAME_COUNT = OUTAGE_CHUNK_COUNT - 3;
const PAUSE_DURATION_MS = 1000;
const STAMP_WIDTH = 8 * CELL_COUNT;

/** Returns the capture time that is stamped into each frame of the video at `path`. Any decoding error throws. */
function decodeCaptureTimes(path: string): (number | null)[] {
  const filter = `crop=iw:ih*${STAMP_HEIGHT_RATIO / 2}:0:0,scale=${STAMP_WIDTH}:1`;
  const options = `-map 0:v -fps_mode passthrough -enc_time_base -1 -vf ${filter} -pix_fmt gray -f rawvideo`.split(" ");
  const rows = execFileSync("ffmpeg", ["-v", "error", "-xerror", "-i", path, ...options, "-"], { maxBuffer: 1 << 26 });
  return Array.from({ length: rows.length / STAMP_WIDTH }, (_: unknown, index: number): number | null =>
    decodeTime((position: number): number | undefined => rows[Math.floor((index + position) * STAMP_WIDTH)]),
  );
}

function countFrames(times: (number | null)[], [start, end]: Interval): number {
  return times.filter((time: number | null): boolean => time !== null && start < time && time < end).length;
}

async function waitForNewChunks(field: CallPage, count: number): Promise<void> {
  const earlier = new Set(await listStoredFiles(field));
  const isNew = (name: string): boolean => CAMERA_CHUNK_PATTERN.test(name) && !earlier.has(name);
  await waitUntil(`the buffer has ${count} new chunks`, async (): Promise<boolean> => {
    return (await listStoredFiles(field)).filter(isNew).length >= count;
  });
}

/** Returns an interval in which the technician's camera ran, and the page showed a pause. */
async function pauseVideo(field: CallPage): Promise<Interval> {
  await field.clickButton("Pause video");
  await field.waitForText("Resume video");
  const start = Date.now();
  await sleep(PAUSE_DURATION_MS);
  return [start, Date.now()];
}

test("a colleague gets a call's file, and its recording with the pictures of an outage", (): Promise<void> =>
  Environment.run(
    async (environment: Environment): Promise<void> => {
      const { cluster, network } = environment;
      const ana = await joinCall(environment, "field", "calls create survey --topology sfu --record --field Ana");
      const ben = await joinCall(environment, "expert", "calls add survey Ben");
      const colleagueLink = await inviteParticipant(environment, "calls add survey Chloe");
      await ana.page.setViewport({ width: 390, height: 700 });
      for (const participant of [ana, ben]) {
        await participant.waitForStatus("healthy");
        await participant.waitForElement("#recording");
        await participant.waitForText("This call is recorded");
      }
      assert.ok(await (await ana.page.$("#recording"))?.isIntersectingViewport({ threshold: 1 }));
      await ana.page.setViewport(ben.page.viewport());

      network.setLinkState("down");
      await ben.waitForText("The technician's video is not getting through");
      const outageStart = Date.now();
      await waitForNewChunks(ana, OUTAGE_CHUNK_COUNT);
      const pause = await pauseVideo(ana);
      // Only browser storage now has the outage's pictures.
      await ana.page.reload();
      network.setLinkState("up");
      await ana.clickButton("Resume video");
      await Promise.all([ana.waitForStatus("healthy"), ben.waitForStatus("healthy")]);

      const path = createRandomFile(environment, "scan.bin", 8e6);
      await ana.sendFile(path);
      await ana.waitForElement("#transfers li:is([data-state=active], [data-state=completed])");
      await cluster.runCommand("calls end survey");
      await environment.killBrowser("expert");
      await ana.waitForStatus("ended");
      assert.equal(await ana.countElements("#transfers li"), 1, "the recording's uploads are not shown as files");
      await waitUntil("the buffer is deleted", async (): Promise<boolean> => (await listStoredFiles(ana)).length === 0);

      const chloe = await CallPage.open(environment, "expert", colleagueLink);
      assert.equal(await chloe.downloadDigest("scan.bin"), await computeDigest(path));
      const operator = await CallPage.open(environment, "expert", cluster.formatConsoleUrl("view=recordings"));
      await operator.page.locator("a[href='#recording=survey']").setTimeout(WAIT_TIMEOUT_MS).click();
      await operator.waitForElement(".badge.filled");
      await operator.clickButton("Play from here", "tr:has(.filled)");
      await operator.page.waitForFunction('document.querySelector("video").played.length');
      await operator.clickButton("Download");
      const times = decodeCaptureTimes(await operator.waitForDownload());
      const summary = `the outage from ${outageStart} and the pause ${pause.join("-")}, in ${times.join()}`;
      assert.ok(countFrames(times, [outageStart, pause[0]]) >= MIN_OUTAGE_FRAME_COUNT, summary);
      assert.equal(countFrames(times, pause), 0, summary);
    },
    { sfuCount: 1, hasStorage: true },
  ));

test("on a cellular connection, the page uploads an outage's recording once the technician has agreed", (): Promise<void> =>
  Environment.run(
    async (environment: Environment): Promise<void> => {
      const ana = await joinCall(environment, "field", "calls create survey --topology sfu --record --field Ana");
      await ana.page.evaluate(`Object.defineProperty(navigator.connection, "type", { value: "cellular" })
        .dispatchEvent(new Event("change"))`);
      await ana.waitForText("This call is recorded");
      environment.network.setLinkState("down");
      await waitForNewChunks(ana, OUTAGE_CHUNK_COUNT);
      environment.network.setLinkState("up");
      await environment.cluster.runCommand("calls end survey");
      await ana.waitForText("Call ended, files are uploading");
      await ana.waitForText(/Recording still to upload.*this connection may cost mobile data/s);
      await ana.clickButton("Upload now");
      await ana.waitForStatus("ended");
      assert.match(JSON.stringify(await environment.cluster.runCommand("recordings inspect survey")), /"filled"/);
    },
    { sfuCount: 1, hasStorage: true },
  ));
