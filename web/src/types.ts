import type { Role } from "./role.js";
import type { Transfer } from "./storage/types.js";

export type { Role, Transfer };

export type PathKind = "direct" | "relay";

export type RouteProtocol = "udp" | "tcp" | "tls";

/** The data channel is the standard fallback for lanes. On a long and lossy link it carries far less. */
export type Carrier = "lanes" | "channel";

export type VideoCodec = "vp8" | "h264" | "av1";

/**
 * A backup uplink carries what the unmetered ones fail to deliver in time. A metered one does too, but carries files
 * only after `setMeteredFilesAllowed(true)`.
 */
export type UplinkCost = "unmetered" | "backup" | "metered";

/** Explains a status, or why an attempt began. */
export type Reason =
  | "joining"
  | "fresh_evidence"
  | "video_stalled"
  | "file_stalled"
  | "heartbeat_stalled"
  | "decoder_stalled"
  | "player_stalled"
  | "capture_stalled"
  | "publisher_stalled"
  | "viewers_stalled"
  | "uploads_pending"
  | "path_switch"
  | "peer_absent"
  | "connection_closed"
  | "admission_queued"
  | "relay_unavailable"
  | "registry_unavailable"
  | "storage_backpressure"
  | "user_paused"
  | "user_left"
  | "replaced"
  | "operator_ended"
  | "expired"
  | "unauthorized"
  | "closed"
  | "video_late"
  | "capture_frozen"
  | "audio_stalled"
  | "speaker_stalled"
  | "audio_late"
  | "audio_dropped"
  | "low_bandwidth"
  | "video_disabled"
  | "signaling_unreachable"
  | "registry_rolled_back"
  | "metered_uplink"
  | "internal_error";

/** What a user should be shown. */
export interface Status {
  status: "connecting" | "healthy" | "recovering" | "degraded" | "paused" | "ended";
  reason: Reason;
  /** The kind of path that carries media. */
  path: PathKind | null;
  /** The network interface that carries media, such as "wifi-1", or "". */
  uplink: string;
  /** With the reason "video_late", the greatest possible age of the picture in milliseconds. */
  frameAge: number | null;
  /** Tell the listener about late, dropped or missing speech, whatever the status is. */
  audioReason: "audio_late" | "audio_dropped" | "audio_stalled" | null;
  /** While speech is late, how many milliseconds after it was spoken it is heard. */
  audioDelay: number | null;
  /** The camera may hang unnoticed, as its pixels are not checked or it loops a recording. Tell the expert, also while healthy. */
  captureUnverified: boolean;
  /** The expert's newest picture is a thumbnail, which has little detail. Tell both users, also while healthy. */
  thumbnail: boolean;
  /**
   * The picture is missing, and the technician's app is in the background or their page is hidden. Tell the expert that,
   * in place of `reason`, which names only the effect. It is set only while "recovering" or "degraded".
   */
  inBackground: boolean;
  /**
   * True while an SFU carries the call, which is then not encrypted end to end. Tell the user. With the topology
   * "auto" it can change in a call, and the files always go to the SFU.
   */
  usesSfu: boolean;
  /** True while the service records the call. Tell every user. */
  isRecorded: boolean;
  /** The bytes of the recording that a technician's page has yet to upload. They need it to stay open. */
  recordingBacklogSize: number;
  /** True while those bytes wait, because the connection is metered or the browser does not say. Ask the user. */
  isRecordingBacklogMetered: boolean;
  /** Names the cause of a problem or of the session's end, if it is known. */
  detail: string;
}

/**
 * Why a user is muted or paused. "unproven" is the start of a page that cannot prove the user's latest choice, as on
 * another device. "other_device" is an action on a device that could not take over the call. Tell the user of both.
 */
export type ChoiceOrigin = "user" | "unproven" | "other_device";

/** One user's explicit choices. Recovery never changes them. */
export interface UserSettings {
  videoPaused: boolean;
  muted: boolean;
  /** Each origin is "user" while its setting is false. */
  pauseOrigin: ChoiceOrigin;
  muteOrigin: ChoiceOrigin;
  pausedTransfers: string[];
  /** The call is over for this user, and the session ends when their files are in the call's storage. */
  finishesUploads: boolean;
}

export interface Settings {
  local: UserSettings;
  remote: UserSettings;
  /** A local mute, pause or leave may not have reached another device on which the user has the call open. */
  otherDeviceMaySend: boolean;
}

/** One step of the recovery ladder under one epoch. */
export interface Attempt {
  epoch: number;
  step: "wait" | "path_restart" | "relay_fallback" | "rejoin";
  outcome: "open" | "recovered" | "timed_out" | "failed" | "superseded" | "cancelled";
  reason: Reason;
}

/** One way from a network interface to the other peer. The units are those of `Statistics`. */
export interface RouteStatistics {
  path: PathKind;
  uplink: string;
  cost: UplinkCost;
  protocol: RouteProtocol;
  /** What this end sends on. Null if `state` is "unusable". */
  carrier: Carrier | null;
  /** "unusable" stands for an interface on which no route can open. `detail` then says why. */
  state: "active" | "ready" | "impaired" | "silent" | "unusable";
  detail: string;
  roundTrip: number | null;
  lossRatio: number;
  /** The size of the largest IP packet that is sent. */
  mtu: number;
  estimate: number;
  sentBytes: number;
  receivedBytes: number;
}

/**
 * Rates are in bits per second. Times are in milliseconds, or null until measured. Goodput and totals count unique
 * file bytes.
 */
export interface Statistics {
  /** The picture that the field peer encodes or the expert decodes. All three are 0 before the first one. */
  width: number;
  height: number;
  frameRate: number;
  /** The greatest possible age of the expert's newest picture when it was decoded. */
  frameAge: number | null;
  routes: RouteStatistics[];
  /** The round trip, loss and bandwidth estimate of the best route. */
  roundTrip: number | null;
  lossRatio: number;
  estimate: number;
  sendGoodput: number;
  receiveGoodput: number;
  acknowledgedBytes: number;
  receivedBytes: number;
}

export interface VideoOptions {
  /** Makes a session for files and audio only. */
  disabled?: boolean;
  /** The camera's frames per second. The default is 15. It applies until the real rate has been measured. */
  frameRate?: number;
  /** In bits per second. The default is 250,000. */
  minBitrate?: number;
  /** In bits per second. The default is 1,500,000. */
  maxBitrate?: number;
  /** What the field peer encodes. The default is "vp8", which also replaces an H.264 encoder that fails or lags. */
  codec?: VideoCodec;
  /** Makes a slow link lower the frame rate before the resolution. */
  preferSharpness?: boolean;
  /** Declares that a repeated picture is intended, as in a shared screen. Otherwise it is reported as a hung camera. */
  stillContent?: boolean;
  /**
   * The longest time from the camera's sensor to its track, in milliseconds up to 60,000. Pictures are withheld for
   * that long after a pause. The default is 250; raise it for a network camera behind a virtual webcam.
   */
  cameraLatency?: number;
}

export interface PublishOptions {
  /** A stream without an audio track is reported to both users as "audio_stalled". */
  expectsAudio?: boolean;
}

export interface MessageOptions {
  /** Lets a newer message of the same topic replace this one, as suits a pointer. It has at most 256 bytes. */
  latestValue?: boolean;
}

/** A message from the other peer's `sendMessage`. */
export interface Message {
  topic: string;
  data: Uint8Array;
  /** `data` decoded as UTF-8. */
  text: string;
  latestValue: boolean;
  /** The ID of the participant who sent it in a group call, and otherwise "". */
  sender: string;
}

/** One person of a group call, as the SFU sees them. */
export interface Participant {
  id: string;
  /** Text that the application has chosen. */
  name: string;
  role: Role;
  /** One who is "disconnected" has joined, but is not heard by the SFU. */
  state: "invited" | "connected" | "disconnected" | "left";
  isSelf: boolean;
  muted: boolean;
  videoPaused: boolean;
  /** True for an expert whose video is fresh, and for a technician whose video reaches the SFU. */
  hasPicture: boolean;
}

export interface ConnectOptions {
  /**
   * Uses only browser behaviour that a specification promises. It is off because lanes carry far more on a lossy
   * link; turn it on if a browser update breaks calls. See journal/lane-fallback.md.
   */
  standardsOnly?: boolean;
  /** Called while the engine downloads, with the share that has arrived, from 0 to 1. */
  onLoadProgress?: (ratio: number) => void;
  /** Signaling nodes, such as "wss://signaling-1.example.com". One is enough; the session learns the others. */
  urls: string[];
  /** Returns the current nodes, in case all known ones were replaced. Called every 12 to 40 s while none answers. */
  getUrls?: () => string[] | Promise<string[]>;
  /** Returns this peer's token. It is called again when the token has expired. */
  getToken: () => string | Promise<string>;
  video?: VideoOptions;
  /** How late the other user's speech is still played after a stall: 200 to 30,000 ms. The default is 25,000. */
  maxAudioDelay?: number;
}

/** The events of a session and their values. */
export interface TrackOptions {
  /** Names the track for users, in 1 to 32 bytes. The same label has the same ID after a reload. */
  label: string;
  /** Tells viewers that it is a screen, and makes `stillContent` and `preferSharpness` the defaults. */
  isScreen?: boolean;
  video?: Omit<VideoOptions, "disabled">;
}

export interface LocalTrack {
  readonly id: number;
  /** Ends the track. It does not stop its MediaStreamTrack. */
  unpublish(): void;
}

/** One video track of the call. Mark its picture unless it is "healthy". Without a subscription it is "paused". */
export interface Track extends Pick<Status, "status" | "reason" | "detail" | "captureUnverified" | "thumbnail"> {
  /** It is 0 for the technician's first camera, which has no label. */
  id: number;
  label: string;
  /** In a group call, the ID of the participant who publishes a remote track other than that camera; otherwise "". */
  publisher: string;
  isScreen: boolean;
  /** This peer publishes the track. `isSubscribed` and `isMain` are then the viewer's choices. */
  isLocal: boolean;
  isSubscribed: boolean;
  isMain: boolean;
}

export interface SessionEvents {
  status: Status;
  settings: Settings;
  transfer: Transfer;
  attempt: Attempt;
  message: Message;
  /** Only in a group call. A list that names a sender precedes their messages. */
  participants: Participant[];
  /** Only once there has been a track beside the camera. */
  tracks: Track[];
}
