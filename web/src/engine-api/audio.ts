// The audio part of the WebAssembly module's interface.

export interface AudioInputs {
  sendAudio(ageMs: number, payload: Uint8Array): void;
  /** Takes the audio that waits in the player, and what the player has dropped since the last call. */
  reportPlayout(backlogMs: number, droppedMs: number): void;
  /** Once a microphone has been expected, its silence is reported for the rest of the instance. */
  setAudioDevices(expectsMicrophone: boolean, isSpeakerStalled: boolean): void;
  /** In milliseconds, or 0 until it has been measured. */
  getMinRoundTrip(): number;
}

/** The engine calls these as `EngineHost.audio`. */
export interface AudioCommands {
  /** `capturedAt` is in microseconds on the other peer's clock. `speaker` is 0 unless that peer is an SFU. */
  playAudio(capturedAt: number, payload: Uint8Array, speaker: number): void;
}
