import type { Role } from "../../../src/index.js";

/** What a page needs to reach its system's servers. */
export interface ClientOptions {
  client: "galewright" | "livekit" | "plain";
  role: Role;
  urls: string[];
  token: string;
  iceServers?: RTCIceServer[];
  standardsOnly?: boolean;
  maxAudioDelay?: number;
  codec?: "av1";
}

/** What a page publishes as its microphone: a voice with marker tones, a script, or the device itself. */
export type SoundSource = "voice" | "script" | "device";

export interface JoinOptions extends ClientOptions {
  stream: MediaStream;
  video: HTMLVideoElement;
  reportStatus: (isHealthy: boolean, text: string) => void;
}

export interface Client {
  sendFile(file: File): unknown;
  getReceivedBytes(): number | Promise<number>;
}
