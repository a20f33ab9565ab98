// Adds tones to the page of differential.ts, and measures what each pipeline delivers.

import type { ElementName } from "./differential.js";

export interface ToneFormat {
  sampleRate: number;
  /** With two channels, the tone is only in the right one. */
  channelCount: number;
  frequency: number;
}

export interface Spectrum {
  frequency: number;
  levelDb: number;
  /** The share of the power that is not at `frequency`. */
  distortionRatio: number;
}

declare global {
  var publishTone: (format: ToneFormat) => Promise<void>;
  var publishMicrophone: () => Promise<void>;
  var readSpectrum: (name: ElementName) => Spectrum;
}

/** The window of an AnalyserNode spreads a tone over this many bins on each side. */
const PEAK_RADIUS = 4;
const context = new AudioContext();
const analysers = new Map<ElementName, AnalyserNode>();

globalThis.publishTone = ({ sampleRate, channelCount, frequency }: ToneFormat): Promise<void> => {
  const source = new AudioContext({ sampleRate });
  const oscillator = new OscillatorNode(source, { frequency });
  const output = new MediaStreamAudioDestinationNode(source, { channelCount });
  const merger = new ChannelMergerNode(source, { numberOfInputs: channelCount });
  oscillator
    .connect(new GainNode(source, { gain: 0.3 }))
    .connect(merger, 0, channelCount - 1)
    .connect(output);
  oscillator.start();
  return differential.publishTrack(output.stream.getTracks()[0] as MediaStreamTrack);
};

globalThis.publishMicrophone = async (): Promise<void> => {
  const audio = { echoCancellation: false, noiseSuppression: false, autoGainControl: false };
  await differential.publishTrack(
    (await navigator.mediaDevices.getUserMedia({ audio })).getTracks()[0] as MediaStreamTrack,
  );
};

globalThis.readSpectrum = (name: ElementName): Spectrum => {
  let analyser = analysers.get(name);
  if (!analyser) {
    analysers.set(name, (analyser = new AnalyserNode(context, { fftSize: 8192, smoothingTimeConstant: 0 })));
    context.createMediaStreamSource(differential.elements[name].srcObject as MediaStream).connect(analyser);
  }
  const levels = new Float32Array(analyser.frequencyBinCount);
  analyser.getFloatFrequencyData(levels);
  const sumPower = (bins: Float32Array): number =>
    bins.reduce((sum: number, level: number): number => sum + 10 ** (level / 10), 1e-12);
  const peakIndex = levels.indexOf(Math.max(...levels));
  const peakPower = sumPower(levels.subarray(Math.max(0, peakIndex - PEAK_RADIUS), peakIndex + PEAK_RADIUS + 1));
  return {
    frequency: (peakIndex * context.sampleRate) / analyser.fftSize,
    levelDb: 10 * Math.log10(peakPower),
    distortionRatio: 1 - peakPower / sumPower(levels),
  };
};
