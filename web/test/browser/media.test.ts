import assert from "node:assert/strict";
import { describe, test } from "node:test";
import type { Page, WebWorker } from "puppeteer-core";
import type { Statistics, VideoOptions } from "../../src/index.js";
import { bundlePageScript, Environment, PARALLEL } from "../support/environment.js";
import { connectSdkPage, waitForExpression, waitForReason } from "../support/sdk-page.js";

async function connectField(environment: Environment, video: VideoOptions = {}): Promise<Page> {
  const field = await connectSdkPage(environment, "field", { video });
  await field.evaluate((): Promise<void> => publishDevices({ audio: true, video: true }));
  return field;
}

void describe("media", PARALLEL, (): void => {
  test("a recording of remoteStream continues across a new path, instance and codec", (): Promise<void> =>
    Environment.run(
      async (environment: Environment): Promise<void> => {
        const expert = await connectSdkPage(environment, "expert");
        const listTracks = (): Promise<string[]> =>
          expert.evaluate((): string[] =>
            session.remoteStream.getTracks().map(({ id }: MediaStreamTrack): string => id),
          );
        const trackIds = await listTracks();
        assert.equal(trackIds.length, 2);
        await expert.evaluate(`self.recorder = new MediaRecorder(session.remoteStream); self.recordedSize = 0;
        recorder.ondataavailable = ({ data }) => (recordedSize += data.size); recorder.start(200)`);
        await connectField(environment);
        await waitForReason(expert, "fresh_evidence");

        await environment.network.dropDirectPackets();
        await waitForReason(await connectField(environment, { codec: "h264" }), "fresh_evidence");
        await expert.evaluate("recordedSize = 0");
        await waitForExpression(expert, "recordedSize > 50000");
        assert.deepEqual([await expert.evaluate("recorder.state"), await listTracks()], ["recording", trackIds]);
        const { width, height, frameRate, roundTrip } = await expert.evaluate((): Promise<Statistics> =>
          session.getStatistics(),
        );
        assert.deepEqual([width, height, frameRate > 0, Number(roundTrip) >= 59], [640, 360, true, true]);
        assert.doesNotMatch(environment.logLines.join("\n"), /galewright: the .*coder/);
      },
      { browsers: { field: "chromium" } },
    ));

  test("a hung camera, frames that wait before the encoder and a dead microphone are reported", (): Promise<void> =>
    Environment.run(
      async (environment: Environment): Promise<void> => {
        const [field, expert] = await Promise.all([connectField(environment), connectSdkPage(environment, "expert")]);
        await field.evaluate(bundlePageScript("faulty-camera"));
        for (const [script, expectedReason] of [
          ["", "fresh_evidence"],
          ["cameraFault.isHung = true", "capture_frozen"],
          ["session.setStillContent(true)", "fresh_evidence"],
          ["cameraFault = { isHung: false, delayMs: 3000 }", "video_late"],
          ["cameraFault.delayMs = 0", "fresh_evidence"],
          ["devices.getAudioTracks()[0].stop()", "audio_stalled"],
        ] as const) {
          await field.evaluate(script);
          await waitForReason(expert, expectedReason);
          if (expectedReason === "video_late") await waitForExpression(expert, "session.status.frameAge >= 2500");
        }
      },
      // Only a track processor exposes the timestamps that reveal a queue.
      { browsers: { field: "chromium" }, hasSafariInterfaces: false },
    ));

  test("a blocked engine worker is not reported as healthy", (): Promise<void> =>
    Environment.run(
      async (environment: Environment): Promise<void> => {
        const [, expert] = await Promise.all([connectField(environment), connectSdkPage(environment, "expert")]);
        await waitForReason(expert, "fresh_evidence");
        const worker = expert.workers().find((other: WebWorker): boolean => other.url().endsWith("engine-worker.js"));
        assert.ok(worker);
        await worker.client.send("Debugger.enable");
        await worker.client.send("Debugger.pause");
        await waitForExpression(expert, "session.getPictureAge() > 1000 && session.status.status !== 'healthy'");
        await worker.client.send("Debugger.disable");
        await waitForReason(expert, "fresh_evidence");
      },
      { browsers: { expert: "chromium" } },
    ));

  test("messages arrive once and in order across an outage, and bad input is refused", (): Promise<void> =>
    Environment.run(async (environment: Environment): Promise<void> => {
      const [field, expert] = await Promise.all([connectField(environment), connectSdkPage(environment, "expert")]);
      const sendMessages = (first: number): Promise<unknown> =>
        field.evaluate(
          `Promise.all(Array.from(Array(300).keys(), (index) => session.sendMessage("chat", "é" + (${first} + index))))`,
        );
      await sendMessages(0);
      await waitForReason(field, "fresh_evidence");
      environment.network.setLinkState("down");
      await sendMessages(300);
      await waitForReason(expert, "video_stalled");
      await environment.network.rebindNat();
      await environment.network.removeFaults();
      await expert.evaluate(`self.texts = []; void session.on("message", ({ text }) => texts.push(text))`);
      await waitForExpression(expert, "texts.length >= 600");
      assert.deepEqual(
        await expert.evaluate("texts"),
        Array.from(Array(600).keys(), (index: number): string => `é${index}`),
      );

      await field.evaluate(`void session.on("message", (message) => (self.newest = message))`);
      await expert.evaluate(`session.sendMessage("pointer", Uint8Array.of(7), { latestValue: true })`);
      await waitForExpression(field, `self.newest?.topic === "pointer" && newest.latestValue && newest.data[0] === 7`);

      await assert.rejects(expert.evaluate(`session.sendMessage("chat", new Uint8Array(16385))`), /16385/);
      await assert.rejects(expert.evaluate(`session.sendMessage("chat", {})`), /a string or a Uint8Array/);
      await assert.rejects(expert.evaluate(`session.setUplinkCost("wifi-1", "free")`), /expected one of/);
      await assert.rejects(expert.evaluate("publishDevices({ video: true })"), /an expert cannot send a video track/);
    }));
});
