/**
 * "denied": the user or a policy has not permitted the device. "missing": none is connected. "busy": it cannot be
 * started, usually because another program holds it. "off": it was not requested, or has been closed.
 */
export type DeviceState = "opening" | "live" | "denied" | "missing" | "busy" | "off";

export interface DeviceStates {
  camera: DeviceState;
  microphone: DeviceState;
}

export interface DeviceChoice {
  id: string;
  /** The system's name for the device. It is "" until the user has permitted capture. */
  label: string;
  isSelected: boolean;
}

export interface DeviceList {
  cameras: DeviceChoice[];
  microphones: DeviceChoice[];
  /** Is empty in a browser that cannot select one. */
  speakers: DeviceChoice[];
}

export interface DeviceOptions {
  /** The default is 1280x720 at 15 frames a second from the rear camera. An expert has no camera. */
  camera?: MediaTrackConstraints | false;
  microphone?: MediaTrackConstraints | false;
  /** Is also called when a device has been selected, connected or removed. */
  onChange?: (states: DeviceStates) => void;
}

/** The camera and the microphone of a session. They close with it. */
export interface Devices {
  /** Holds the current tracks, for a preview. */
  readonly stream: MediaStream;
  readonly states: DeviceStates;
  /** Opens each device that is not live, and may ask the user for permission again. */
  retryDevices(): void;
  listDevices(): Promise<DeviceList>;
  /**
   * Each takes an `id` of `listDevices`, and rejects with NotFoundError if that device cannot be used. While the
   * selected device is unplugged, the default one replaces it.
   */
  selectCamera(id: string): Promise<void>;
  selectMicrophone(id: string): Promise<void>;
  selectSpeaker(id: string): Promise<void>;
  /** Selects the next camera. Rejects with NotFoundError if there is no other. */
  switchCamera(): Promise<void>;
  /** Returns a picture at the camera's greatest resolution. */
  takePhoto(): Promise<Blob>;
  close(): void;
}
