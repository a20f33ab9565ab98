// All times are in milliseconds. A transit time is a local time less a capture time, so it includes the unknown
// offset between the peers' clocks.

import type { BufferLimits } from "./audio-blocks.js";

const PERIOD_MS = 1000;
/** The number of periods with packets that are remembered. */
const PERIOD_COUNT = 20;
/** One stall delays the packets of up to this many periods. It must not raise the delay of the conversation. */
const IGNORED_PERIOD_COUNT = 2;
/** The next peak may exceed the remembered ones, so the jitter is scaled by this. */
const JITTER_FACTOR = 1.25;
/** Concealment hides an occasional gap of this length. */
const HARMLESS_GAP_MS = 20;
/** Jitter that occurs in this share of the periods would make speech stutter, so BufferLimits.maxMs does not apply. */
const STEADY_RATIO = 0.75;
const MAX_STEADY_JITTER_MS = 400;
const MARGIN_MS = 5;

interface Period {
  startTime: number;
  minTransit: number;
  /** The most by which a transit time exceeded the least one of that time. A drift of the clocks does not count. */
  maxJitterMs: number;
}

/** Chooses the transit time at which sound plays: late enough for the jitter and the repairs that keep occurring. */
export class PlayoutDelay {
  /** The least transit time of the newest packets. */
  arrivalTransit: number = 0;
  playoutTransit: number = 0;
  private periods: Period[] = [];

  addArrival(now: number, capturedAt: number, { minMs, maxMs }: BufferLimits): void {
    const transit = now - capturedAt;
    let [newest] = this.periods;
    if (!newest || now - newest.startTime >= PERIOD_MS) {
      newest = { startTime: now, minTransit: transit, maxJitterMs: 0 };
      this.periods = [newest, ...this.periods.slice(0, PERIOD_COUNT - 1)];
    }
    newest.minTransit = Math.min(newest.minTransit, transit);
    this.arrivalTransit = Math.min(newest.minTransit, this.periods[1]?.minTransit ?? Infinity);
    newest.maxJitterMs = Math.max(newest.maxJitterMs, transit - this.arrivalTransit);
    const peaks = this.periods
      .map(({ maxJitterMs }: Period): number => maxJitterMs)
      .sort((first: number, second: number): number => second - first);
    const getPeak = (index: number): number => peaks[index] ?? peaks.at(-1) ?? 0;
    const steadyMs = Math.min(getPeak(Math.floor(STEADY_RATIO * peaks.length)) + MARGIN_MS, MAX_STEADY_JITTER_MS);
    const occasionalMs = Math.min(JITTER_FACTOR * getPeak(IGNORED_PERIOD_COUNT) - HARMLESS_GAP_MS, maxMs);
    this.playoutTransit = this.arrivalTransit + Math.max(steadyMs, occasionalMs, minMs);
  }
}
