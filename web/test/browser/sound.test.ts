import assert from "node:assert/strict";
import { describe, test } from "node:test";
import type { Page } from "puppeteer-core";
import type { Role } from "../../src/index.js";
import { CallPage } from "../support/call.js";
import { bundlePageScript, Environment, PARALLEL } from "../support/environment.js";
import { waitUntil } from "../support/process.js";
import { connectSdkPage, waitForReason } from "../support/sdk-page.js";
import type { SoundCard } from "../support/sound-card.js";

const FIELD_FREQUENCY = 440;
const EXPERT_FREQUENCY = 750;
const MUTED_FREQUENCY = 2000;
const KEEP_CONTEXT_SCRIPT = `globalThis.AudioWorkletNode &&= new Proxy(AudioWorkletNode, {
  construct: (Native, values) => ((globalThis.sdkContext = values[0]), new Native(...values)) });`;

/** Opens a page of the SDK that publishes a tone. See ../pages/tone.ts. */
async function connectTonePage(environment: Environment, role: Role): Promise<Page> {
  const page = await connectSdkPage(environment, role);
  await page.evaluate("navigator.mediaDevices.getUserMedia({ audio: true })");
  await page.evaluate(bundlePageScript("tone"));
  await page.evaluate("session.publishStream(new MediaStream([tone.track]))");
  return page;
}

async function addCamera(field: Page): Promise<void> {
  await field.evaluate(`navigator.mediaDevices.getUserMedia({ video: true }).then((camera) =>
    session.publishStream(new MediaStream([tone.track, ...camera.getTracks()])))`);
}

/** The first second of sound must already have the right pitch. */
async function expectToneAtSpeaker(card: SoundCard): Promise<void> {
  const frequency = await waitUntil("the speaker plays", async (): Promise<number> => {
    const measured = await card.measureTone(1000);
    return measured.soundRatio > 0.8 ? measured.frequency : 0;
  });
  assert.ok(Math.abs(frequency / FIELD_FREQUENCY - 1) < 0.02, `${frequency} Hz, expected ${FIELD_FREQUENCY} Hz`);
}

async function waitForRemoteTone(page: Page, frequency: number): Promise<void> {
  const countMatches = `tone.heardFrequencies.filter((heard) => Math.abs(heard - ${frequency}) < 25).length`;
  const initialCount = Number(await page.evaluate(countMatches));
  await waitUntil(`the remote stream has ${frequency} Hz`, (): Promise<unknown> =>
    page.evaluate(`${countMatches} > ${initialCount + 25}`),
  );
}

void describe("sound", PARALLEL, (): void => {
  for (const browser of ["chromium", "firefox"] as const) {
    test(`${browser} plays without a click or a picture, and after a suspension and another headset`, (): Promise<void> =>
      Environment.run(
        async (environment: Environment): Promise<void> => {
          // Evaluating a script counts as a click, so the expert's page is left alone until it plays.
          const [field, expert] = await Promise.all([
            connectTonePage(environment, "field"),
            CallPage.open(environment, "expert"),
          ]);
          const card = environment.soundCards.get("expert") as SoundCard;
          await card.startTone(EXPERT_FREQUENCY);
          const expectSoundBothWays = async (): Promise<void> => {
            await Promise.all([expectToneAtSpeaker(card), waitForRemoteTone(field, EXPERT_FREQUENCY)]);
          };
          await expectSoundBothWays();
          await addCamera(field);
          await waitForReason(field, "fresh_evidence");

          await expert.page.evaluate("sdkContext.suspend()");
          await expectSoundBothWays();

          // Chromium recovers from the loss of its audio device only through an interface that Safari's mode removes.
          if (browser === "chromium" && process.env.GALEWRIGHT_BROWSER === "safari-interfaces") return;
          await card.unplugHeadset();
          // Firefox does not tell a page that its output has no device.
          await waitForReason(field, browser === "chromium" ? "speaker_stalled" : "audio_stalled");
          await card.plugHeadset(16_000);
          await card.startTone(EXPERT_FREQUENCY);
          await expectSoundBothWays();
          await waitForReason(field, "fresh_evidence");
        },
        {
          browsers: { field: "chromium", expert: browser },
          soundCardRoles: ["expert"],
          initScript: KEEP_CONTEXT_SCRIPT + bundlePageScript("probe"),
        },
      ));
  }

  test("a microphone that never opens and a speaker that cannot restart are reported to both users", (): Promise<void> =>
    Environment.run(
      async (environment: Environment): Promise<void> => {
        const [field, expert] = await Promise.all([
          connectTonePage(environment, "field"),
          CallPage.open(environment, "expert"),
        ]);
        await addCamera(field);
        await expert.clickButton("Mute");
        await expert.clickButton("Unmute");
        await waitForReason(field, "audio_stalled");
        await expert.waitForText("The technician cannot hear you");

        await expert.page.evaluate(
          `setDeviceFault("audio", ""); sdkContext.resume = async () => {}; sdkContext.suspend()`,
        );
        await waitForReason(field, "speaker_stalled");
        await expert.waitForText("Your browser plays no sound");
        await expert.page.evaluate("delete sdkContext.resume");
        await waitForReason(field, "fresh_evidence");
      },
      {
        browsers: { field: "chromium", expert: "chromium" },
        initScript: `${KEEP_CONTEXT_SCRIPT} if (location.hash) sessionStorage.setItem("audio-fault", "NotReadableError"); ${bundlePageScript("probe")}`,
      },
    ));

  test("nothing that the microphone captured during a mute is heard", (): Promise<void> =>
    Environment.run(async (environment: Environment): Promise<void> => {
      const [field, expert] = await Promise.all([
        connectTonePage(environment, "field"),
        connectTonePage(environment, "expert"),
      ]);
      for (let round = 0; round < 3; round++) {
        await waitForRemoteTone(expert, FIELD_FREQUENCY);
        await field.evaluate(`(async () => {
          await session.setMuted(true);
          tone.oscillator.frequency.value = ${MUTED_FREQUENCY};
          await new Promise((resolve) => setTimeout(resolve, 400));
          tone.oscillator.frequency.value = ${FIELD_FREQUENCY};
          await session.setMuted(false);
        })()`);
      }
      await waitForRemoteTone(expert, FIELD_FREQUENCY);
      const heard = await expert.evaluate((): number[] => tone.heardFrequencies);
      assert.deepEqual(
        heard.filter((frequency: number): boolean => Math.abs(frequency - MUTED_FREQUENCY) < 100),
        [],
      );
    }));
});
