import { ignoreClosure } from "../streams.js";
import { PROCESSOR_NAME } from "./audio-blocks.js";

/** The events at which an autoplay policy lets a suspended AudioContext start. */
const ACTIVATION_EVENTS: string[] = ["click", "keydown", "touchend"];
/**
 * At any rate but Opus's, Chromium's encoder resamples and holds each packet until the next block. Firefox cancels
 * only the echo of audio that is rendered at the device's own rate.
 */
const CONTEXT_OPTIONS: AudioContextOptions = "MediaStreamTrackGenerator" in globalThis ? { sampleRate: 48_000 } : {};

/**
 * Connects the microphone and the audio track of `remoteStream` to the audio worklet, which exchanges samples
 * with the worker directly. It runs on the page's thread.
 */
export class AudioGraph {
  private readonly context = new AudioContext(CONTEXT_OPTIONS);
  private readonly output = new MediaStreamAudioDestinationNode(this.context, { channelCount: 1 });
  private readonly input = new GainNode(this.context, { channelCount: 1, channelCountMode: "explicit" });
  private worklet: AudioWorkletNode | undefined;
  private microphone: { track: MediaStreamTrack; node: AudioNode } | undefined;
  private silence: MediaStreamAudioDestinationNode | undefined;
  private readonly resumeContext = (): void => void this.context.resume().catch(ignoreClosure);

  constructor() {
    for (const name of ACTIVATION_EVENTS) addEventListener(name, this.resumeContext, true);
  }

  /** `workerPort` leads to the worker's AudioSender and AudioReceiver. */
  async startWorklet(workerPort: MessagePort): Promise<void> {
    await this.context.audioWorklet.addModule(new URL("./audio-worklet.js", import.meta.url));
    this.worklet = new AudioWorkletNode(this.context, PROCESSOR_NAME, { outputChannelCount: [1] });
    this.worklet.port.postMessage(workerPort, [workerPort]);
    this.input.connect(this.worklet).connect(this.output);
  }

  getRemoteTrack(): MediaStreamTrack {
    return this.output.stream.getTracks()[0] as MediaStreamTrack;
  }

  setMicrophone(track: MediaStreamTrack | undefined): void {
    // A page that captures may play.
    this.resumeContext();
    if (track === this.microphone?.track) return;
    this.microphone?.node.disconnect();
    this.microphone = track && { track, node: this.context.createMediaStreamSource(new MediaStream([track])) };
    this.microphone?.node.connect(this.input);
  }

  /** The graph renders silence for a dead microphone, which must not be sent as if it were sound. */
  isMicrophoneLive(): boolean {
    return this.microphone?.track.readyState === "live" && !this.microphone.track.muted;
  }

  cloneSilentTrack(): MediaStreamTrack {
    if (!this.silence) {
      this.silence = new MediaStreamAudioDestinationNode(this.context, { channelCount: 1 });
      const source = new ConstantSourceNode(this.context, { offset: 0 });
      source.connect(this.silence);
      source.start();
    }
    return (this.silence.stream.getTracks()[0] as MediaStreamTrack).clone();
  }

  close(): void {
    for (const name of ACTIVATION_EVENTS) removeEventListener(name, this.resumeContext, true);
    this.context.close().catch(ignoreClosure);
  }
}
