// Decides when the spare connections of a relay path would cost a bad link more than they can save.
// journal/spare-connections.md has the measurements.

import type { LinkState } from "../engine-api/paths.js";

/** Below this estimate, in bit/s, the handshakes and checks of a spare connection displace speech and picture. */
export const NARROW_LINK_RATE = 150_000;
/** The handshakes of a signaling socket take longer than this at that rate. */
const QUICK_DIAL_MS = 500;
/** A route's estimate starts at 400 kbit/s. It must grow to WIDE_LINK_RATE, or stay above NARROW_LINK_RATE this long. */
const WIDE_LINK_RATE = 450_000;
const PROOF_DURATION_MS = 2000;
/** From this round trip, a slow dial is no sign of a narrow link. Only UDP may be shaped, which a stream bypasses. */
const LONG_ROUND_TRIP_MS = 500;
/** The round trip includes the queue of the handshakes until a route has worked for this long. */
const SETTLING_DURATION_MS = 10_000;

/** On a fading link, a silence of this length is likely to reach the 2.5 s from which Chromium checks rapidly. */
const LONG_PAUSE_MS = 1500;
/** After such a pause, the next is expected for this long. */
const PAUSE_MEMORY_MS = 30_000;

/** Follows the engine's view of the link. */
export class LinkMonitor {
  private state: LinkState = { dialMs: 0, estimate: 0, roundTrip: null, isFading: false };
  private firstEstimateAt: number | undefined;
  private wideSince: number | undefined;
  private minRoundTrip: number = Infinity;
  private isSettled: boolean = false;
  private pausedAt: number = -Infinity;

  handleState(now: number, state: LinkState): void {
    this.state = state;
    if (state.estimate === 0) return;
    this.firstEstimateAt ??= now;
    this.wideSince = state.estimate < NARROW_LINK_RATE ? undefined : (this.wideSince ?? now);
    this.minRoundTrip = Math.min(this.minRoundTrip, state.roundTrip ?? Infinity);
    const isLong = now - this.firstEstimateAt >= SETTLING_DURATION_MS && this.minRoundTrip >= LONG_ROUND_TRIP_MS;
    const isWide = state.estimate >= WIDE_LINK_RATE || now - (this.wideSince ?? now) >= PROOF_DURATION_MS;
    this.isSettled ||= isLong || isWide;
  }

  /** Whether the call began with a slow dial, and nothing has shown since that the link has room for handshakes. */
  mayBeNarrow(): boolean {
    return this.state.dialMs > QUICK_DIAL_MS && !this.isSettled;
  }

  /** Whether the next reports are likely to end `mayBeNarrow`. */
  awaitsProof(): boolean {
    return this.mayBeNarrow() && (this.state.estimate === 0 || this.wideSince !== undefined);
  }

  isFading(): boolean {
    return this.state.isFading;
  }

  /** Takes the time for which no route has delivered, and returns whether that is a long pause of a fading link. */
  handleSilence(now: number, silenceMs: number): boolean {
    const isLongPause = this.state.isFading && silenceMs >= LONG_PAUSE_MS;
    if (isLongPause) this.pausedAt = now;
    return isLongPause;
  }

  expectsLongPause(now: number): boolean {
    return now - this.pausedAt < PAUSE_MEMORY_MS;
  }
}
