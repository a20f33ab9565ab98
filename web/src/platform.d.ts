// Platform interfaces that TypeScript's libraries do not declare.

interface MediaStreamTrackProcessorInit {
  track: MediaStreamTrack;
}

/** Only Chromium has these. Its encoder ignores them, and refuses a frame in which they change. */
interface VideoFrame {
  readonly rotation?: number;
  readonly flip?: boolean;
}

/** Only Chromium counts the frames, and only of a camera or a screen. */
interface MediaStreamTrack {
  readonly stats?: { readonly deliveredFrames: number } | null;
}

declare class MediaStreamTrackGenerator<Frame = VideoFrame> extends MediaStreamTrack {
  constructor(init: { kind: "audio" | "video" });
  readonly writable: WritableStream<Frame>;
}

/** The runtime of Go's WebAssembly modules, defined by the module "go-wasm-runtime". */
declare class Go {
  readonly importObject: WebAssembly.Imports;
  run(instance: WebAssembly.Instance): Promise<void>;
}

/** Only Chromium has it, and `type` only on Android and ChromeOS. */
interface NetworkInformation extends EventTarget {
  readonly type?: string;
  readonly saveData?: boolean;
}

interface Navigator {
  readonly connection?: NetworkInformation;
}
