import { existsSync, mkdirSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { parseArgs } from "node:util";
import { listCases, supportsCase, type BenchmarkCase } from "./cases.js";
import { measureFirstPicture } from "./first-picture.js";
import { transferLargeFile } from "./large-file.js";
import { sendUrgentPhoto } from "./urgent-photo.js";
import { runLongCall } from "./long-call.js";
import { printReport } from "./report.js";
import { listSpeechCases } from "./speech/cases.js";
import { parseSystem } from "./systems.js";
import { runTrial, type Trial } from "./trial.js";

const USAGE = `usage: npm run bench -- COMMAND
  compare DIRECTORY --photo FILE [--system NAME[=DIRECTORY]]... [--cases REGEXP] [--traces DIRECTORY]
                    [--rounds 3] [--parallel 1] [--warm-up 20] [--trace-start 20]...
  report DIRECTORY [--cases REGEXP]
  first-picture [KBIT_PER_SECOND]
  large-file [MIB]
  urgent-photo [ROUND_TRIP_MS] [NAME]
  long-call [MINUTES]`;

const { values: flags, positionals } = parseArgs({
  allowPositionals: true,
  options: {
    photo: { type: "string" },
    system: { type: "string", multiple: true, default: ["galewright", "plain"] },
    cases: { type: "string", default: "" },
    traces: { type: "string" },
    "trace-start": { type: "string", multiple: true, default: ["20"] },
    rounds: { type: "string", default: "3" },
    "warm-up": { type: "string", default: "20" },
    parallel: { type: "string", default: "1" },
  },
});
const casePattern = new RegExp(flags.cases);

/** The systems alternate, so that a change of the machine's load affects them alike. */
function* generateTrials(photoPath: string): Generator<Trial> {
  const photoBase64 = readFileSync(photoPath, "base64");
  const systems = flags.system.map(parseSystem);
  const warmUpMs = 1000 * Number(flags["warm-up"]);
  for (let round = 1; round <= Number(flags.rounds); round++) {
    const cases = [...listCases(), ...listSpeechCases(round, flags.traces, flags["trace-start"].map(Number))];
    for (const benchmarkCase of cases.filter(({ name }: BenchmarkCase): boolean => casePattern.test(name))) {
      for (const base of systems) {
        const system = benchmarkCase.isGroupCall ? { ...base, ...base.groupVariant } : base;
        if (supportsCase(system, benchmarkCase)) yield { benchmarkCase, system, round, photoBase64, warmUpMs };
      }
    }
  }
}

/** Skips a trial whose result exists, so that an interrupted comparison can continue. */
async function saveTrials(trials: Iterable<Trial>, outputDirectory: string): Promise<void> {
  for (const trial of trials) {
    const path = join(outputDirectory, `${trial.benchmarkCase.name}.${trial.system.name}.${trial.round}.json`);
    try {
      if (!existsSync(path)) writeFileSync(path, JSON.stringify(await runTrial(trial)));
      console.error(path);
    } catch (error: unknown) {
      console.error(`${path} failed:`, error);
      process.exitCode = 1;
    }
  }
}

const [command, argument] = positionals;
if (command === "compare" && argument && flags.photo) {
  const trials = generateTrials(flags.photo);
  mkdirSync(argument, { recursive: true });
  await Promise.all(Array.from({ length: Number(flags.parallel) }, (): Promise<void> => saveTrials(trials, argument)));
  printReport(argument, casePattern);
} else if (command === "report" && argument) {
  printReport(argument, casePattern);
} else if (command === "first-picture") {
  await measureFirstPicture(argument);
} else if (command === "urgent-photo") {
  await sendUrgentPhoto(argument, positionals[2]);
} else if (command === "large-file") {
  await transferLargeFile(argument);
} else if (command === "long-call") {
  await runLongCall(argument);
} else {
  console.error(USAGE);
  process.exitCode = 2;
}
