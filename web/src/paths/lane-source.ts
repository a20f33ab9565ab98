import type { AudioGraph } from "../media/audio-graph.js";

/** A real-time track gives each lane 100 datagrams a second, so these carry 21 Mbit/s. */
const REAL_TIME_LANE_COUNT = 24;

/** The silent audio whose encoded frames become the packets of one peer connection. */
export interface LaneSource {
  /** Without a track, the connection uses only its data channel. */
  track?: MediaStreamTrack;
  /** At least 1, because the other end's lanes need an audio section. */
  laneCount: number;
  /** Accepts audio faster than real time, so that one lane suffices. Only Chromium has it. */
  generator?: WritableStream<AudioData>;
}

export function createLaneSource(audio: AudioGraph, isStandardsOnly: boolean): LaneSource {
  if (isStandardsOnly || !("RTCRtpScriptTransform" in globalThis)) return { laneCount: 1 };
  if (!("MediaStreamTrackGenerator" in globalThis)) {
    return { track: audio.cloneSilentTrack(), laneCount: REAL_TIME_LANE_COUNT };
  }
  const track = new MediaStreamTrackGenerator<AudioData>({ kind: "audio" });
  return { track, laneCount: 1, generator: track.writable };
}
