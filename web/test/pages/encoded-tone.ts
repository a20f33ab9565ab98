// Passes a tone through the SDK's AudioSender on a slow route, and through the browser's decoder.

import { BLOCK_DURATION_MS, type CapturedBlock } from "../../src/media/audio-blocks.js";
import { AudioSender } from "../../src/media/audio-sender.js";

declare global {
  /** Encodes `frequency` and its octave after near silence. Returns each decoded packet's level, relative to the input's. */
  var measureToneGains: (frequency: number) => Promise<number[]>;
}

const SAMPLE_RATE = 48_000;
/** The amplitude of each partial, and so the root mean square of their sum. */
const AMPLITUDE = 0.05;
const NOISE_AMPLITUDE = 0.00003;
/** The slow format is in use from about 1,500 ms. */
const TONE_START_MS = 2120;
const TONE_END_MS = 3520;
const ONSET_MS = 60;

globalThis.measureToneGains = async (frequency: number): Promise<number[]> => {
  const [gains, packetTimes]: [number[], number[]] = [[], []];
  const decoder = new AudioDecoder({
    output: (audio: AudioData): void => {
      const samples = new Float32Array(audio.numberOfFrames);
      audio.copyTo(samples, { planeIndex: 0, format: "f32-planar" });
      audio.close();
      const packetTime = packetTimes.shift() ?? 0;
      if (packetTime > TONE_START_MS + ONSET_MS)
        gains.push(Math.hypot(...samples) / Math.sqrt(samples.length) / AMPLITUDE);
    },
    error: console.warn,
  });
  decoder.configure({ codec: "opus", sampleRate: SAMPLE_RATE, numberOfChannels: 1 });

  let [now, noiseState] = [0, 1];
  performance.now = (): number => now;
  const completion = Promise.withResolvers<undefined>();
  const engine = {
    sendAudio(ageMs: number, data: Uint8Array): void {
      if (now - ageMs > TONE_END_MS) return completion.resolve(undefined);
      packetTimes.push(now - ageMs);
      decoder.decode(new EncodedAudioChunk({ type: "key", timestamp: Math.max(0, 1000 * (now - ageMs)), data }));
    },
  };
  const getSample = (_: number, index: number): number => {
    const phase = 2 * Math.PI * frequency * (now / 1000 + index / SAMPLE_RATE);
    noiseState = (48_271 * noiseState) % 0x7fffffff;
    const noise = NOISE_AMPLITUDE * (noiseState / 0x7fffffff - 0.5);
    return noise + (now < TONE_START_MS ? 0 : AMPLITUDE * (Math.sin(phase) + Math.sin(2 * phase)));
  };
  const sender = new AudioSender((): typeof engine => engine);
  for (; now < TONE_END_MS + 200; now += BLOCK_DURATION_MS) {
    sender.setEstimate(64_000);
    const samples = new Float32Array((SAMPLE_RATE * BLOCK_DURATION_MS) / 1000).map(getSample);
    sender.sendBlock({ samples, sampleRate: SAMPLE_RATE, timestamp: now } as CapturedBlock, now + BLOCK_DURATION_MS);
  }
  await completion.promise;
  await decoder.flush();
  return gains;
};
