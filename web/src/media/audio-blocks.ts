// The messages between the audio worklet and the worker. All audio is mono, and all times are in milliseconds.

export const PROCESSOR_NAME = "galewright-audio";
/** The duration of each captured block. An Opus packet holds a whole number of them. */
export const BLOCK_DURATION_MS = 20;

export interface PlayoutState {
  /** The capture time of the sound that is due now. Older sound plays while there is a backlog. */
  dueCaptureTime: number;
  /** The newest capture time that could have arrived by now. */
  arrivingCaptureTime: number;
  /** How much older the sound that plays is than the newest that has arrived. */
  backlogMs: number;
  /** A running total. */
  droppedMs: number;
}

/** The worklet plays and mixes one channel for each speaker. */
export interface ChannelState {
  playout: PlayoutState;
  /** The number of PlayoutBlocks that the channel has received, and that `playout` therefore describes. */
  receivedBlockCount: number;
}

/** It has the state of channel 0. */
export interface CapturedBlock extends ChannelState {
  samples: Float32Array<ArrayBuffer>;
  sampleRate: number;
  /** The AudioContext's time of the first sample. */
  timestamp: number;
  /** The value of Date.now() when the block was complete. A worklet has no other clock in common with the worker. */
  wallTime: number;
  /** The channels from 1 on, which only a group call has. */
  otherChannels?: ChannelState[];
}

/** Bounds how much later than its earliest possible arrival sound is due. */
export interface BufferLimits {
  /** What lip sync needs. */
  minMs: number;
  /** The most that occasional stalls and repairs may add. */
  maxMs: number;
}

export interface PlayoutBlock {
  samples: Float32Array<ArrayBuffer>;
  sampleRate: number;
  /** The time of the first sample on the other peer's clock. */
  capturedAt: number;
  limits: BufferLimits;
  /** The default is 0. */
  channel?: number;
}

export interface WorkletOptions {
  /** Sound that is this much older than the newest that has arrived is dropped. */
  maxBacklogMs: number;
}

/** What the page's thread tells the worker. */
export interface AudioDeviceState {
  expectsMicrophone: boolean;
  isMicrophoneLive: boolean;
  isSpeakerStalled: boolean;
  inputLatencyMs: number;
  outputLatencyMs: number;
}
