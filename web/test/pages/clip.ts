// Encodes the real video and Opus that the Go peer sends.

import type { VideoCodec } from "../../src/index.js";

interface Clip {
  video: string[];
  audio: string[];
}

type RenderPicture = (timeMs: number) => VideoFrame;

declare global {
  var encodeClip: (codec: VideoCodec, renderPicture?: RenderPicture) => Promise<Clip>;
}

const FRAME_RATE = 15;
/** The default limit of both SDKs. */
const MAX_BITRATE = 1_500_000;
const SAMPLE_RATE = 48_000;

function collectBase64(packets: string[]): VideoEncoderInit & AudioEncoderInit {
  const output = (chunk: EncodedVideoChunk | EncodedAudioChunk): void => {
    const bytes = new Uint8Array(chunk.byteLength);
    chunk.copyTo(bytes);
    packets.push(btoa(String.fromCharCode(...bytes)));
  };
  return { output, error: reportError };
}

function renderSquare(timeMs: number): VideoFrame {
  const canvas = new OffscreenCanvas(320, 180);
  const context = canvas.getContext("2d");
  // An encoder sees the transparent canvas as black, and a clip that never changes is a hung camera.
  if (context) context.fillStyle = `hsl(${timeMs / 10} 100% 50%)`;
  context?.fillRect(0.06 * timeMs, 0, 20, 20);
  return new VideoFrame(canvas, { timestamp: 1000 * timeMs });
}

globalThis.encodeClip = async (codec: VideoCodec, renderPicture: RenderPicture = renderSquare): Promise<Clip> => {
  const clip: Clip = { video: [], audio: [] };
  const video = new VideoEncoder(collectBase64(clip.video));
  const encoding = codec === "vp8" ? { codec } : ({ codec: "avc1.42e01f", avc: { format: "annexb" } } as const);
  for (let index = 0; index < 3 * FRAME_RATE; index++) {
    const picture = renderPicture((1000 * index) / FRAME_RATE);
    const size = { width: picture.displayWidth, height: picture.displayHeight };
    if (index === 0) video.configure({ ...encoding, ...size, bitrate: MAX_BITRATE, framerate: FRAME_RATE });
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
