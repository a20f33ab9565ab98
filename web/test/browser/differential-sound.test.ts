// The browser's own WebRTC is the reference for sound too. Both pipelines get the same tracks.

import { describe, test } from "node:test";
import type { Page } from "puppeteer-core";
import type { ElementName } from "../pages/differential.js";
import type { Spectrum, ToneFormat } from "../pages/differential-sound.js";
import { DifferentialCall } from "../support/differential.js";
import { bundlePageScript, Environment, PARALLEL, type EnvironmentOptions } from "../support/environment.js";
import { waitUntil } from "../support/process.js";
import type { SoundCard } from "../support/sound-card.js";

const FORMATS: ToneFormat[] = [
  { sampleRate: 48_000, channelCount: 1, frequency: 500 },
  { sampleRate: 8000, channelCount: 1, frequency: 700 },
  { sampleRate: 44_100, channelCount: 2, frequency: 1100 },
  { sampleRate: 96_000, channelCount: 1, frequency: 3100 },
];
/** Firefox resamples a track of another AudioContext by up to 1% to follow its clock. */
const MAX_PITCH_ERROR = 0.015;
/** The SDK may be louder, because Firefox's own pipeline attenuates a track of 96 kHz by 10 dB. */
const MAX_LEVEL_LOSS_DB = 2;
const MAX_DISTORTION_RATIO = 0.05;

async function expectSameTone(expert: Page, frequency: number): Promise<void> {
  let spectra: Spectrum[] = [];
  const read = (name: ElementName): Promise<Spectrum> =>
    expert.evaluate((element: ElementName): Spectrum => readSpectrum(element), name);
  const isPure = (spectrum: Spectrum): boolean =>
    Math.abs(spectrum.frequency / frequency - 1) <= MAX_PITCH_ERROR && spectrum.distortionRatio <= MAX_DISTORTION_RATIO;
  const isEqual = async (): Promise<boolean> => {
    const [sdk, reference] = await Promise.all([read("sdk"), read("reference")]);
    spectra = [sdk, reference];
    return isPure(sdk) && isPure(reference) && reference.levelDb - sdk.levelDb <= MAX_LEVEL_LOSS_DB;
  };
  await waitUntil("the tones are equal", isEqual).catch((cause: unknown): never => {
    throw new Error(`expected ${frequency} Hz from the SDK and the reference, got ${JSON.stringify(spectra)}`, {
      cause,
    });
  });
}

async function comparePipelines(environment: Environment): Promise<void> {
  const { field, expert } = await DifferentialCall.start(environment);
  for (const page of [field, expert]) await page.evaluate(bundlePageScript("differential-sound"));
  for (const format of FORMATS) {
    await field.evaluate((value: ToneFormat): Promise<void> => publishTone(value), format);
    await expectSameTone(expert, format.frequency);
  }
  const card = environment.soundCards.get("field") as SoundCard;
  for (const [sampleRate, frequency] of [
    [44_100, 900],
    [16_000, 1300],
  ] as const) {
    await card.unplugHeadset();
    await card.plugHeadset(sampleRate);
    await card.startTone(frequency);
    // A browser notices a new device only after a while.
    await waitUntil("the microphone opens", (): Promise<unknown> =>
      field.evaluate("publishMicrophone().then(() => true, () => false)"),
    );
    await expectSameTone(expert, frequency);
  }
}

void describe(
  "the SDK plays what the browser's own WebRTC plays, at any sample rate and after a change of device",
  PARALLEL,
  (): void => {
    const variants: Record<string, EnvironmentOptions> = {
      "from Chromium to Firefox": { browsers: { field: "chromium", expert: "firefox" } },
      "from Firefox to Chromium": { browsers: { field: "firefox", expert: "chromium" } },
      "with only the interfaces of Safari 26": {
        browsers: { field: "chromium", expert: "chromium" },
        hasSafariInterfaces: true,
      },
    };
    for (const [name, options] of Object.entries(variants)) {
      test(name, (): Promise<void> =>
        Environment.run(comparePipelines, {
          ...options,
          soundCardRoles: ["field"],
          usesPulseAudio: true,
          initScript: "",
        }),
      );
    }
  },
);
