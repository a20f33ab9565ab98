import type { DeviceState } from "./types.js";

/** No event reports that another program has released a device, so opening is repeated. */
const RETRY_INTERVAL_MS = 1000;

function classifyError(error: unknown): DeviceState {
  const { name } = error as Error;
  if (name === "NotAllowedError" || name === "SecurityError") return "denied";
  return name === "NotFoundError" || name === "OverconstrainedError" ? "missing" : "busy";
}

/** Keeps one camera or microphone open. */
export class Device {
  state: DeviceState = "off";
  track: MediaStreamTrack | undefined;
  /** The user's choice of a device. If that one fails, any other is used. */
  private selectedId: string | undefined;
  /** Identifies the newest request, whose result alone is used. */
  private requestCount: number = 0;
  private retryTimer: ReturnType<typeof setTimeout> | undefined;

  constructor(
    private readonly kind: "audio" | "video",
    private constraints: MediaTrackConstraints | false,
    private readonly onChange: () => void,
  ) {}

  /** Releases the current track first, because a phone cannot run two cameras. It never rejects. */
  async openTrack(): Promise<void> {
    if (!this.constraints) return;
    this.releaseTrack();
    const requestNumber = this.requestCount;
    if (this.state === "live" || this.state === "off") this.setState("opening");
    const result = await this.requestTrack(this.constraints).catch(classifyError);
    if (requestNumber !== this.requestCount) {
      if (typeof result !== "string") result.stop();
    } else if (typeof result === "string") {
      this.scheduleRetry();
      this.setState(result);
    } else {
      this.track = result;
      result.addEventListener("ended", (): void => {
        if (result !== this.track) return;
        this.releaseTrack();
        this.scheduleRetry();
        this.setState("missing");
      });
      this.setState("live");
    }
  }

  getDeviceId(): string | undefined {
    return this.track?.getSettings().deviceId;
  }

  /** Returns false, with the previous choice in force again, if the device cannot be opened. */
  async selectDevice(deviceId: string): Promise<boolean> {
    const previousId = this.selectedId;
    this.selectedId = deviceId;
    await this.openTrack();
    if (this.getDeviceId() === deviceId) return true;
    if (this.selectedId !== deviceId) return false;
    this.selectedId = previousId;
    if (previousId !== undefined) await this.openTrack();
    return false;
  }

  /** Returns to the selected device if it has been plugged in again. */
  restoreSelection(addedIds: string[]): void {
    const { selectedId } = this;
    if (selectedId && addedIds.includes(selectedId) && this.getDeviceId() !== selectedId) void this.openTrack();
  }

  close(): void {
    this.constraints = false;
    this.releaseTrack();
    this.setState("off");
  }

  private async requestTrack(constraints: MediaTrackConstraints): Promise<MediaStreamTrack> {
    const openStream = (choice?: MediaTrackConstraints): Promise<MediaStream> =>
      navigator.mediaDevices.getUserMedia({ [this.kind]: { ...constraints, ...choice } });
    const selection =
      this.selectedId === undefined ? undefined : { deviceId: { exact: this.selectedId }, facingMode: undefined };
    const stream = await openStream(selection).catch((error: unknown): Promise<MediaStream> => {
      if (!selection || classifyError(error) === "denied") throw error;
      return openStream();
    });
    return stream.getTracks()[0] as MediaStreamTrack;
  }

  private scheduleRetry(): void {
    const requestNumber = this.requestCount;
    const retryOpening = async (): Promise<void> => {
      const isPostponed = this.state === "denied" && (await this.mayShowPrompt());
      if (requestNumber !== this.requestCount) return;
      if (isPostponed) this.scheduleRetry();
      else await this.openTrack();
    };
    this.retryTimer = setTimeout((): void => void retryOpening(), RETRY_INTERVAL_MS);
  }

  /** A user who has dismissed the permission prompt must not get it again every second. */
  private async mayShowPrompt(): Promise<boolean> {
    try {
      return (
        (await navigator.permissions.query({ name: this.kind === "video" ? "camera" : "microphone" })).state ===
        "prompt"
      );
    } catch {
      return true;
    }
  }

  private releaseTrack(): void {
    this.requestCount++;
    clearTimeout(this.retryTimer);
    this.track?.stop();
    this.track = undefined;
  }

  private setState(state: DeviceState): void {
    if (state === this.state) return;
    this.state = state;
    this.onChange();
  }
}
