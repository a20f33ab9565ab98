export interface NetworkCheck {
  kind: "uplink" | "lookup" | "signaling" | "registry" | "relay" | "nat";
  /** What was tried, such as a URL. */
  target: string;
  protocol: "" | "udp" | "tcp" | "tls";
  /** Null if this browser cannot tell. */
  ok: boolean | null;
  /** In milliseconds, if it was measured. */
  roundTrip: number | null;
  detail: string;
}

export interface NetworkReport {
  /** Whether a signaling node was reached, a relay has carried a test call and the registry works, which is what a call needs. */
  ok: boolean;
  checks: NetworkCheck[];
  /** What to do about the failed checks, in English. */
  advice: string[];
}

/** "unknown" means that no node answered. */
export type TokenStatus = "valid" | "expired" | "not_yet_valid" | "invalid" | "unknown";

/** "camera" and "microphone" are the sending of video and audio; "picture" and "sound" are their reception. */
export type BrowserFeature = "call" | "camera" | "picture" | "microphone" | "sound" | "files";

export interface BrowserLimitation {
  feature: BrowserFeature;
  /** Names the missing or denied interface, in English. */
  cause: string;
}
