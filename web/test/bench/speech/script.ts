// What each user says: sentences that flite synthesizes, in a seeded order with seeded pauses.

import { execFile } from "node:child_process";
import { readFileSync } from "node:fs";
import { promisify } from "node:util";
import type { Role } from "../../../src/index.js";
import { RECORDING_RATE } from "../../support/recording.js";
import { createRandom } from "../random.js";

export const SENTENCES: string[] = readFileSync("test/bench/speech/sentences.txt", "utf8").trim().split("\n");

/** Both voices have the recording rate. */
const VOICES: Record<Role, string> = { field: "rms", expert: "slt" };
const PAUSE_SECONDS: number[] = [0.4, 0.6, 0.8, 1.2, 2];
/** Shares of full scale. */
const SPEECH_LEVEL = 0.08;
const NOISE_LEVEL = 0.0005;
const MARGIN_SAMPLE_COUNT: number = 0.03 * RECORDING_RATE;
const WAVE_HEADER_SIZE = 44;

export interface Script {
  samples: Int16Array;
  words: string[];
}

export function splitWords(text: string): string[] {
  return text.toLowerCase().match(/[a-z]+/g) ?? [];
}

/** Returns the sentence at SPEECH_LEVEL, without the silence at its ends. */
async function synthesizeSentence(voice: string, text: string, path: string): Promise<Float32Array> {
  await promisify(execFile)("flite", ["-voice", voice, "-t", text, "-o", path]);
  const samples = Float32Array.from(new Int16Array(new Uint8Array(readFileSync(path)).buffer, WAVE_HEADER_SIZE));
  const peak = samples.reduce((maximum: number, sample: number): number => Math.max(maximum, Math.abs(sample)), 0);
  const isLoud = (sample: number): boolean => Math.abs(sample) > peak / 50;
  const clip = samples.subarray(
    Math.max(0, samples.findIndex(isLoud) - MARGIN_SAMPLE_COUNT),
    samples.findLastIndex(isLoud) + MARGIN_SAMPLE_COUNT,
  );
  const level = Math.sqrt(clip.reduce((sum: number, sample: number): number => sum + sample ** 2, 0) / clip.length);
  return clip.map((sample: number): number => (sample * SPEECH_LEVEL) / level);
}

/** Returns `samples` plus white noise at `level`, in 16 bits. */
export function addNoise(samples: Float32Array, level: number): Int16Array {
  const getRandom = createRandom("noise");
  return Int16Array.from(samples, (sample: number): number => {
    const noise = level * Math.sqrt(12) * (getRandom() - 0.5);
    return Math.round(32767 * Math.max(-1, Math.min(1, sample + noise)));
  });
}

/** `directory` receives a temporary file. */
export async function buildScript(role: Role, round: number, seconds: number, directory: string): Promise<Script> {
  const getRandom = createRandom(`${role}/${round}`);
  const samples = new Float32Array(seconds * RECORDING_RATE);
  const [remaining, words]: [string[], string[]] = [[...SENTENCES], []];
  for (let offset = 0.3 * RECORDING_RATE; remaining.length > 0;) {
    const [text = ""] = remaining.splice(Math.floor(getRandom() * remaining.length), 1);
    const clip = await synthesizeSentence(VOICES[role], text, `${directory}/${role}-sentence.wav`);
    if (offset + clip.length > samples.length) break;
    samples.set(clip, offset);
    words.push(...splitWords(text));
    offset += clip.length + RECORDING_RATE * (PAUSE_SECONDS[Math.floor(getRandom() * PAUSE_SECONDS.length)] ?? 0);
  }
  return { samples: addNoise(samples, NOISE_LEVEL), words };
}
