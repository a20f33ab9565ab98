import type { Transfer } from "./storage/types.js";

/** The field peer sends video to the expert. Either sends audio and files. */
export type Role = "field" | "expert";

export type { Transfer };

export type PathKind = "direct" | "relay";

/** Explains a status, or why an attempt began. */
export type Reason =
  | "joining"
  | "fresh_evidence"
  | "video_stalled"
  | "file_stalled"
  | "heartbeat_stalled"
  | "decoder_stalled"
  | "capture_stalled"
  | "path_switch"
  | "peer_absent"
  | "admission_queued"
  | "registry_unavailable"
  | "storage_backpressure"
  | "user_paused"
  | "user_left"
  | "replaced"
  | "operator_ended"
  | "expired"
  | "unauthorized"
  | "closed"
  | "internal_error";

/** What a user should be shown. */
export interface Status {
  status: "connecting" | "healthy" | "recovering" | "degraded" | "paused" | "ended";
  reason: Reason;
  /** The kind of path that carries media. */
  path: PathKind | null;
  /** The explanation of an ended session, if there is one. */
  detail: string;
}

/** One user's explicit choices. Recovery never changes them. */
export interface UserSettings {
  videoPaused: boolean;
  muted: boolean;
  pausedTransfers: string[];
}

export interface Settings {
  local: UserSettings;
  remote: UserSettings;
}

/** One step of the recovery ladder under one epoch. */
export interface Attempt {
  epoch: number;
  step: "wait" | "path_restart" | "relay_fallback" | "rejoin";
  outcome: "open" | "recovered" | "timed_out" | "failed" | "superseded" | "cancelled";
  reason: Reason;
}

/** Rates are in bits per second. Goodput and totals count unique file bytes. */
export interface Statistics {
  estimate: number;
  sendGoodput: number;
  receiveGoodput: number;
  acknowledgedBytes: number;
  receivedBytes: number;
}

export interface VideoOptions {
  /** Makes a session for files and audio only. */
  disabled?: boolean;
  /** The camera's frames per second. The default is 15. An expert adopts the field peer's. */
  frameRate?: number;
  /** In bits per second. The default is 250,000. */
  minBitrate?: number;
  /** In bits per second. The default is 1,500,000. */
  maxBitrate?: number;
}

export interface ConnectOptions {
  /** Signaling nodes, such as "wss://signaling-1.example.com". One is enough; the session learns the others. */
  urls: string[];
  /** Returns this peer's token. It is called again when the token has expired. */
  getToken: () => string | Promise<string>;
  video?: VideoOptions;
  /**
   * Extra SCTP associations that carry files on a congested direct path between two browsers, from 0 to 16.
   * The default is 12. Each uses one more UDP port.
   */
  stripeCount?: number;
}

/** The events of a session and their values. */
export interface SessionEvents {
  status: Status;
  settings: Settings;
  transfer: Transfer;
  attempt: Attempt;
}
