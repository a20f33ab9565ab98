// Platform interfaces that TypeScript's libraries do not declare.

interface MediaStreamTrackProcessorInit {
  track: MediaStreamTrack;
}

declare class MediaStreamTrackGenerator extends MediaStreamTrack {
  constructor(init: { kind: "video" });
  readonly writable: WritableStream<VideoFrame>;
}

interface MediaStreamTrack {
  /** Null unless the source is a camera or a screen. */
  readonly stats?: { readonly totalFrames: number } | null;
}

interface VideoFrame {
  metadata(): { rtpTimestamp?: number };
}

interface RTCSetParameterOptions {
  encodingOptions?: { keyFrame: boolean }[];
}

/** The runtime of Go's WebAssembly modules, defined by the module "go-wasm-runtime". */
declare class Go {
  readonly importObject: WebAssembly.Imports;
  run(instance: WebAssembly.Instance): Promise<void>;
}
