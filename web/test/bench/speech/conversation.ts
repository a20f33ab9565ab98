// Makes both users of a trial talk at once, and scores what each one hears.

import type { Page } from "puppeteer-core";
import type { Role } from "../../../src/index.js";
import type { Environment } from "../../support/environment.js";
import type { Recording } from "../../support/recording.js";
import type { SoundCard } from "../../support/sound-card.js";
import type { EncodedRecording } from "../pages/speech.js";
import type { ScoredWord } from "../trial-log.js";
import { recognizeWords } from "./recognizer.js";
import { scoreWords, selectStableWords } from "./score.js";
import { buildScript, type Script } from "./script.js";

/** Stops recording, and returns what the user said and heard. */
type FinishTalking = () => Promise<Recording[]>;

export type Scores = Record<Role, ScoredWord[]>;

const ROLES: Role[] = ["field", "expert"];
/** Half of the recognizer's frame. */
const SHIFT_SAMPLE_COUNT = 80;

function talkIntoCard(card: SoundCard, { samples }: Script): FinishTalking {
  const [stopRoom, stopSpeaker] = [card.startRecording("room"), card.startRecording("speaker")];
  card.playSamples(samples);
  return (): Promise<Recording[]> => Promise.resolve([stopRoom(), stopSpeaker()]);
}

async function talkIntoPage(page: Page, { samples }: Script): Promise<FinishTalking> {
  const base64 = Buffer.from(samples.buffer).toString("base64");
  await page.evaluate((encoded: string): Promise<void> => trialPeer.speech.startTalking(encoded), base64);
  return async (): Promise<Recording[]> => {
    const recordings = await page.evaluate((): EncodedRecording[] => trialPeer.speech.encodeRecordings());
    return recordings.map(({ base64: encoded, originTimes }: EncodedRecording): Recording => {
      return { samples: new Int16Array(new Uint8Array(Buffer.from(encoded, "base64")).buffer), originTimes };
    });
  };
}

export class Conversation {
  private finishFunctions: FinishTalking[] = [];

  private constructor(
    private readonly environment: Environment,
    private readonly scripts: Script[],
  ) {}

  static async prepare(environment: Environment, round: number, seconds: number): Promise<Conversation> {
    const build = (role: Role): Promise<Script> => buildScript(role, round, seconds, environment.directory);
    return new Conversation(environment, await Promise.all(ROLES.map(build)));
  }

  /** A user with a sound card talks and listens there, and another one at the page's tracks. */
  async startTalking(pages: Record<Role, Page>): Promise<void> {
    const startRole = async (role: Role, index: number): Promise<FinishTalking> => {
      const [card, script] = [this.environment.soundCards.get(role), this.scripts[index] as Script];
      return card ? talkIntoCard(card, script) : talkIntoPage(pages[role], script);
    };
    this.finishFunctions = await Promise.all(ROLES.map(startRole));
  }

  /** Returns the words that each user said. */
  async scoreSpeech(): Promise<Scores> {
    const recordings = await Promise.all(
      this.finishFunctions.map((finish: FinishTalking): Promise<Recording[]> => finish()),
    );
    const { directory } = this.environment;
    const scoreTalker = async (index: number): Promise<ScoredWord[]> => {
      const [said, heard] = [recordings[index]?.[0], recordings[1 - index]?.[1]] as [Recording, Recording];
      const [saidWords, shiftedWords, heardWords] = await Promise.all([
        recognizeWords(said, directory),
        recognizeWords({ ...said, samples: said.samples.subarray(SHIFT_SAMPLE_COUNT) }, directory),
        recognizeWords(heard, directory),
      ]);
      return scoreWords(this.scripts[index]?.words ?? [], selectStableWords(saidWords, shiftedWords), heardWords);
    };
    const [field, expert] = await Promise.all([scoreTalker(0), scoreTalker(1)]);
    return { field, expert };
  }
}
