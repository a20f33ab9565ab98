// Compares the freezes on a screen with the records that the console shows.

import assert from "node:assert/strict";
import type { Environment } from "./environment.js";

/** A gap between pictures is a freeze from this length on. */
const MIN_FREEZE_MS = 1000;
/** How closely a freeze record must match the screen. */
const RECORD_TOLERANCE_MS = 2000;
/** Pictures that were in flight or buffered still appear for up to this long after the link has failed. */
const MAX_PIPELINE_MS = 500;

export interface Freeze {
  startTime: number;
  durationMs: number;
}

export interface FreezeRecord {
  started_at: string;
  duration_ms: number;
  source?: string;
}

export function listFreezes(pictureTimes: number[]): Freeze[] {
  return pictureTimes
    .map((startTime: number, index: number): Freeze => ({
      startTime,
      durationMs: (pictureTimes[index + 1] ?? startTime) - startTime,
    }))
    .filter(({ durationMs }: Freeze): boolean => durationMs >= MIN_FREEZE_MS);
}

/** Whether `record` is as long as the freeze that an outage of `outageMs` forces. */
export function coversOutage(record: FreezeRecord, outageMs: number): boolean {
  return record.duration_ms >= outageMs - MAX_PIPELINE_MS;
}

/** Lists the freezes in `freezes` that `others` lacks. One that is shorter than the tolerance matches none as well. */
function listUnmatched(freezes: Freeze[], others: Freeze[]): Freeze[] {
  const isMatch = (first: Freeze, second: Freeze): boolean =>
    Math.max(Math.abs(first.startTime - second.startTime), Math.abs(first.durationMs - second.durationMs)) <=
    RECORD_TOLERANCE_MS;
  return freezes.filter(
    (freeze: Freeze): boolean =>
      freeze.durationMs > RECORD_TOLERANCE_MS && !others.some((other: Freeze): boolean => isMatch(freeze, other)),
  );
}

/** Returns the session's records, which must match `seen`. */
export async function checkFreezeRecords(environment: Environment, seen: Freeze[]): Promise<FreezeRecord[]> {
  const { cluster, sessionId } = environment;
  const { freezes } = await cluster.requestApi<{ freezes: FreezeRecord[] }>(`sessions/${sessionId}/freezes`);
  const recorded = freezes.map(({ started_at, duration_ms }: FreezeRecord): Freeze => ({
    startTime: Date.parse(started_at),
    durationMs: duration_ms,
  }));
  environment.appendLog("test", JSON.stringify({ seen, freezes }));
  assert.deepEqual([listUnmatched(seen, recorded), listUnmatched(recorded, seen)], [[], []]);
  return freezes;
}
