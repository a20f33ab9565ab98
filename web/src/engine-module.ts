// The interface of the WebAssembly module. Its other half is internal/peer/browser/wasm.

import type { ProxyMarked, Remote } from "comlink";
import type { InstanceRecord, VersionedState } from "./storage/instance.js";
import type { SessionStore } from "./storage/session-store.js";
import type { SendFileOptions } from "./storage/types.js";
import type { LinkSet } from "./carrier/link-set.js";
import type { AudioReceiver } from "./media/audio-receiver.js";
import type { VideoReceiver } from "./media/video-receiver.js";
import type { PathSet } from "./paths/path-set.js";
import type {
  Attempt,
  PathKind,
  Role,
  RouteProtocol,
  Settings,
  Statistics,
  Status,
  Transfer,
  UplinkCost,
  VideoCodec,
  VideoOptions,
} from "./types.js";

export type Setting = "pause_video" | "mute" | "leave" | "pause_transfer" | "cancel_transfer";

export interface EngineConfig {
  role: Role;
  urls: string[];
  token: string;
  /** A number that is 0 selects the engine's default. */
  video: Required<VideoOptions>;
}

export interface PathConfig {
  id: number;
  kind: PathKind;
  serverUrls: string[];
  username: string;
  password: string;
  isRemoteBrowser: boolean;
}

export interface RouteProperties {
  uplink: string;
  protocol: RouteProtocol;
  /** That of a connectivity check, in milliseconds; 0 if unknown. */
  roundTrip: number;
}

export interface RouteFailure {
  protocol: RouteProtocol;
  remote: string;
  cause: string;
}

export interface FrameHeader {
  epoch: number;
  number: number;
  /** In microseconds on the clock of the sender's engine. */
  capturedAt: number;
  keyframe: boolean;
  codec: VideoCodec;
}

export interface FramePlan extends FrameHeader {
  bitrate: number;
}

/** The engine's inputs. `advance` must follow each group of them. */
export interface Engine {
  /**
   * Receives the first `incomingSize` bytes of `EngineHost.links.incoming`. Returns the milliseconds until the next
   * call, or null once the engine has stopped.
   */
  advance(incomingSize: number): number | null;
  close(): void;
  storeReplaced(): void;
  applyAction(setting: Setting, value: boolean, transferId: string): Promise<void>;
  sendFile(transferId: string, file: File, options: SendFileOptions): Promise<void>;
  getStatistics(): Omit<Statistics, "width" | "height">;
  sendMessage(topic: string, data: Uint8Array, latestValue: boolean): Error | null;
  setMessageBackpressure(isBehind: boolean): void;
  setUplinkCost(uplink: string, cost: UplinkCost): Error | null;
  setMeteredFilesAllowed(allowed: boolean): void;

  tokenFetched(token: string): void;
  urlsFetched(urls: string[]): void;
  socketOpened(socketId: number): void;
  socketClosed(socketId: number, cause: string): void;
  messageReceived(socketId: number, message: Uint8Array): void;

  descriptionChanged(pathId: number, sdp: string, iceUfrag: string, icePassword: string): void;
  routeOpened(pathId: number, routeId: number, properties: RouteProperties): void;
  routeVerified(pathId: number, routeId: number): void;
  routeClosed(pathId: number, routeId: number): void;
  routeFailed(pathId: number, failure: RouteFailure): void;
  pathFailed(pathId: number, cause: string): void;

  /** Returns null if the frame must be skipped. */
  frameCaptured(ageMs: number, fingerprint: number): FramePlan | null;
  frameEncoded(header: FrameHeader, payload: Uint8Array): void;
  frameDecoded(pathId: number, header: FrameHeader): void;
  decodeFailed(): void;
  setStillContent(isStill: boolean): void;
  /** Returns `Statistics.estimate`, at less cost than `getStatistics`. */
  getEstimate(): number;
  sendAudio(ageMs: number, payload: Uint8Array): void;
}

/** Everything that the engine and its worker call on the page's thread. */
export interface PageApi {
  paths: PathSet & ProxyMarked;
  fetchToken(): void;
  fetchUrls(): void;
  saveFallbackState(state: VersionedState): void;
  statusChanged(status: Status): void;
  settingsChanged(settings: Settings): void;
  attemptChanged(attempt: Attempt): void;
  transferProgressed(transfer: Transfer): void;
  /** Resolves when the application has received the message. */
  deliverMessage(topic: string, data: Uint8Array, latestValue: boolean): Promise<void>;
  sampleCamera(): VideoFrame | null;
  isMicrophoneLive(): boolean;
  drawPicture(picture: VideoFrame): void;
  pictureChanged(): void;
  engineStopped(): void;
}

/** The engine's commands that its own worker performs. They must not call the engine before they return. */
export interface EngineHost {
  readonly page: Remote<PageApi>;
  readonly links: Pick<LinkSet, "incoming" | "outgoing" | "sendDatagrams" | "checkRoute">;
  readonly video: Pick<VideoReceiver, "decodeFrame" | "resetDecoder">;
  readonly audio: Pick<AudioReceiver, "playAudio">;
  dialSocket(socketId: number, url: string): void;
  closeSocket(socketId: number): void;
  sendMessage(socketId: number, message: Uint8Array): void;
  deliverMessage(topic: string, data: Uint8Array, latestValue: boolean): void;
  saveState(state: Uint8Array): void;
  /** Reports the end of a transfer once the state holds it, so that no later instance contradicts it. */
  reportOutcome(transfer: Transfer): void;
  /** Returns `data`, which a call to the store then moves instead of copying. */
  markForTransfer(data: Uint8Array<ArrayBuffer>): Uint8Array<ArrayBuffer>;
  /** Takes storage work whose end is an input of the engine. */
  trackOperation(operation: Promise<void>): void;
  engineStopped(): void;
}

export type CreateEngine = (
  config: EngineConfig & InstanceRecord & { firstUrl: string; instanceId: Uint8Array },
  host: EngineHost,
  store: Remote<SessionStore>,
) => Promise<Engine>;
