/** Exceeds what the buffers between a microphone and the graph hold beyond the latency that its track states. */
const UNMUTE_MARGIN_MS = 80;
/** The most time that the context may lose, beyond two of its own buffers, before the track's buffer is emptied. */
const MAX_LOST_TIME_MS = 10;
/** The context's clock advances in steps, so the least of this many readings counts. */
const READING_COUNT = 5;

/** Brings the published audio track into the graph, with a known delay. */
export class MicrophoneInput {
  readonly output: GainNode;
  track: MediaStreamTrack | undefined;
  private source: AudioNode | undefined;
  private isMuted: boolean = false;
  /** The page's time less the context's: the newest readings, and the least since `source` was created. */
  private clockOffsets: number[] = [];
  private minClockOffset: number = Infinity;

  constructor(private readonly context: AudioContext) {
    this.output = new GainNode(context, { channelCount: 1, channelCountMode: "explicit" });
  }

  setTrack(track: MediaStreamTrack | undefined): void {
    this.track = track;
    this.replaceSource();
  }

  /** Keeps muted sound out of the encoder, whose state would carry it into the first packets after the mute. */
  setMuted(isMuted: boolean): void {
    if (isMuted === this.isMuted) return;
    this.isMuted = isMuted;
    const { context, output } = this;
    output.gain.cancelScheduledValues(0).setValueAtTime(0, 0);
    if (isMuted) return;
    this.replaceSource();
    output.gain.setValueAtTime(
      1,
      context.currentTime + context.baseLatency + (this.getLatency() + UNMUTE_MARGIN_MS) / 1000,
    );
  }

  /** In milliseconds. */
  getLatency(): number {
    const settings: MediaTrackSettings & { latency?: number } = this.track?.getSettings() ?? {};
    return 1000 * (settings.latency ?? 0);
  }

  /**
   * Call it periodically. What the track delivers while the context misses its deadlines stays in the source's
   * buffer, where it would delay all later sound.
   */
  checkBuffer(): void {
    const offset = performance.now() - 1000 * this.context.currentTime;
    this.clockOffsets = [offset, ...this.clockOffsets.slice(0, READING_COUNT - 1)];
    this.minClockOffset = Math.min(this.minClockOffset, offset);
    const lostMs = Math.min(...this.clockOffsets) - this.minClockOffset;
    if (lostMs > MAX_LOST_TIME_MS + 2000 * this.context.baseLatency) this.replaceSource();
  }

  private replaceSource(): void {
    this.source?.disconnect();
    this.source = this.track && this.context.createMediaStreamSource(new MediaStream([this.track]));
    this.source?.connect(this.output);
    this.clockOffsets = [];
    this.minClockOffset = performance.now() - 1000 * this.context.currentTime;
  }
}
