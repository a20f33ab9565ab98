import type { Attempt, SessionEvents, Settings, Status, Transfer } from "../types.js";

export type Listener<Name extends keyof SessionEvents> = (value: SessionEvents[Name]) => void;

/** The newest values that the engine has published, and their listeners. */
export class SessionState {
  status: Status = buildLocalStatus("connecting", "joining", "");
  settings: Settings = {
    local: { videoPaused: false, muted: false, pausedTransfers: [] },
    remote: { videoPaused: false, muted: false, pausedTransfers: [] },
  };
  readonly transfers = new Map<string, Transfer>();
  private attempt: Attempt | undefined;
  private readonly events = new EventTarget();
  /** Resolves, and is removed, when the first listener for messages is added. */
  private firstMessageListener: PromiseWithResolvers<void> | undefined = Promise.withResolvers();
  /** The newest value of each topic that arrived before that. */
  private readonly waitingValues = new Map<string, Uint8Array>();

  /** Calls `listener` with the current values, then with each change. The result removes the listener. */
  addListener<Name extends keyof SessionEvents>(name: Name, listener: Listener<Name>): () => void {
    const current: { [Key in keyof SessionEvents]: SessionEvents[Key][] } = {
      status: [this.status],
      settings: [this.settings],
      transfer: [...this.transfers.values()],
      attempt: this.attempt ? [this.attempt] : [],
      message: [],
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
    this.emitEvent("status", (this.status = status));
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

  /** A message waits for the first listener, unless a newer value of its topic replaces it. */
  async deliverMessage(topic: string, data: Uint8Array, latestValue: boolean): Promise<void> {
    if (latestValue && this.firstMessageListener) {
      const isWaiting = this.waitingValues.has(topic);
      this.waitingValues.set(topic, data);
      if (isWaiting) return;
      await this.firstMessageListener.promise;
      data = this.waitingValues.get(topic) ?? data;
    } else if (!latestValue) {
      await this.firstMessageListener?.promise;
    }
    this.emitEvent("message", { topic, data, text: new TextDecoder().decode(data), latestValue });
  }

  private emitEvent<Name extends keyof SessionEvents>(name: Name, detail: SessionEvents[Name]): void {
    this.events.dispatchEvent(new CustomEvent(name, { detail }));
  }
}

/** Returns a status that the page knows without the engine. */
export function buildLocalStatus(status: Status["status"], reason: Status["reason"], detail: string): Status {
  return { status, reason, detail, path: null, uplink: "", frameAge: null, audioReason: null, audioDelay: null };
}
