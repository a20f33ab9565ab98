import { buildRemoteSdp, parseLocalSdp } from "./description.js";

/** How long probes go unanswered before the first restart that needs no signaling. A needless one costs about 2 kB. */
const UNILATERAL_DELAY_MS = 300;
/** Chromium gives up on a candidate pair after 15 s. Restarting sooner keeps checks running through an outage. */
const MAX_UNILATERAL_INTERVAL_MS = 10_000;
/** Other restarts use signaling and may allocate on the relay, so they wait for ICE's own failover. */
const SIGNALED_DELAY_MS = 5000;
const MAX_SIGNALED_INTERVAL_MS = 60_000;

/** Spaces the ICE restarts of one peer connection in proportion to the length of its silence. */
export class RestartSchedule {
  private restartedAt: number = -Infinity;

  /** Returns whether to restart at `now`, and records the restart. */
  takeRestart(now: number, silenceMs: number, isUrgent: boolean): boolean {
    const delayMs = isUrgent ? UNILATERAL_DELAY_MS : SIGNALED_DELAY_MS;
    const maxIntervalMs = isUrgent ? MAX_UNILATERAL_INTERVAL_MS : MAX_SIGNALED_INTERVAL_MS;
    const intervalMs = Math.min(2 * delayMs + silenceMs / 4, maxIntervalMs);
    if (silenceMs < delayMs || now - this.restartedAt < intervalMs) return false;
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
