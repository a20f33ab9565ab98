// Encodes the real video and Opus that the Go peer sends.

import type { VideoCodec } from "../../src/index.js";

interface Clip {
  video: string[];
  audio: string[];
}

declare global {
  var encodeClip: (codec: VideoCodec) => Promise<Clip>;
}

const FRAME_RATE = 15;
const SAMPLE_RATE = 48_000;

function collectBase64(packets: string[]): VideoEncoderInit & AudioEncoderInit {
  const output = (chunk: EncodedVideoChunk | EncodedAudioChunk): void => {
    const bytes = new Uint8Array(chunk.byteLength);
    chunk.copyTo(bytes);
    packets.push(btoa(String.fromCharCode(...bytes)));
  };
  return { output, error: reportError };
}

globalThis.encodeClip = async (codec: VideoCodec): Promise<Clip> => {
  const clip: Clip = { video: [], audio: [] };
  const canvas = new OffscreenCanvas(320, 180);
  const video = new VideoEncoder(collectBase64(clip.video));
  const encoding = codec === "vp8" ? { codec } : ({ codec: "avc1.42e01f", avc: { format: "annexb" } } as const);
  video.configure({ ...encoding, width: canvas.width, height: canvas.height });
  for (let index = 0; index < 3 * FRAME_RATE; index++) {
    canvas.getContext("2d")?.fillRect(4 * index, 0, 20, 20);
    const picture = new VideoFrame(canvas, { timestamp: (index * 1e6) / FRAME_RATE });
    video.encode(picture);
    picture.close();
  }
  const audio = new AudioEncoder(collectBase64(clip.audio));
  const format = { sampleRate: SAMPLE_RATE, numberOfChannels: 1 };
  const data = Float32Array.from(
    { length: SAMPLE_RATE },
    (_: unknown, index: number): number => Math.sin(index / 16) / 2,
  );
  audio.configure({ codec: "opus", ...format });
  audio.encode(new AudioData({ ...format, format: "f32", numberOfFrames: data.length, timestamp: 0, data }));
  await Promise.all([video.flush(), audio.flush()]);
  return clip;
};
