// The part of the WebAssembly module's interface for the technician's buffer of a recorded call.

export interface RecordingInputs {
  /** Follows the engine's creation. `maxSize` is in bytes. */
  openRecordingBuffer(chunkNames: string[], maxSize: number): void;
  /** Only the uplinks with `names` carry the uploads, unless `includesMetered`. */
  setRecordingUplinks(names: string[], includesMetered: boolean): void;
  /** Answers `startUpload`. `digest` is the SHA-256 of the chunks, or empty if they are unreadable. */
  offerRecording(locator: string, digest: Uint8Array): void;
}

/** The engine calls these as `EngineHost.recording`. They take effect in the order of their calls. */
export interface RecordingCommands {
  writeChunk(name: string, data: Uint8Array<ArrayBuffer>): void;
  deleteChunk(name: string): void;
  startUpload(locator: string): void;
}
