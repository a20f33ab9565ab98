import assert from "node:assert/strict";
import { test } from "node:test";
import type { LinkState } from "../../src/engine-api/paths.js";
import { LinkMonitor } from "../../src/paths/link-monitor.js";

const SLOW_START: LinkState = { dialMs: 1000, estimate: 0, roundTrip: 100, isFading: false };

/** Returns a monitor that has seen one of `estimates` each second. */
function createMonitor(estimates: number[], state: Partial<LinkState> = {}): LinkMonitor {
  const monitor = new LinkMonitor();
  for (const [second, estimate] of estimates.entries())
    monitor.handleState(1000 * second, { ...SLOW_START, ...state, estimate });
  return monitor;
}

test("after a slow dial, a link may be narrow until its estimate has grown, or stayed high for 2 s", (): void => {
  assert.equal(createMonitor([400_000, 460_000]).mayBeNarrow(), false);
  assert.equal(createMonitor([0, 0, 0, 0]).mayBeNarrow(), true);
  assert.equal(createMonitor([0, 400_000, 400_000, 50_000, 160_000, 160_000]).mayBeNarrow(), true);
  assert.equal(createMonitor([0, 400_000, 400_000, 400_000]).mayBeNarrow(), false);
  assert.equal(createMonitor([400_000, 400_000, 400_000, 50_000]).mayBeNarrow(), false);
});

test("a low estimate after a quick dial, or on a long route, may come from a shaper of UDP", (): void => {
  const estimates = Array<number>(11).fill(90_000);
  assert.equal(createMonitor(estimates).mayBeNarrow(), true);
  assert.equal(createMonitor(estimates, { dialMs: 250 }).mayBeNarrow(), false);
  assert.equal(createMonitor(estimates, { roundTrip: 600 }).mayBeNarrow(), false);
  assert.equal(createMonitor(estimates.slice(1), { roundTrip: 600 }).mayBeNarrow(), true);
});

test("only a silence of 1.5 s on a fading link is a long pause, which is remembered for 30 s", (): void => {
  assert.equal(createMonitor([400_000]).handleSilence(0, 8000), false);
  const monitor = createMonitor([400_000], { isFading: true });
  assert.equal(monitor.handleSilence(0, 1400), false);
  assert.equal(monitor.expectsLongPause(0), false);
  assert.equal(monitor.handleSilence(100, 1500), true);
  assert.equal(monitor.expectsLongPause(30_000), true);
  assert.equal(monitor.expectsLongPause(30_100), false);
});
