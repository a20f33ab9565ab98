// The interface of the WebAssembly module. Its other half is internal/peer/browser/wasm.

import type { Remote } from "comlink";
import type { InstanceRecord } from "./storage/instance.js";
import type { SessionStore } from "./storage/session-store.js";
import type { SendFileOptions } from "./storage/types.js";
import type { Attempt, PathKind, Role, Settings, Statistics, Status, Transfer, VideoOptions } from "./types.js";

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
}

/** The engine's inputs. `advance` must follow each group of them. */
export interface Engine {
  /** Returns the milliseconds until the next call, or null once the engine has stopped. */
  advance(): number | null;
  close(): void;
  storeReplaced(): void;
  applyAction(setting: Setting, value: boolean, transferId: string): Promise<void>;
  sendFile(transferId: string, file: File, options: SendFileOptions): Promise<void>;
  getStatistics(): Statistics;

  tokenFetched(token: string): void;
  socketOpened(socketId: number): void;
  socketClosed(socketId: number): void;
  messageReceived(socketId: number, message: Uint8Array): void;

  descriptionChanged(pathId: number, sdp: string, iceUfrag: string, icePassword: string): void;
  pathConnected(pathId: number): void;
  pathFailed(pathId: number): void;
  routeChanged(pathId: number): void;
  datagramReceived(pathId: number, datagram: Uint8Array): void;

  cameraDelivered(): void;
  acceptsAudio(pathId: number): boolean;
  /** Returns the header to append to the frame, or null if the frame must be dropped. */
  frameEncoded(pathId: number, keyframe: boolean, size: number): Uint8Array | null;
  frameArrived(pathId: number, header: Uint8Array, size: number): void;
  /** Returns whether the frame may be decoded. */
  acceptFrame(pathId: number, header: Uint8Array): boolean;
  frameDecoded(pathId: number, header: Uint8Array): void;
}

/** The engine's commands that the page's thread performs. A path ID of 0 means no path. */
export interface PageCommands {
  fetchToken(): void;
  openPath(config: PathConfig): void;
  closePath(pathId: number): void;
  setRemoteDescription(pathId: number, sdp: string): void;
  selectVideoPath(pathId: number): void;
  selectAudioPath(pathId: number): void;
  configureEncoder(pathId: number, maxBitrate: number, keyframe: boolean): void;
  statusChanged(status: Status): void;
  settingsChanged(settings: Settings): void;
  attemptChanged(attempt: Attempt): void;
  transferProgressed(transfer: Transfer): void;
}

/** Everything that the engine's worker calls on the page's thread. */
export interface PageApi extends PageCommands {
  /** Returns whether the camera has delivered a frame since the previous call. */
  pollCamera(): boolean;
  playAudio(pathId: number): void;
  openStripes(pathId: number): void;
  pictureChanged(): void;
  engineStopped(): void;
}

/** The engine's commands that its own worker performs. They must not call the engine before they return. */
export interface EngineHost {
  readonly page: Remote<PageCommands>;
  dialSocket(socketId: number, url: string): void;
  closeSocket(socketId: number): void;
  sendMessage(socketId: number, message: Uint8Array): void;
  closePath(pathId: number): void;
  sendDatagram(pathId: number, datagram: Uint8Array<ArrayBuffer>, isSegment: boolean): void;
  saveState(state: Uint8Array): void;
  /** Returns `data`, which a call to the store then moves instead of copying. */
  markForTransfer(data: Uint8Array<ArrayBuffer>): Uint8Array<ArrayBuffer>;
  /** Takes storage work whose end is an input of the engine. */
  trackOperation(operation: Promise<void>): void;
  engineStopped(): void;
}

export type CreateEngine = (
  config: EngineConfig & InstanceRecord,
  host: EngineHost,
  store: Remote<SessionStore>,
) => Promise<Engine>;
