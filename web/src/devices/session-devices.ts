import type { Session } from "../page/session.js";
import type { Reason, Settings, Status, Track } from "../types.js";
import { Device } from "./device.js";
import { takePhoto } from "./photo.js";
import type { DeviceChoice, DeviceList, DeviceOptions, Devices, DeviceStates } from "./types.js";

const DEFAULT_CAMERA: MediaTrackConstraints = { width: 1280, height: 720, frameRate: 15, facingMode: "environment" };
/** An open camera that delivers no new picture for this long is reopened. It exceeds a slow camera's start. */
const HUNG_CAMERA_TIMEOUT_MS = 5000;

type DeviceSession = Pick<Session, "role" | "on" | "publishStream" | "setSpeaker">;

function buildSelectionError(kind: string, id: string): DOMException {
  return new DOMException(`galewright: the ${kind} with ID "${id}" cannot be opened`, "NotFoundError");
}

/**
 * Opens the microphone and the field peer's camera, and publishes them on `session`. A device that is lost, busy,
 * hung or permitted later is reopened without disturbing the other. Mute and pause stay as the user set them.
 */
export function publishDevices(session: DeviceSession, options: DeviceOptions = {}): Devices {
  return new SessionDevices(session, options);
}

function isCaptureFault(reason: Reason | undefined): boolean {
  return reason === "capture_stalled" || reason === "capture_frozen";
}

class SessionDevices implements Devices {
  readonly stream = new MediaStream();
  private readonly camera: Device;
  private readonly microphone: Device;
  private hungCameraTimer: ReturnType<typeof setInterval> | undefined;
  private newestPhoto: Promise<unknown> = Promise.resolve();
  /** The user's choice, which is in use while that speaker is connected. "" is the system's default. */
  private speakerId: string = "";
  private connectedIds: string[] = [];
  private readonly closure = new AbortController();
  private readonly reportChange: () => void;
  private readonly deviceListener = (): void => void this.handleDeviceChange().catch(console.warn);

  constructor(
    private readonly session: DeviceSession,
    { camera = DEFAULT_CAMERA, microphone = {}, onChange }: DeviceOptions,
  ) {
    let hasEnded = false;
    // The listener may use the result of publishDevices.
    this.reportChange = (): void => queueMicrotask((): void => onChange?.(this.states));
    const publishTracks = (): void => {
      const tracks = [this.camera.track ?? [], this.microphone.track ?? []].flat();
      for (const track of this.stream.getTracks()) if (!tracks.includes(track)) this.stream.removeTrack(track);
      for (const track of tracks) this.stream.addTrack(track);
      if (!hasEnded) session.publishStream(this.stream, { expectsAudio: microphone !== false });
      this.reportChange();
    };
    this.camera = new Device("video", session.role === "field" && camera, publishTracks);
    this.microphone = new Device("audio", microphone, publishTracks);
    session.on("settings", ({ local }: Settings): void => {
      hasEnded ||= local.finishesUploads;
      if (hasEnded) this.close();
    });
    // With several tracks, the session's status may describe another one.
    let hasTracks = false;
    session.on("tracks", ([cameraTrack]: Track[]): void => {
      hasTracks = true;
      this.setCameraHung(isCaptureFault(cameraTrack?.reason));
    });
    session.on("status", ({ status, reason }: Status): void => {
      if (!hasTracks) this.setCameraHung(isCaptureFault(reason));
      hasEnded ||= status === "ended";
      if (hasEnded) this.close();
    });
    this.retryDevices();
  }

  get states(): DeviceStates {
    return { camera: this.camera.state, microphone: this.microphone.state };
  }

  retryDevices(): void {
    for (const device of [this.camera, this.microphone]) if (device.state !== "live") void device.openTrack();
  }

  async listDevices(): Promise<DeviceList> {
    const devices = await this.enumerateDevices();
    const listChoices = (kind: MediaDeviceKind, selectedId: string | undefined): DeviceChoice[] =>
      devices
        .filter((device: MediaDeviceInfo): boolean => device.kind === kind)
        .map(({ deviceId: id, label }: MediaDeviceInfo): DeviceChoice => ({
          id,
          label,
          isSelected: id === selectedId,
        }));
    // Browsers list the default speaker first.
    const speakerId = this.findSpeakerId() || listChoices("audiooutput", undefined)[0]?.id;
    return {
      cameras: listChoices("videoinput", this.camera.getDeviceId()),
      microphones: listChoices("audioinput", this.microphone.getDeviceId()),
      speakers: "setSinkId" in HTMLMediaElement.prototype ? listChoices("audiooutput", speakerId) : [],
    };
  }

  async selectCamera(id: string): Promise<void> {
    await this.enumerateDevices();
    if (!(await this.camera.selectDevice(id))) throw buildSelectionError("camera", id);
  }

  async selectMicrophone(id: string): Promise<void> {
    await this.enumerateDevices();
    if (!(await this.microphone.selectDevice(id))) throw buildSelectionError("microphone", id);
  }

  async selectSpeaker(id: string): Promise<void> {
    await this.enumerateDevices();
    await this.session.setSpeaker(id);
    this.speakerId = id;
    this.reportChange();
  }

  async switchCamera(): Promise<void> {
    const cameraIds = (await this.listDevices()).cameras.map(({ id }: DeviceChoice): string => id);
    const currentIndex = cameraIds.indexOf(this.camera.getDeviceId() ?? "");
    // A listed camera may not open, as an infrared one does not.
    for (const deviceId of [...cameraIds.slice(currentIndex + 1), ...cameraIds.slice(0, Math.max(currentIndex, 0))]) {
      if (await this.camera.selectDevice(deviceId)) return;
    }
    throw new DOMException("galewright: no other camera can be opened", "NotFoundError");
  }

  takePhoto(): Promise<Blob> {
    const takeNextPhoto = (): Promise<Blob> => {
      if (!this.camera.track) throw new Error(`galewright: cannot take a photo, the camera is ${this.camera.state}`);
      return takePhoto(this.camera.track);
    };
    return (this.newestPhoto = this.newestPhoto.then(takeNextPhoto, takeNextPhoto));
  }

  close(): void {
    this.closure.abort();
    this.setCameraHung(false);
    this.camera.close();
    this.microphone.close();
  }

  /** Before the user has permitted capture, a browser lists devices without an ID, which cannot be selected. */
  private async enumerateDevices(): Promise<MediaDeviceInfo[]> {
    // Changes matter only to an application that lists or selects devices.
    navigator.mediaDevices.addEventListener("devicechange", this.deviceListener, { signal: this.closure.signal });
    const devices = await navigator.mediaDevices.enumerateDevices();
    this.connectedIds = devices.map(({ deviceId }: MediaDeviceInfo): string => deviceId);
    return devices.filter(({ deviceId }: MediaDeviceInfo): boolean => deviceId !== "");
  }

  private findSpeakerId(): string {
    return this.connectedIds.includes(this.speakerId) ? this.speakerId : "";
  }

  private async handleDeviceChange(): Promise<void> {
    const previousIds = this.connectedIds;
    await this.enumerateDevices();
    const addedIds = this.connectedIds.filter((id: string): boolean => !previousIds.includes(id));
    for (const device of [this.camera, this.microphone]) device.restoreSelection(addedIds);
    this.reportChange();
    if (this.speakerId) await this.session.setSpeaker(this.findSpeakerId());
  }

  private setCameraHung(isHung: boolean): void {
    if (isHung) {
      this.hungCameraTimer ??= setInterval((): void => {
        if (this.camera.state === "live") void this.camera.openTrack();
      }, HUNG_CAMERA_TIMEOUT_MS);
    } else {
      clearInterval(this.hungCameraTimer);
      this.hungCameraTimer = undefined;
    }
  }
}
