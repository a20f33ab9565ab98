import type { SendFileOptions } from "../storage/types.js";
import type {
  LocalTrack,
  MessageOptions,
  Participant,
  PublishOptions,
  Role,
  SessionEvents,
  Settings,
  Statistics,
  Status,
  Track,
  TrackOptions,
  UplinkCost,
} from "../types.js";

/**
 * One instance of one peer. It recovers from stalls by itself.
 *
 * A user action takes effect at once, online or not, and its promise resolves when it is stored.
 * After a storage error the action still holds, and storing is retried.
 */
export interface Session {
  /** The session and the role that the token names. */
  readonly sessionId: string;
  readonly role: Role;
  /** The other peer's audio and, at the expert, video. Its tracks stay the same for the whole session. */
  readonly remoteStream: MediaStream;
  readonly status: Status;
  readonly settings: Settings;
  /** The people of a group call. It is empty in a call between two devices. */
  readonly participants: Participant[];
  /** The technician's camera, then the other remote tracks, then the local ones. It is empty until there is a second track. */
  readonly tracks: Track[];
  /** Resolves when this instance has stopped and released its resources. */
  readonly closed: Promise<void>;

  /** Calls `listener` with the current values, then with each change. The result removes the listener. */
  on<Name extends keyof SessionEvents>(name: Name, listener: (value: SessionEvents[Name]) => void): () => void;
  /**
   * Sends the first audio track and the first video track; either may be absent. Call it again to change devices.
   * At the expert, which sends video only with `publishTrack`, a video track causes a TypeError.
   */
  publishStream(stream: MediaStream, options?: PublishOptions): void;
  /** Replaces `VideoOptions.stillContent`, for example when the user starts to share a screen. */
  setStillContent(isStill: boolean): Promise<void>;
  /**
   * Plays the other peer's sound and picture in `element`, and restarts it whenever the browser pauses or breaks it.
   * While it is visible and presents no picture, both users get the reason "player_stalled". The result detaches it.
   */
  attachPlayer(element: HTMLMediaElement): () => void;
  /**
   * Offers another camera or a screen to the other peer, in either role, until `source` ends or is unpublished. All tracks
   * share the uplink's video rate, and stop when either user pauses. It rejects a fifth track and a label that is in use.
   */
  publishTrack(source: MediaStreamTrack, options: TrackOptions): Promise<LocalTrack>;
  /**
   * Like `attachPlayer`, for the picture of one remote track, without sound. The result detaches it.
   * A track other than the camera is received only while an element is attached.
   */
  attachTrack(trackId: number, element: HTMLVideoElement): () => void;
  /**
   * Chooses the remote track that gets most of the rate. The status is never "healthy" unless that track is.
   * While it is not published or not attached, the camera is the main one. Show the track that has `isMain`.
   */
  setMainTrack(trackId: number): Promise<void>;
  /**
   * Returns a stream for a `MediaRecorder`, with both voices and the picture in step, by default at 1280×720. It omits
   * what a mute or a pause withholds, and ends with the session or when both of its tracks are stopped.
   */
  createRecordingStream(size?: { width: number; height: number }): MediaStream;
  /** Selects the output of the players by its ID in `enumerateDevices`, or the default by "". */
  setSpeaker(deviceId: string): Promise<void>;
  /** Returns the milliseconds since the picture of a track, by default the main one, was decoded, or null before the first one. */
  getPictureAge(trackId?: number): number | null;
  getStatistics(): Promise<Statistics>;

  /**
   * Queues a message of at most 16 KiB, with a topic of at most 64 bytes. The other peer receives messages once and
   * in order across every recovery, as long as neither peer restarts. It rejects while the queue is full.
   */
  sendMessage(topic: string, data: string | Uint8Array, options?: MessageOptions): Promise<void>;

  /** Sets the cost of an uplink that `getStatistics` names, for this instance. The default is "unmetered". */
  setUplinkCost(uplink: string, cost: UplinkCost): Promise<void>;
  setMeteredFilesAllowed(allowed: boolean): Promise<void>;
  /** Passes the user's consent, for this instance, to upload the recording while `status.isRecordingBacklogMetered`. */
  setMeteredRecordingAllowed(allowed: boolean): Promise<void>;

  setMuted(muted: boolean): Promise<void>;
  /** Video flows only while neither user has paused it. */
  setVideoPaused(paused: boolean): Promise<void>;

  /**
   * Copies `file`, of at most 2 GiB, to browser storage and resolves with its transfer ID. From then on it survives
   * a reload.
   */
  sendFile(file: File, options?: SendFileOptions): Promise<string>;
  /** A transfer moves only while neither user has paused it. */
  setTransferPaused(transferId: string, paused: boolean): Promise<void>;
  /** Ends a transfer, unless the receiver has already verified the whole file. */
  cancelTransfer(transferId: string): Promise<void>;
  /** Returns a completed incoming file. It is backed by browser storage, not by memory. */
  openReceivedFile(transferId: string): Promise<File>;

  /** Ends the session for both peers. `closed` resolves once the registry has recorded it. */
  leave(): Promise<void>;
  /** Stops this instance without ending the session, so a later `connect` resumes it. */
  close(): Promise<void>;
  /** Deletes this peer's stored choices and files, received ones included, once no tab has the session open. */
  deleteStoredData(): Promise<void>;
}
