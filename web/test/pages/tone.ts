// Gives a page of the SDK a microphone that plays a tone, and measures the tone in its remote stream.

declare global {
  var tone: {
    oscillator: OscillatorNode;
    track: MediaStreamTrack;
    /** The loudest frequency in the remote stream, in Hz, every 20 ms in which it had sound. */
    heardFrequencies: number[];
  };
}

/** Stands for the buffers of a real microphone. */
const INPUT_DELAY_SECONDS = 0.05;
const MIN_LEVEL_DB = -60;

const context = new AudioContext({ sampleRate: 48_000 });
const oscillator = new OscillatorNode(context);
const microphone = new MediaStreamAudioDestinationNode(context, { channelCount: 1 });
oscillator
  .connect(new GainNode(context, { gain: 0.3 }))
  .connect(new DelayNode(context, { delayTime: INPUT_DELAY_SECONDS }))
  .connect(microphone);
oscillator.start();
globalThis.tone = { oscillator, track: microphone.stream.getTracks()[0] as MediaStreamTrack, heardFrequencies: [] };

const analyser = new AnalyserNode(context, { fftSize: 2048, smoothingTimeConstant: 0 });
const levels = new Float32Array(analyser.frequencyBinCount);
context.createMediaStreamSource(new MediaStream(session.remoteStream.getAudioTracks())).connect(analyser);
setInterval((): void => {
  analyser.getFloatFrequencyData(levels);
  const peak = Math.max(...levels);
  if (peak > MIN_LEVEL_DB) tone.heardFrequencies.push((levels.indexOf(peak) * context.sampleRate) / analyser.fftSize);
}, 20);

export {};
