import { ignoreClosure } from "../streams.js";
import type { Settings } from "../types.js";
import { type AudioDeviceState, type WorkletOptions } from "./audio-blocks.js";
import { MicrophoneInput } from "./audio-microphone.js";
import { createContext, DirectSpeaker } from "./audio-speaker.js";
import { loadWorklet } from "./worklet-loader.js";

/** The events at which an autoplay policy lets a suspended AudioContext start. */
const ACTIVATION_EVENTS: string[] = ["click", "keydown", "touchend"];
/** Stopping a track fires no event, and neither does a context whose device no longer asks for samples. */
const CHECK_INTERVAL_MS = 200;
/** A speaker that has not played for this long is reported, and a context that claims to run is restarted. */
const SPEAKER_TIMEOUT_MS = 1500;
/** That of ConnectOptions.maxAudioDelay. */
const DEFAULT_MAX_AUDIO_DELAY_MS = 25_000;

/** What the graph needs to know about the media elements. */
export interface SoundPlayers {
  listElements(): HTMLMediaElement[];
  /** Whether an element that should play sound does not. */
  isSoundBlocked(): boolean;
}

/**
 * Connects the microphone and the audio track of `remoteStream` to the audio worklet, which exchanges samples
 * with the worker directly, and keeps them running. It runs on the page's thread.
 */
export class AudioGraph {
  private readonly context: AudioContext = createContext();
  private readonly output = new MediaStreamAudioDestinationNode(this.context, { channelCount: 1 });
  private readonly speaker = new DirectSpeaker(this.context);
  private readonly microphone = new MicrophoneInput(this.context);
  private expectsMicrophone: boolean = false;
  private silence: MediaStreamAudioDestinationNode | undefined;
  /** The context's time at the last check, and the numbers of consecutive checks that have found a fault. */
  private checkedTime: number = 0;
  private stoppedCheckCount: number = 0;
  private silentCheckCount: number = 0;
  private timer: ReturnType<typeof setInterval> | undefined;
  private readonly resumeContext = (): void => {
    if (this.speaker.mayResumeContext()) this.context.resume().catch(ignoreClosure);
  };

  constructor() {
    for (const name of ACTIVATION_EVENTS) addEventListener(name, this.resumeContext, true);
  }

  /** `workerPort` leads to the worker's WorkerAudio. */
  async startWorklet(workerPort: MessagePort, maxAudioDelay: number): Promise<void> {
    const processorOptions: WorkletOptions = { maxBacklogMs: maxAudioDelay || DEFAULT_MAX_AUDIO_DELAY_MS };
    const worklet = await loadWorklet(this.context, processorOptions);
    worklet.port.postMessage(workerPort, [workerPort]);
    this.microphone.output.connect(worklet).connect(this.output);
    worklet.connect(this.speaker.input);
  }

  /** Calls `reportState` with each change. */
  startChecks(players: SoundPlayers, reportState: (state: AudioDeviceState) => unknown): void {
    let reportedText = "";
    this.timer = setInterval((): void => {
      const state = this.checkDevices(players);
      const text = JSON.stringify(state);
      if (text !== reportedText) reportState(state);
      reportedText = text;
    }, CHECK_INTERVAL_MS);
  }

  getRemoteTrack(): MediaStreamTrack {
    return this.output.stream.getTracks()[0] as MediaStreamTrack;
  }

  /** With `isExpected`, the lack of a track is reported like a dead microphone. */
  setMicrophone(track: MediaStreamTrack | undefined, isExpected: boolean): void {
    // A page that captures may play.
    this.resumeContext();
    this.expectsMicrophone = isExpected || track !== undefined;
    if (track === this.microphone.track) return;
    this.microphone.setTrack(track);
    if (track) this.speaker.reopenDevice();
  }

  applySettings({ local }: Settings): void {
    this.microphone.setMuted(local.muted);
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
    clearInterval(this.timer);
    this.speaker.close();
    this.context.close().catch(ignoreClosure);
  }

  private checkDevices(players: SoundPlayers): AudioDeviceState {
    const { context } = this;
    const { track } = this.microphone;
    const maxCheckCount = Math.ceil(SPEAKER_TIMEOUT_MS / CHECK_INTERVAL_MS);
    const isRendering = context.currentTime > this.checkedTime;
    this.checkedTime = context.currentTime;
    this.stoppedCheckCount = isRendering ? 0 : this.stoppedCheckCount + 1;
    this.silentCheckCount =
      isRendering && !players.isSoundBlocked() && !this.speaker.isStalled() ? 0 : this.silentCheckCount + 1;
    if (context.state === "running" && this.stoppedCheckCount % maxCheckCount === maxCheckCount - 1) {
      this.speaker.reopenDevice();
      context.suspend().then(this.resumeContext, ignoreClosure);
    }
    // Each refusal by the autoplay policy prints a warning.
    const mayPlay = context.currentTime > 0 || track !== undefined || navigator.userActivation.hasBeenActive;
    if (context.state !== "running" && mayPlay) this.resumeContext();
    if (isRendering) this.microphone.checkBuffer();
    this.speaker.followElements(players.listElements());
    return {
      expectsMicrophone: this.expectsMicrophone,
      isMicrophoneLive: track?.readyState === "live" && !track.muted,
      isSpeakerStalled: this.silentCheckCount >= maxCheckCount,
      inputLatencyMs: Math.round(this.microphone.getLatency()),
      outputLatencyMs: this.speaker.getLatency(),
    };
  }
}
