// A voiced sound with five syllables a second, and a marker tone at known times, from which the delay is measured.

import type { PageLog } from "../trial-log.js";

const TONE_PERIOD_MS = 3000;
const TONE_FREQUENCY = 3000;
const POLL_INTERVAL_MS = 10;

export function createVoice(): MediaStreamTrack {
  const context = new AudioContext({ sampleRate: 48_000 });
  const output = new MediaStreamAudioDestinationNode(context, { channelCount: 1 });
  const voice = new OscillatorNode(context, { type: "sawtooth", frequency: 160 });
  const syllables = new OscillatorNode(context, { frequency: 5 });
  const volume = new GainNode(context, { gain: 0.2 });
  syllables.connect(new GainNode(context, { gain: 0.2 })).connect(volume.gain);
  voice
    .connect(new BiquadFilterNode(context, { frequency: 1000 }))
    .connect(volume)
    .connect(output);
  voice.start();
  syllables.start();
  const scheduleTone = (): void => {
    const remainingMs = TONE_PERIOD_MS - (Date.now() % TONE_PERIOD_MS);
    if (remainingMs > 100) return;
    const tone = new OscillatorNode(context, { frequency: TONE_FREQUENCY });
    tone.connect(new GainNode(context, { gain: 0.5 })).connect(output);
    tone.start(context.currentTime + remainingMs / 1000);
    tone.stop(context.currentTime + remainingMs / 1000 + 0.15);
  };
  setInterval(scheduleTone, 100);
  return output.stream.getTracks()[0] as MediaStreamTrack;
}

/** Calls `connectSource` for each audio track that `video` gets, after disconnecting the previous one. */
export function followRemoteTrack(
  video: HTMLVideoElement,
  context: AudioContext,
  connectSource: (source: AudioNode) => void,
): void {
  let observed: MediaStreamTrack | undefined;
  let source: AudioNode | undefined;
  setInterval((): void => {
    const track = (video.srcObject as MediaStream | null)?.getAudioTracks()[0];
    if (!track || track === observed) return;
    source?.disconnect();
    connectSource((source = context.createMediaStreamSource(new MediaStream([(observed = track)]))));
  }, 100);
}

export function observeSound(video: HTMLVideoElement, log: PageLog): void {
  const context = new AudioContext({ sampleRate: 48_000 });
  const samples = new Float32Array(1024);
  const voiceMeter = new AnalyserNode(context, { fftSize: samples.length });
  const toneMeter = new AnalyserNode(context, { fftSize: samples.length });
  voiceMeter
    .connect(new BiquadFilterNode(context, { type: "bandpass", frequency: TONE_FREQUENCY, Q: 10 }))
    .connect(toneMeter);
  const hasSignal = (meter: AnalyserNode): boolean => {
    meter.getFloatTimeDomainData(samples);
    return samples.some((sample: number): boolean => sample > 0.08);
  };
  followRemoteTrack(video, context, (source: AudioNode): void => void source.connect(voiceMeter));
  let toneTime = 0;
  setInterval((): void => {
    const time = Date.now();
    if (time - (log.soundTimes.at(-1) ?? 0) > 50 && hasSignal(voiceMeter)) log.soundTimes.push(time);
    if (!hasSignal(toneMeter)) return;
    if (time - toneTime > 500) log.toneDelays.push({ time, value: time % TONE_PERIOD_MS });
    toneTime = time;
  }, POLL_INTERVAL_MS);
}
