import { readdirSync, readFileSync } from "node:fs";
import { join } from "node:path";
import { computeMetrics, getQuantile } from "./metrics.js";
import type { TrialLog } from "./trial-log.js";

type Metrics = Record<string, number>;

interface Table {
  title: string;
  columns: string[];
  /** Returns the row's case label, or nothing if the trial does not belong in the table. */
  getLabel: (trial: TrialLog) => string | false | undefined;
  summarizeValues?: (values: number[]) => number[];
}

const STATUS_COLUMNS: string[] = ["Silent, s", "Stale but healthy, s", "Fine but not healthy, s", "Machine busy, %"];
const VIDEO_COLUMNS: string[] = ["Frozen, s", "Delay p50, ms", "Delay p95, ms", "Height", "Frames/s", "PSNR, dB"];
const COST_COLUMNS: string[] = ["Video kbit/s", "Uplink kbit/s", "Field CPU, %", "Expert CPU, %"];

const TABLES: Table[] = [
  {
    title: "Faults",
    columns: ["Recovery, s", "720p again, s", "Frozen, s", "PSNR, dB", ...STATUS_COLUMNS],
    getLabel: ({ caseName, routeTime }: TrialLog): string | false => routeTime !== undefined && caseName,
  },
  {
    title: "Links",
    columns: [
      "Gaps over 1 s, %",
      ...VIDEO_COLUMNS,
      "Sound behind picture, ms",
      "Sound after unmute, ms",
      "Second link, %",
      ...COST_COLUMNS,
      ...STATUS_COLUMNS,
    ],
    getLabel: ({ caseName, routeTime, words }: TrialLog): string | false =>
      routeTime === undefined && !words && !caseName.includes("file-") && caseName,
  },
  {
    title: "Speech, up from the field and down from the expert",
    columns: ["up", "down"].flatMap((direction: string): string[] => [
      `Words ${direction}, %`,
      `Within 1 s ${direction}, %`,
      `Delay ${direction} p50, ms`,
      `Delay ${direction} p95, ms`,
    ]),
    getLabel: ({ caseName, words }: TrialLog): string | undefined => words && caseName,
  },
  {
    title: "The picture beside that speech",
    columns: [
      "Over 1 s old, s",
      "Gaps over 1 s, s",
      "On thumbnails, s",
      "Delay p50, ms",
      "Height",
      "Frames/s",
      ...COST_COLUMNS,
      "Stale but healthy, s",
      "Machine busy, %",
    ],
    getLabel: ({ caseName, words }: TrialLog): string | undefined => words && caseName,
  },
  {
    title: "Files beside video",
    columns: ["File Mbit/s", ...VIDEO_COLUMNS, ...COST_COLUMNS, ...STATUS_COLUMNS],
    getLabel: ({ caseName }: TrialLog): string | false => /^(?!go-).*file-/.test(caseName) && caseName,
  },
  {
    title: "Files beside video, with a Go peer",
    columns: ["File Mbit/s", ...COST_COLUMNS],
    getLabel: ({ caseName }: TrialLog): string | false => caseName.startsWith("go-") && caseName,
  },
  {
    title: "Start of the calls with faults and of the join cases, by round trip: least, median, most",
    columns: ["First picture, s", "First 720p, s"],
    getLabel: ({ caseName, routeTime }: TrialLog): string | false | undefined =>
      (routeTime !== undefined || caseName.includes("join-")) && caseName.replace(/\w+-(?=\d+$)/, ""),
    summarizeValues: (values: number[]): number[] =>
      [0, 0.5, 1].map((share: number): number => getQuantile(values, share)),
  },
];

function formatValue(value: number): string {
  return Number.isFinite(value) ? String(Number(Number(value.toFixed(2)).toPrecision(3))) : "none";
}

function printRow(cells: string[]): void {
  console.log(`| ${cells.join(" | ")} |`);
}

function printTable({ title, columns, getLabel, summarizeValues }: Table, trials: TrialLog[]): void {
  const rows = new Map<string, Metrics[]>();
  for (const trial of trials) {
    const label = getLabel(trial);
    const key = `${String(label)} | ${trial.systemName}`;
    if (label) rows.set(key, [...(rows.get(key) ?? []), computeMetrics(trial)]);
  }
  if (rows.size === 0) return;
  console.log(`\n### ${title}\n`);
  printRow(["Case", "System", ...columns]);
  printRow(Array<string>(columns.length + 2).fill("---"));
  for (const [key, runs] of rows) {
    const formatCell = (column: string): string => {
      const values = runs.map((metrics: Metrics): number => metrics[column] ?? NaN);
      return (summarizeValues?.(values) ?? values).map(formatValue).join(", ");
    };
    printRow([key, ...columns.map(formatCell)]);
  }
}

/** Prints Markdown tables with one value for each trial in `directory` whose case matches `pattern`. */
export function printReport(directory: string, pattern: RegExp): void {
  const trials = readdirSync(directory)
    .sort(new Intl.Collator("en", { numeric: true }).compare)
    .map((name: string): TrialLog => JSON.parse(readFileSync(join(directory, name), "utf8")) as TrialLog)
    .filter(({ caseName }: TrialLog): boolean => pattern.test(caseName));
  for (const table of TABLES) printTable(table, trials);
}
