import type { Session } from "../page/session.js";
import type { Status } from "../types.js";
import { Device } from "./device.js";
import { takePhoto } from "./photo.js";
import type { DeviceOptions, Devices, DeviceStates } from "./types.js";

const DEFAULT_CAMERA: MediaTrackConstraints = { width: 1280, height: 720, frameRate: 15, facingMode: "environment" };
/** An open camera that delivers no new picture for this long is reopened. It exceeds a slow camera's start. */
const HUNG_CAMERA_TIMEOUT_MS = 5000;

type DeviceSession = Pick<Session, "role" | "on" | "publishStream">;

/**
 * Opens the microphone and the field peer's camera, and publishes them on `session`. A device that is lost, busy,
 * hung or permitted later is reopened without disturbing the other. Mute and pause stay as the user set them.
 */
export function publishDevices(session: DeviceSession, options: DeviceOptions = {}): Devices {
  return new SessionDevices(session, options);
}

class SessionDevices implements Devices {
  readonly stream = new MediaStream();
  private readonly camera: Device;
  private readonly microphone: Device;
  private hungCameraTimer: ReturnType<typeof setInterval> | undefined;
  private newestPhoto: Promise<unknown> = Promise.resolve();

  constructor(session: DeviceSession, { camera = DEFAULT_CAMERA, microphone = {}, onChange }: DeviceOptions) {
    let hasEnded = false;
    const publishTracks = (): void => {
      const tracks = [this.camera.track ?? [], this.microphone.track ?? []].flat();
      for (const track of this.stream.getTracks()) if (!tracks.includes(track)) this.stream.removeTrack(track);
      for (const track of tracks) this.stream.addTrack(track);
      if (!hasEnded) session.publishStream(this.stream);
      // The listener may use the result of publishDevices.
      queueMicrotask((): void => onChange?.(this.states));
    };
    this.camera = new Device("video", session.role === "field" && camera, publishTracks);
    this.microphone = new Device("audio", microphone, publishTracks);
    session.on("status", ({ status, reason }: Status): void => {
      this.setCameraHung(reason === "capture_stalled" || reason === "capture_frozen");
      hasEnded = status === "ended";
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

  async switchCamera(): Promise<void> {
    const cameraIds = (await navigator.mediaDevices.enumerateDevices())
      .filter(({ kind }: MediaDeviceInfo): boolean => kind === "videoinput")
      .map(({ deviceId }: MediaDeviceInfo): string => deviceId);
    const currentIndex = cameraIds.indexOf(this.camera.track?.getSettings().deviceId ?? "");
    // A listed camera may not open, as an infrared one does not.
    for (const deviceId of [...cameraIds.slice(currentIndex + 1), ...cameraIds.slice(0, Math.max(currentIndex, 0))]) {
      await this.camera.openTrack({ deviceId: { exact: deviceId }, facingMode: undefined });
      if (this.camera.track?.getSettings().deviceId === deviceId) return;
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
    this.setCameraHung(false);
    this.camera.close();
    this.microphone.close();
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
