// Chromium's media elements delay a local track by 50 to 200 ms, and change its pitch by up to 10% to follow its clock.
// So there the AudioContext plays to the device itself, on behalf of the element. See journal/audio-devices.md.

/** Silences an element, and differs from the 0 that an application may set. */
const BYPASS_VOLUME = 1e-6;
/** A context with this sink is clocked by a timer, so it needs no device. */
const NO_SINK = { type: "none" } as const;
const RETRY_INTERVAL_MS = 1000;
/** The latency changes with each callback of the device, so it is rounded to this. */
const LATENCY_STEP_MS = 20;

type Sink = string | typeof NO_SINK;
type SinkContext = AudioContext & { setSinkId(sink: Sink): Promise<void> };

/** Only Chromium has both interfaces. */
const CAN_BYPASS: boolean = "MediaStreamTrackGenerator" in globalThis && "setSinkId" in AudioContext.prototype;

/**
 * At any rate but Opus's, Chromium's encoder resamples and holds each packet until the next block. Firefox cancels
 * only the echo of audio that is rendered at the device's own rate.
 */
export function createContext(): AudioContext {
  const options = { sampleRate: 48_000, sinkId: NO_SINK };
  return new AudioContext(CAN_BYPASS ? options : {});
}

/** An element with controls or with a volume of its own plays the track itself. */
function canBypassElement({ controls, volume }: HTMLMediaElement): boolean {
  return !controls && (volume === 1 || volume === BYPASS_VOLUME);
}

/** Plays `input` on the device of one media element, and follows that element's `muted` and `paused`. */
export class DirectSpeaker {
  readonly input: GainNode;
  private element: HTMLMediaElement | undefined;
  /** The sink that the context has, or undefined if it must be opened again. */
  private sink: Sink | undefined = NO_SINK;
  private retryAt: number = 0;
  private isSwitching: boolean = false;
  private hasDeviceFailed: boolean = false;
  private listeners = new AbortController();

  constructor(private readonly context: AudioContext) {
    this.input = new GainNode(context, { gain: 0 });
    if (CAN_BYPASS) this.input.connect(context.destination);
    context.addEventListener("error", (): void => {
      if (this.sink === NO_SINK) return;
      this.hasDeviceFailed = true;
      this.reopenDevice();
    });
  }

  /** `elements` play the remote track. Call it periodically. */
  followElements(elements: HTMLMediaElement[]): void {
    if (!CAN_BYPASS) return;
    const audible = elements.filter(({ muted }: HTMLMediaElement): boolean => !muted);
    const [element] = audible.length === 1 ? audible.filter(canBypassElement) : [];
    if (element !== this.element) this.setElement(element);
    void this.updateSink();
  }

  /** In milliseconds, or 0 if unknown. In Firefox, reading `outputLatency` can deadlock the page with the audio thread. */
  getLatency(): number {
    return CAN_BYPASS ? LATENCY_STEP_MS * Math.round((1000 * this.context.outputLatency) / LATENCY_STEP_MS) : 0;
  }

  isStalled(): boolean {
    return this.hasDeviceFailed && this.element !== undefined;
  }

  /** A context that resumes on a missing device gets a substitute that stays silent after the device has returned. */
  mayResumeContext(): boolean {
    return this.sink !== undefined && !this.isSwitching;
  }

  /** Android cancels only the echo of an output that was opened after the microphone. */
  reopenDevice(): void {
    if (this.sink === NO_SINK) return;
    this.sink = undefined;
    this.updateVolumes();
  }

  close(): void {
    this.setElement(undefined);
  }

  private setElement(element: HTMLMediaElement | undefined): void {
    this.listeners.abort();
    if (this.element?.volume === BYPASS_VOLUME) this.element.volume = 1;
    this.element = element;
    const { signal } = (this.listeners = new AbortController());
    for (const name of ["volumechange", "pause", "play"]) {
      element?.addEventListener(name, (): void => this.updateVolumes(), { signal });
    }
    this.updateVolumes();
  }

  /** The element plays the track itself until the context has its device. */
  private updateVolumes(): void {
    const { element } = this;
    const isBypassed =
      element !== undefined && canBypassElement(element) && this.sink === element.sinkId && !this.isSwitching;
    if (element && canBypassElement(element)) element.volume = isBypassed ? BYPASS_VOLUME : 1;
    this.input.gain.value = Number(isBypassed && !element.muted && !element.paused);
  }

  /** A device is opened again by way of NO_SINK. */
  private async updateSink(): Promise<void> {
    const sink = this.sink === undefined ? NO_SINK : (this.element?.sinkId ?? NO_SINK);
    if (this.isSwitching || sink === this.sink || (this.sink === NO_SINK && performance.now() < this.retryAt)) return;
    const previous = this.sink;
    [this.sink, this.isSwitching] = [sink, true];
    try {
      // On Linux, only this makes Chromium notice a new device.
      if (sink !== NO_SINK) await navigator.mediaDevices.enumerateDevices();
      await (this.context as SinkContext).setSinkId(sink);
      if (sink !== NO_SINK && this.sink === sink) this.hasDeviceFailed = false;
    } catch {
      this.sink = previous === NO_SINK ? NO_SINK : undefined;
      this.hasDeviceFailed = true;
    }
    if (this.hasDeviceFailed) this.retryAt = performance.now() + RETRY_INTERVAL_MS;
    this.isSwitching = false;
    this.updateVolumes();
  }
}
