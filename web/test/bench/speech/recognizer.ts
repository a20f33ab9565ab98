// Finds words in a recording with PocketSphinx. Every word of the sentences is equally likely at every moment, so
// context cannot supply a word that was lost.

import { execFile } from "node:child_process";
import { mkdtempSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { promisify } from "node:util";
import { computeLevels, getSampleTime, RECORDING_RATE, type Recording } from "../../support/recording.js";
import { addNoise, SENTENCES, splitWords } from "./script.js";

const MODEL_DIRECTORY = "/usr/share/pocketsphinx/model/en-us";
const FRAME_RATE = 100;
/** The acoustic model fails on digital silence. */
const NOISE_LEVEL = 0.001;
const MIN_SPEECH_LEVEL = 0.005;
/** A longer silence ends an utterance. Half of it stays at each end. */
const MAX_SILENT_FRAME_COUNT = 34;
const MIN_UTTERANCE_FRAME_COUNT = 6;

export interface TimedWord {
  text: string;
  /** The middle of the word, in milliseconds since 1970. */
  time: number;
}

function writeLanguageModel(directory: string): void {
  const vocabulary = new Set(SENTENCES.flatMap(splitWords));
  const pronunciations = readFileSync(`${MODEL_DIRECTORY}/cmudict-en-us.dict`, "utf8")
    .split("\n")
    .filter((line: string): boolean => vocabulary.has(line.split(/[ (]/, 1).join()));
  writeFileSync(join(directory, "dictionary"), `${pronunciations.join("\n")}\n`);
  const words = ["<s>", "</s>", ...vocabulary];
  const logProbability = (-Math.log10(words.length)).toFixed(4);
  // PocketSphinx refuses a model without a bigram.
  const lines = [
    ...["\\data\\", `ngram 1=${words.length}`, "ngram 2=1", "", "\\1-grams:"],
    ...words.map((word: string): string => `${logProbability} ${word} 0`),
    ...["", "\\2-grams:", `${logProbability} <s> </s>`, "", "\\end\\", ""],
  ];
  writeFileSync(join(directory, "model"), lines.join("\n"));
}

/** Returns the first and last frame of each utterance. */
function listUtterances(samples: Int16Array): [number, number][] {
  const utterances: [number, number][] = [];
  const levels = computeLevels(samples, RECORDING_RATE / FRAME_RATE);
  for (const [frame, level] of levels.entries()) {
    if (level < MIN_SPEECH_LEVEL) continue;
    const newest = utterances.at(-1);
    if (newest && frame - newest[1] <= MAX_SILENT_FRAME_COUNT) newest[1] = frame;
    else utterances.push([frame, frame]);
  }
  const margin = MAX_SILENT_FRAME_COUNT / 2;
  return utterances
    .filter(([first, last]: [number, number]): boolean => last - first >= MIN_UTTERANCE_FRAME_COUNT)
    .map(([first, last]: [number, number]): [number, number] => [
      Math.max(0, first - margin),
      Math.min(levels.length - 1, last + margin),
    ]);
}

/** `parentDirectory` receives temporary files. */
export async function recognizeWords(recording: Recording, parentDirectory: string): Promise<TimedWord[]> {
  const directory = mkdtempSync(join(parentDirectory, "recognizer-"));
  const samples = addNoise(
    Float32Array.from(recording.samples, (sample: number): number => sample / 32768),
    NOISE_LEVEL,
  );
  // Each utterance is a file that is named after its first frame.
  const frameSize = RECORDING_RATE / FRAME_RATE;
  const names = listUtterances(samples).map(([first, last]: [number, number]): string => {
    writeFileSync(join(directory, `${first}.raw`), samples.subarray(first * frameSize, last * frameSize));
    return `${first}\n`;
  });
  writeFileSync(join(directory, "utterances"), names.join(""));
  writeLanguageModel(directory);
  const flags = `-hmm ${MODEL_DIRECTORY}/en-us -dict dictionary -lm model -ctl utterances -ctm words -logfn log
    -adcin yes -cepdir . -cepext .raw -remove_silence no -remove_noise no`;
  await promisify(execFile)("nice", ["pocketsphinx_batch", ...flags.split(/\s+/)], { cwd: directory });
  const lines = readFileSync(join(directory, "words"), "utf8").matchAll(/^(\d+) \S+ (\S+) (\S+) ([a-z]+)/gm);
  return Array.from(lines, ([, firstFrame, start, duration, text = ""]: RegExpExecArray): TimedWord => {
    const seconds = Number(firstFrame) / FRAME_RATE + Number(start) + Number(duration) / 2;
    return { text, time: getSampleTime(recording, seconds) };
  });
}
