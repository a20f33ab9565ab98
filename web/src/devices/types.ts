/**
 * "denied": the user or a policy has not permitted the device. "missing": none is connected. "busy": it cannot be
 * started, usually because another program holds it. "off": it was not requested, or has been closed.
 */
export type DeviceState = "opening" | "live" | "denied" | "missing" | "busy" | "off";

export interface DeviceStates {
  camera: DeviceState;
  microphone: DeviceState;
}

export interface DeviceOptions {
  /** The default is 1280x720 at 15 frames a second from the rear camera. An expert has no camera. */
  camera?: MediaTrackConstraints | false;
  microphone?: MediaTrackConstraints | false;
  onChange?: (states: DeviceStates) => void;
}

/** The camera and the microphone of a session. They close with it. */
export interface Devices {
  /** Holds the current tracks, for a preview. */
  readonly stream: MediaStream;
  readonly states: DeviceStates;
  /** Opens each device that is not live, and may ask the user for permission again. */
  retryDevices(): void;
  /** Selects the next camera. Rejects with NotFoundError if there is no other. */
  switchCamera(): Promise<void>;
  /** Returns a picture at the camera's greatest resolution. */
  takePhoto(): Promise<Blob>;
  close(): void;
}
