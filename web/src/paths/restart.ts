import type { Role } from "../types.js";
import { buildRemoteSdp, parseLocalSdp } from "./description.js";

export interface RestartPolicy {
  /** How long probes go unanswered before the first restart. */
  delayMs: number;
  minIntervalMs: number;
  maxIntervalMs: number;
}

/**
 * Applies while every route is silent. Chromium takes up to 1.5 s to select a new candidate pair, and gives up on
 * one after 15 s, so intervals between the two keep its checks running through an outage.
 */
export const OUTAGE_POLICY: RestartPolicy = { delayMs: 150, minIntervalMs: 2500, maxIntervalMs: 10_000 };

/**
 * Applies to a primary connection while every route is silent and a roaming connection searches. Each restart adds
 * pairs whose checks fill the queue of a faded link, so it waits until Chromium is about to give up the old pairs.
 */
export const BESIDE_ROAMING_POLICY: RestartPolicy = { delayMs: 12_000, minIntervalMs: 8000, maxIntervalMs: 60_000 };

/** Apply while another route works. The expert's restart allocates on the relay, so the field peer's comes first. */
export const ROUTE_POLICIES: Record<Role, RestartPolicy> = {
  field: { delayMs: 3000, minIntervalMs: 8000, maxIntervalMs: 60_000 },
  expert: { delayMs: 12_000, minIntervalMs: 30_000, maxIntervalMs: 120_000 },
};

export const IMMEDIATE_POLICY: RestartPolicy = { delayMs: 0, minIntervalMs: 0, maxIntervalMs: 0 };

/** A browser learns of a new address late. A restart before that gathers nothing, and is repeated this soon. */
const MIN_REGATHER_INTERVAL_MS = 100;
const BACKOFF_RATIO = 1 / 8;

/** Spaces the ICE restarts of one peer connection in proportion to the length of its silence. */
export class RestartSchedule {
  private restartedAt: number = -Infinity;

  /** Returns whether to restart at `now`, and records the restart. */
  takeRestart(now: number, silenceMs: number, policy: RestartPolicy, hasCandidates: boolean): boolean {
    const minIntervalMs = hasCandidates || policy !== OUTAGE_POLICY ? policy.minIntervalMs : MIN_REGATHER_INTERVAL_MS;
    const intervalMs = Math.min(minIntervalMs + BACKOFF_RATIO * silenceMs, policy.maxIntervalMs);
    if (silenceMs < policy.delayMs || now - this.restartedAt < intervalMs) return false;
    this.restartedAt = now;
    return true;
  }
}

/** Tests whether this browser accepts an answer with new ICE credentials to an offer without. It sends no packet. */
export async function detectUnilateralRestart(): Promise<boolean> {
  const connection = new RTCPeerConnection({ iceTransportPolicy: "relay" });
  try {
    connection.createDataChannel("");
    for (const ufrag of ["first", "second"]) {
      await connection.setLocalDescription();
      const local = parseLocalSdp(connection.localDescription?.sdp ?? "", 0);
      const sdp = buildRemoteSdp({ ...local, ufrag, password: ufrag + local.password }, 0, "active");
      await connection.setRemoteDescription({ type: "answer", sdp });
    }
    return true;
  } catch {
    return false;
  } finally {
    connection.close();
  }
}
