// The field peer sends to the port of the expert's allocation from its own address. Where a firewall allows only TURN's
// own port, or the relayed address is private, it needs an allocation too.

/** The wait for an answer from the expert's allocation is this, and ROUND_TRIP_COUNT times that for the relay's own. */
const BASE_TIMEOUT_MS = 1000;
const ROUND_TRIP_COUNT = 3;
/** For this long after a fallback, new paths allocate at once, so that they open within the deadline of a recovery step. */
const MEMORY_MS = 60_000;

/** The times at which the setup of a peer connection has progressed. */
export interface SetupTimes {
  negotiatedAt?: number;
  /** When the first server-reflexive candidate proved that the relay answers over UDP. */
  reflexiveAt?: number;
  remoteCandidateAt?: number;
  iceConnectedAt?: number;
}

/** Decides when the field peer of a session allocates over UDP. */
export class AllocationFallback {
  private takenAt: number = -Infinity;

  isRecent(now: number): boolean {
    return now - this.takenAt < MEMORY_MS;
  }

  /** Returns whether the relay answers but the expert's allocation does not, and records the fallback. */
  takeIfDue(now: number, { negotiatedAt, reflexiveAt, remoteCandidateAt, iceConnectedAt }: SetupTimes): boolean {
    if (iceConnectedAt !== undefined) return false;
    if (negotiatedAt === undefined || reflexiveAt === undefined || remoteCandidateAt === undefined) return false;
    const timeoutMs = BASE_TIMEOUT_MS + ROUND_TRIP_COUNT * (reflexiveAt - negotiatedAt);
    if (now < Math.max(reflexiveAt, remoteCandidateAt) + timeoutMs) return false;
    this.takenAt = now;
    return true;
  }
}
