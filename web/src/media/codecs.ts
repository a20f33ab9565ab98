import type { VideoCodec } from "../types.js";

/** H.264 is Constrained Baseline, and AV1 is Main with 8 bits. Level 5.1 covers every camera size. */
export const CODEC_STRINGS: Record<VideoCodec, string> = { vp8: "vp8", h264: "avc1.42e033", av1: "av01.0.13M.08" };

export async function canDecodeAv1(): Promise<boolean> {
  // A session for files needs no WebCodecs.
  if (!("VideoDecoder" in globalThis)) return false;
  const { supported = false } = await VideoDecoder.isConfigSupported({ codec: CODEC_STRINGS.av1 });
  return supported;
}
