// The interface of the WebAssembly module, composed of the areas in engine-api/. Its other half is
// internal/peer/browser/wasm.

import type { ProxyMarked, Remote } from "comlink";
import type { AudioCommands, AudioInputs } from "./engine-api/audio.js";
import type {
  FileCommands,
  FileInputs,
  FilePageApi,
  MessageCommands,
  MessageInputs,
  MessagePageApi,
} from "./engine-api/files.js";
import type { LinkCommands, PathCommands, PathInputs } from "./engine-api/paths.js";
import type { RecordingCommands, RecordingInputs } from "./engine-api/recording.js";
import type { SignalingCommands, SignalingInputs, SignalingPageApi } from "./engine-api/signaling.js";
import type { VideoCommands, VideoInputs, VideoPageApi } from "./engine-api/video.js";
import type { InstanceRecord, VersionedState } from "./storage/state-store.js";
import type { FileStore } from "./storage/file-store.js";
import type { Attempt, Role, Settings, Statistics, Status, Track, VideoOptions } from "./types.js";

export type { PathConfig, RouteFailure, RouteProperties } from "./engine-api/paths.js";
export type { FrameHeader, FramePlan } from "./engine-api/video.js";

export type Setting = "pause_video" | "mute" | "leave" | "pause_transfer" | "cancel_transfer";

export interface EngineConfig {
  role: Role;
  urls: string[];
  token: string;
  /** A number that is 0 selects the engine's default. */
  video: Required<VideoOptions>;
  /** 0 selects the default. */
  maxAudioDelay: number;
}

/** The engine's inputs. `advance` must follow each group of them. */
export interface Engine
  extends SignalingInputs, PathInputs, VideoInputs, AudioInputs, FileInputs, MessageInputs, RecordingInputs {
  /** Receives a batch of datagrams. Returns the milliseconds until the next call, or Infinity once the engine has stopped. */
  advance(incoming: Uint8Array): number;
  close(): void;
  storeReplaced(): void;
  /** Follows the clearing of the site's data. */
  storeCleared(): void;
  /** Resumes the transfers of an engine that was created without a store ID. */
  openStore(record: InstanceRecord): Error | null;
  applyAction(setting: Setting, value: boolean, transferId: string): Promise<void>;
  getStatistics(): Omit<Statistics, "width" | "height">;
}

/** Everything that the engine and its worker call on the page's thread. */
export interface PageApi extends SignalingPageApi, VideoPageApi, FilePageApi, MessagePageApi {
  paths: PathCommands & ProxyMarked;
  compileEngine(): Promise<WebAssembly.Module>;
  restartStorageWorker(): Promise<MessagePort>;
  /** undefined removes it. */
  saveFallbackState(state: VersionedState | undefined): void;
  statusChanged(status: Status): void;
  settingsChanged(settings: Settings): void;
  tracksChanged(tracks: Track[]): void;
  attemptChanged(attempt: Attempt): void;
  engineStopped(): void;
}

/** The engine's commands that its own worker performs. They must not call the engine before they return. */
export interface EngineHost extends SignalingCommands, FileCommands, MessageCommands {
  readonly page: Remote<PageApi>;
  readonly links: LinkCommands;
  readonly video: VideoCommands;
  readonly audio: AudioCommands;
  readonly recording: RecordingCommands;
  saveState(state: Uint8Array): void;
  engineStopped(): void;
}

/** What the worker chooses for a new instance. */
interface InstanceOptions {
  firstUrl: string;
  instanceId: Uint8Array;
  rendezvousSecret: Uint8Array;
  mayLackChoices: boolean;
}

export type CreateEngine = (
  config: EngineConfig & InstanceRecord & InstanceOptions,
  host: EngineHost,
  files: Remote<FileStore>,
) => Promise<Engine>;
