import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { Page } from "puppeteer-core";
import type { Role } from "../../src/index.js";
import { bundlePageScript, Environment, PARALLEL } from "../support/environment.js";
import { computeLevels } from "../support/recording.js";
import { connectSdkPage, waitForExpression, waitForReason } from "../support/sdk-page.js";

const FREQUENCIES: Record<Role, number> = { field: 440, expert: 2000 };
/** The recording is analyzed in this many blocks a second. */
const BLOCK_RATE = 20;
const SAMPLE_RATE = 8000;
/** Allows for a loaded machine. A container that starts its tracks apart is off by the whole wait for the picture. */
const MAX_OFFSET_SECONDS = 1;
const PHASE_MS = 2500;

/** Opens a page whose global `tone` is the gain of a microphone that hums at the frequency of `role`. */
async function connectPage(environment: Environment, role: Role): Promise<Page> {
  const page = await connectSdkPage(environment, role);
  await page.evaluate(bundlePageScript("players"));
  await page.keyboard.press("k");
  await page.evaluate(`{
    const context = new AudioContext();
    const oscillator = new OscillatorNode(context, { frequency: ${FREQUENCIES[role]} });
    const gain = new GainNode(context, { gain: 0 });
    self.microphone = oscillator.connect(gain).connect(new MediaStreamAudioDestinationNode(context)).stream;
    self.tone = gain.gain;
    oscillator.start();
  }`);
  return page;
}

/** Like a player, it starts each track at its first sample. */
function decodeTrack(path: string, options: string): Buffer {
  return execFileSync("ffmpeg", ["-v", "error", "-i", path, ...options.split(" "), "-"], { maxBuffer: 1 << 26 });
}

function listToneBlocks(path: string, role: Role): boolean[] {
  // A starved audio clock leaves gaps between packets. Like the pictures, the samples must keep their timestamps.
  const alignment = "asetpts=PTS-STARTPTS,aresample=async=1";
  const filter = `${alignment},bandpass=f=${FREQUENCIES[role]}:width_type=q:w=10`;
  const samples = new Uint8Array(decodeTrack(path, `-af ${filter} -ac 1 -ar ${SAMPLE_RATE} -f s16le`));
  const levels = computeLevels(new Int16Array(samples.buffer), SAMPLE_RATE / BLOCK_RATE);
  return levels.map((level: number): boolean => level > 0.05);
}

async function checkRecording(environment: Environment, mimeType: string): Promise<void> {
  const expert = await connectPage(environment, "expert");
  await assert.rejects(expert.evaluate("session.createRecordingStream({ width: 641, height: 360 })"), /641x360/);
  await expert.evaluate(`addPlayer(true); session.publishStream(microphone); tone.value = 0.3; self.parts = [];
    self.recorder = new MediaRecorder(session.createRecordingStream({ width: 640, height: 360 }), { mimeType: "${mimeType}" });
    recorder.ondataavailable = ({ data }) => parts.push(data); recorder.start()`);
  await sleep(PHASE_MS);
  const field = await connectPage(environment, "field");
  await field.evaluate("publishCard(0, microphone.getTracks())");
  await waitForReason(expert, "fresh_evidence");
  await expert.evaluate("session.setMuted(true)");
  await sleep(PHASE_MS);
  // The top left patch turns white as the technician's tone begins, in a picture of another shape.
  await field.evaluate("card = { width: 480, height: 270, firstColorIndex: 1 }; tone.value = 0.3");
  await waitForExpression(expert, "presentedColors.at(-1)[0] > 128");
  await sleep(PHASE_MS);
  await field.evaluate("session.publishStream(microphone)");
  await waitForReason(expert, "capture_stalled");
  await sleep(PHASE_MS);
  await expert.evaluate("session.close()");
  await waitForExpression(expert, "recorder.state === 'inactive' && parts.length > 0");
  const path = join(environment.directory, "recording");
  const bytes = await expert.evaluate("new Blob(parts).bytes().then((bytes) => bytes.toBase64())");
  writeFileSync(path, String(bytes), "base64");

  const patch = `setpts=PTS-STARTPTS,fps=${BLOCK_RATE},crop=20:20:40:40,scale=1:1`;
  const whiteIndex = decodeTrack(path, `-vf ${patch} -pix_fmt gray -f rawvideo`).findIndex(
    (luma: number): boolean => luma > 128,
  );
  // The band of a picture that is not live is red, so its Cr is high.
  const corner = `setpts=PTS-STARTPTS,fps=${BLOCK_RATE},crop=8:8:8:344,scale=2:2,format=yuv420p,extractplanes=v`;
  const marks = [...decodeTrack(path, `-vf ${corner} -f rawvideo`)].map((value: number): boolean => value > 200);
  assert.ok(!marks.slice(whiteIndex, whiteIndex + BLOCK_RATE).every(Boolean), "the live picture is marked");
  assert.ok(marks.slice(-BLOCK_RATE).every(Boolean), "the frozen picture is not marked");
  const [fieldBlocks, expertBlocks] = [listToneBlocks(path, "field"), listToneBlocks(path, "expert")];
  const offset = (fieldBlocks.indexOf(true) - whiteIndex) / BLOCK_RATE;
  assert.ok(whiteIndex > 0 && Math.abs(offset) < MAX_OFFSET_SECONDS, `the sound follows the picture by ${offset} s`);
  assert.ok(expertBlocks.filter(Boolean).length > BLOCK_RATE, "the expert's own voice is missing");
  assert.ok(expertBlocks.lastIndexOf(true) < whiteIndex - BLOCK_RATE, "the expert's voice is recorded during a mute");
}

void describe("a recording has both voices and the picture in step", PARALLEL, (): void => {
  for (const [expert, mimeType] of [
    ["chromium", "video/mp4"],
    ["firefox", "video/webm"],
  ] as const) {
    test(`as ${mimeType} in ${expert}`, (): Promise<void> =>
      Environment.run((environment: Environment): Promise<void> => checkRecording(environment, mimeType), {
        browsers: { field: "chromium", expert },
        soundCardRoles: expert === "firefox" ? ["expert"] : [],
        initScript: "",
      }));
  }
});
