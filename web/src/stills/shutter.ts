// The remote shutter: an expert asks the technician's device for a photo, which arrives as an urgent file.

import type { Session } from "../page/session.js";
import type { Transfer } from "../storage/types.js";
import type { Message } from "../types.js";
import { generateId, isHexadecimal } from "./mark.js";

const STATE_TOPIC = "shutter-state";
const REQUEST_TOPIC = "shutter-request";
const RESULT_TOPIC = "shutter-result";
/** Further requests are refused while this many requested photos are undelivered. */
const MAX_UNDELIVERED_COUNT = 3;
/** How long a request waits for its result. It exceeds the camera's own timeout and a long outage. */
const RESULT_TIMEOUT_MS = 45_000;

const STATES = ["ready", "disabled", "paused", "unavailable"] as const;
const RESULTS = ["taken", "disabled", "paused", "unavailable", "busy", "failed"] as const;

/** "disabled": by the technician. "paused": the video is. "unavailable": the device has no camera or cannot send files. */
export type ShutterState = (typeof STATES)[number];
/** "busy": earlier photos are unfinished. After "timeout", the request is still queued, and a photo may follow. */
export type ShutterResult = (typeof RESULTS)[number] | "timeout";

export interface ShutterOptions {
  takePhoto: () => Promise<File>;
  /** Gets each photo that was sent, and the ID of the participant who requested it, or "". Tell the technician. */
  onPhoto: (photo: { file: File; transferId: string; requester: string }) => void;
}

/** The technician's side. It is "unavailable" until `setState` is called. */
export interface Shutter {
  /** A pause of the video, by either side, overrides "ready". */
  setState(state: Exclude<ShutterState, "paused">): void;
}

type ShutterSession = Pick<Session, "on" | "settings" | "sendMessage" | "sendFile">;

export function serveShutter(session: ShutterSession, options: ShutterOptions): Shutter {
  return new ShutterServer(session, options);
}

class ShutterServer implements Shutter {
  private selectedState: ShutterState = "unavailable";
  private state: ShutterState = "unavailable";
  /** Rises with each change of `state`, so that a capture can detect one. */
  private stateVersion: number = 0;
  private isCapturing: boolean = false;
  private readonly undeliveredIds = new Set<string>();

  constructor(
    private readonly session: ShutterSession,
    private readonly options: ShutterOptions,
  ) {
    this.publishState();
    session.on("settings", (): void => this.updateState());
    session.on("transfer", ({ id, state }: Transfer): void => {
      if (state === "completed" || state === "failed" || state === "cancelled") this.undeliveredIds.delete(id);
    });
    session.on("message", ({ topic, text, sender }: Message): void => {
      if (topic === REQUEST_TOPIC && isHexadecimal(text, 16)) this.answerRequest(text, sender).catch(console.warn);
    });
  }

  setState(state: ShutterState): void {
    this.selectedState = state;
    this.updateState();
  }

  private updateState(): void {
    const { local, remote } = this.session.settings;
    const isPaused = local.videoPaused || remote.videoPaused;
    const state = isPaused && this.selectedState === "ready" ? "paused" : this.selectedState;
    if (state === this.state) return;
    this.state = state;
    this.stateVersion++;
    this.publishState();
  }

  private publishState(): void {
    this.session.sendMessage(STATE_TOPIC, this.state, { latestValue: true }).catch(console.warn);
  }

  private async answerRequest(requestId: string, requester: string): Promise<void> {
    const isBusy = this.isCapturing || this.undeliveredIds.size >= MAX_UNDELIVERED_COUNT;
    const result = this.state !== "ready" ? this.state : isBusy ? "busy" : await this.sendPhoto(requester);
    await this.session.sendMessage(RESULT_TOPIC, `${requestId} ${result}`);
  }

  /** Discards the photo if the shutter was not ready at any time during the capture. */
  private async sendPhoto(requester: string): Promise<ShutterResult> {
    const { stateVersion } = this;
    let transferId = "";
    this.isCapturing = true;
    try {
      const file = await this.options.takePhoto();
      if (stateVersion !== this.stateVersion) return this.state === "ready" ? "failed" : this.state;
      const onTransferId = (id: string): void => void this.undeliveredIds.add((transferId = id));
      await this.session.sendFile(file, { urgent: true, onTransferId });
      this.options.onPhoto({ file, transferId, requester });
      return "taken";
    } catch (error: unknown) {
      console.warn(`galewright: cannot send the requested photo: ${String(error)}`);
      this.undeliveredIds.delete(transferId);
      return "failed";
    } finally {
      this.isCapturing = false;
    }
  }
}

/** Calls `listener` with each state of the technician's shutter, and never if that application has none. */
export function watchShutter(session: Pick<Session, "on">, listener: (state: ShutterState) => void): () => void {
  return session.on("message", ({ topic, text }: Message): void => {
    const state = STATES.find((candidate: ShutterState): boolean => candidate === text);
    if (topic === STATE_TOPIC && state) listener(state);
  });
}

/** Asks the technician's device for a photo. After "taken", the photo follows as a transfer. */
export function requestPhoto(session: Pick<Session, "on" | "sendMessage">): Promise<ShutterResult> {
  const requestId = generateId();
  let [timer, removeListener]: [ReturnType<typeof setTimeout>?, (() => void)?] = [];
  return new Promise((resolve: (result: ShutterResult) => void, reject: (error: unknown) => void): void => {
    timer = setTimeout((): void => resolve("timeout"), RESULT_TIMEOUT_MS);
    removeListener = session.on("message", ({ topic, text }: Message): void => {
      if (topic !== RESULT_TOPIC || !text.startsWith(`${requestId} `)) return;
      resolve(RESULTS.find((result: ShutterResult): boolean => text === `${requestId} ${result}`) ?? "failed");
    });
    session.sendMessage(REQUEST_TOPIC, requestId).catch(reject);
  }).finally((): void => {
    clearTimeout(timer);
    removeListener?.();
  });
}
