import { setTimeout as sleep } from "node:timers/promises";
import type { Environment } from "../support/environment.js";
import { getSampleTime, RECORDING_RATE } from "../support/recording.js";
import type { SoundCard } from "../support/sound-card.js";

const UNMUTE_COUNT = 7;
/** Chromium asks the system for the state once a second. The step spreads the unmutes over that period. */
const MUTE_DURATION_MS = 2500;
const MUTE_STEP_MS = 130;
const LISTEN_MS = 2000;
const SOUND_AMPLITUDE = 2000;

/** Returns the milliseconds from each unmute of the field user's microphone, in the system, to the expert's speaker. */
export async function measureUnmuteDelays({ soundCards }: Environment): Promise<number[]> {
  const [field, expert] = [soundCards.get("field"), soundCards.get("expert")] as [SoundCard, SoundCard];
  const delays: number[] = [];
  await field.startTone(440);
  while (delays.length < UNMUTE_COUNT) {
    await field.setMicrophoneMuted(true);
    await sleep(MUTE_DURATION_MS + MUTE_STEP_MS * delays.length);
    const stopRecording = expert.startRecording("speaker");
    await field.setMicrophoneMuted(false);
    const unmuteTime = Date.now();
    await sleep(LISTEN_MS);
    const recording = stopRecording();
    const index = recording.samples.findIndex((sample: number): boolean => sample > SOUND_AMPLITUDE);
    delays.push(index < 0 ? LISTEN_MS : getSampleTime(recording, index / RECORDING_RATE) - unmuteTime);
  }
  return delays;
}
