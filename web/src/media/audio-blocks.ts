// The messages between the audio worklet and the worker. All audio is mono.

export const PROCESSOR_NAME = "galewright-audio";
/** The duration of each captured block. An Opus packet holds a whole number of them. */
export const BLOCK_DURATION_MS = 20;

export interface CapturedBlock {
  samples: Float32Array<ArrayBuffer>;
  sampleRate: number;
  /** The AudioContext's time of the first sample, in milliseconds. */
  timestamp: number;
  /** How much later than scheduled the newest PlayoutBlock plays. */
  playoutLatenessMs: number;
}

export interface PlayoutBlock {
  samples: Float32Array<ArrayBuffer>;
  sampleRate: number;
  /** How long after this message the first sample should play. */
  delayMs: number;
}
