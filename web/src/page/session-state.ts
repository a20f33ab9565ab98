import { CAMERA_TRACK } from "../engine-api/video.js";
import type { Attempt, Participant, SessionEvents, Settings, Status, Track, Transfer, UserSettings } from "../types.js";

export type Listener<Name extends keyof SessionEvents> = (value: SessionEvents[Name]) => void;

/** The newest values that the engine has published, and their listeners. */
export class SessionState {
  status: Status = buildLocalStatus("connecting", "joining", "");
  settings: Settings = { local: buildUserSettings(), remote: buildUserSettings(), otherDeviceMaySend: false };
  participants: Participant[] = [];
  tracks: Track[] = [];
  private engineTracks: Track[] = [];
  readonly transfers = new Map<string, Transfer>();
  private attempt: Attempt | undefined;
  private readonly events = new EventTarget();
  /** Resolves, and is removed, when the first listener for messages is added. */
  private firstMessageListener: PromiseWithResolvers<void> | undefined = Promise.withResolvers();
  /** The newest value of each topic and sender that arrived before that. */
  private readonly waitingValues = new Map<string, Uint8Array>();

  /** Calls `listener` with the current values, then with each change. The result removes the listener. */
  addListener<Name extends keyof SessionEvents>(name: Name, listener: Listener<Name>): () => void {
    const current: { [Key in keyof SessionEvents]: SessionEvents[Key][] } = {
      status: [this.status],
      settings: [this.settings],
      transfer: [...this.transfers.values()],
      attempt: this.attempt ? [this.attempt] : [],
      message: [],
      tracks: this.tracks.length > 0 ? [this.tracks] : [],
      participants: this.participants.length > 0 ? [this.participants] : [],
    };
    if (name === "message") {
      this.firstMessageListener?.resolve();
      this.firstMessageListener = undefined;
    }
    for (const value of current[name]) listener(value);
    const handleEvent = (event: Event): void => listener((event as CustomEvent<SessionEvents[Name]>).detail);
    this.events.addEventListener(name, handleEvent);
    return (): void => this.events.removeEventListener(name, handleEvent);
  }

  setStatus(status: Status): void {
    const wasEngineLost = isEngineLost(this.status);
    this.emitEvent("status", (this.status = status));
    if (this.tracks.length > 0 && (wasEngineLost || isEngineLost(status))) this.setTracks(this.engineTracks);
  }

  setTracks(tracks: Track[]): void {
    const { status, reason } = this.status;
    const withdrawHealth = (track: Track): Track =>
      track.status === "healthy" && isEngineLost(this.status) ? { ...track, status, reason } : track;
    this.engineTracks = tracks;
    this.emitEvent("tracks", (this.tracks = tracks.map(withdrawHealth)));
  }

  /** Returns the remote track that the status describes. */
  getMainTrackId(): number {
    return this.tracks.find(({ isLocal, isMain }: Track): boolean => isMain && !isLocal)?.id ?? CAMERA_TRACK;
  }

  /** Returns the status that the session would have with the camera as its main picture. */
  getCameraStatus(): Status {
    const [camera] = this.tracks;
    return camera && !camera.isMain ? { ...this.status, status: camera.status, reason: camera.reason } : this.status;
  }

  setSettings(settings: Settings): void {
    this.emitEvent("settings", (this.settings = settings));
  }

  /** The engine also reports an attempt when only its paths have changed. */
  setAttempt(attempt: Attempt): void {
    if (attempt.epoch !== this.attempt?.epoch || attempt.outcome !== this.attempt.outcome) {
      this.emitEvent("attempt", (this.attempt = attempt));
    }
  }

  setTransfer(transfer: Transfer): void {
    this.transfers.set(transfer.id, transfer);
    this.emitEvent("transfer", transfer);
  }

  /** A message waits for the first listener, unless a newer value of its topic replaces it. A roster is JSON. */
  async deliverMessage(
    topic: string,
    data: Uint8Array,
    latestValue: boolean,
    sender: string = "",
    isRoster: boolean = false,
  ): Promise<void> {
    const key = `${sender}/${topic}`;
    if (isRoster)
      this.emitEvent("participants", (this.participants = JSON.parse(new TextDecoder().decode(data)) as Participant[]));
    if (latestValue && this.firstMessageListener) {
      const isWaiting = this.waitingValues.has(key);
      this.waitingValues.set(key, data);
      if (isWaiting) return;
      await this.firstMessageListener.promise;
      data = this.waitingValues.get(key) ?? data;
    } else if (!latestValue) {
      await this.firstMessageListener?.promise;
    }
    if (!isRoster)
      this.emitEvent("message", { topic, data, text: new TextDecoder().decode(data), latestValue, sender });
  }

  private emitEvent<Name extends keyof SessionEvents>(name: Name, detail: SessionEvents[Name]): void {
    this.events.dispatchEvent(new CustomEvent(name, { detail }));
  }
}

/** The page sets these statuses itself when the engine can no longer report anything. */
function isEngineLost({ reason }: Status): boolean {
  return reason === "heartbeat_stalled" || reason === "internal_error";
}

function buildUserSettings(): UserSettings {
  return {
    videoPaused: false,
    muted: false,
    pauseOrigin: "user",
    muteOrigin: "user",
    pausedTransfers: [],
    finishesUploads: false,
  };
}

/** Returns a status that the page knows without the engine. */
export function buildLocalStatus(status: Status["status"], reason: Status["reason"], detail: string): Status {
  return {
    status,
    reason,
    detail,
    path: null,
    uplink: "",
    frameAge: null,
    audioReason: null,
    audioDelay: null,
    captureUnverified: false,
    thumbnail: false,
    inBackground: false,
    usesSfu: false,
    isRecorded: false,
    recordingBacklogSize: 0,
    isRecordingBacklogMetered: false,
  };
}
