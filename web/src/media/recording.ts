import { ignoreClosure } from "../streams.js";
import { Display } from "./display.js";
import { drawPictureMark } from "./picture-mark.js";
import type { FrameSize } from "./resolution.js";

const FRAME_RATE = 15;
const MAX_LENGTH = 4096;
const RESUME_INTERVAL_MS = 500;
/** Chromium then renders without a speaker, so that the loss of one does not stop the recording. */
const CONTEXT_OPTIONS = { sinkId: { type: "none" } } as AudioContextOptions;

/** What the call has at the moment. A muted microphone and a paused camera are absent. */
export interface RecordingSources {
  video: MediaStreamTrack | undefined;
  audio: MediaStreamTrack[];
  /** Says why the picture is not live, or is "". */
  mark: string;
}

/**
 * Mixes the voices of both users and repeats the call's picture at a constant size and rate. A container such as MP4
 * starts each track at its first sample, so only tracks that never pause stay in step. It runs on the page's thread.
 */
export class Recording {
  readonly stream: MediaStream;
  private readonly context = new AudioContext(CONTEXT_OPTIONS);
  private readonly mix = new MediaStreamAudioDestinationNode(this.context, { channelCount: 1 });
  private readonly voices = new Map<MediaStreamTrack, AudioNode>();
  private readonly display = new Display();
  private readonly writer: WritableStreamDefaultWriter<VideoFrame> | undefined = this.display.writable?.getWriter();
  private readonly canvas: OffscreenCanvas;
  private readonly video: HTMLVideoElement = Object.assign(document.createElement("video"), {
    muted: true,
    playsInline: true,
  });
  private videoTrack: MediaStreamTrack | undefined;
  private mark: string = "";
  private readonly resumeTimer: ReturnType<typeof setInterval>;

  /** `getSources` returns undefined once the session has closed. */
  constructor(
    { width, height }: FrameSize,
    private readonly getSources: () => RecordingSources | undefined,
  ) {
    this.canvas = new OffscreenCanvas(width, height);
    this.stream = new MediaStream([...this.mix.stream.getTracks(), this.display.track]);
    // A destination without a running source delivers no samples.
    const silence = new ConstantSourceNode(this.context, { offset: 0 });
    silence.connect(this.mix);
    silence.start();
    this.resumeTimer = setInterval((): void => {
      if (this.updateSources() && this.context.state !== "running") this.context.resume().catch(ignoreClosure);
    }, RESUME_INTERVAL_MS);
    this.updateSources();
    this.scheduleFrame(0);
  }

  static validateSize({ width, height }: FrameSize): void {
    if (![width, height].every((length: number): boolean => length > 0 && length <= MAX_LENGTH && length % 2 === 0)) {
      throw new RangeError(`galewright: recording size ${width}x${height}, expected even numbers up to ${MAX_LENGTH}`);
    }
  }

  /** Connects the current sources. It closes the recording and returns false if that has ended. */
  updateSources(): boolean {
    const tracks = [...this.mix.stream.getTracks(), this.display.track];
    const isInUse = tracks.some((track: MediaStreamTrack): boolean => track.readyState === "live");
    const sources = isInUse ? this.getSources() : undefined;
    this.mark = sources?.mark ?? "";
    if (sources?.video !== this.videoTrack) {
      this.videoTrack = sources?.video;
      this.video.srcObject = this.videoTrack ? new MediaStream([this.videoTrack]) : null;
    }
    for (const [track, node] of this.voices) {
      if (sources?.audio.includes(track)) continue;
      node.disconnect();
      this.voices.delete(track);
    }
    for (const track of sources?.audio ?? []) {
      if (this.voices.has(track)) continue;
      const node = this.context.createMediaStreamSource(new MediaStream([track]));
      node.connect(this.mix);
      this.voices.set(track, node);
    }
    if (!sources) {
      clearInterval(this.resumeTimer);
      for (const track of tracks) track.stop();
      this.context.close().catch(ignoreClosure);
    }
    return sources !== undefined;
  }

  /** The audio clock times the frames, because a hidden tab throttles timers. `time` is in seconds on that clock. */
  private scheduleFrame(time: number): void {
    const timer = new ConstantSourceNode(this.context, { offset: 0 });
    timer.onended = (): void => {
      timer.disconnect();
      if (!this.updateSources()) return;
      this.scheduleFrame(Math.max(time + 1 / FRAME_RATE, this.context.currentTime));
      this.writeFrame();
    };
    timer.connect(this.mix);
    timer.start();
    timer.stop(time);
  }

  private writeFrame(): void {
    const { canvas, video } = this;
    const context = canvas.getContext("2d", { alpha: false });
    context?.fillRect(0, 0, canvas.width, canvas.height);
    if (this.videoTrack && video.paused) video.play().catch(ignoreClosure);
    if (video.readyState >= video.HAVE_CURRENT_DATA) {
      const scale = Math.min(canvas.width / video.videoWidth, canvas.height / video.videoHeight);
      const [width, height] = [scale * video.videoWidth, scale * video.videoHeight];
      context?.drawImage(video, (canvas.width - width) / 2, (canvas.height - height) / 2, width, height);
    }
    if (context && this.mark) drawPictureMark(context, this.mark);
    const frame = new VideoFrame(canvas, { timestamp: Math.round(1000 * performance.now()) });
    if (this.writer) this.writer.write(frame).catch((): void => frame.close());
    else this.display.drawPicture(frame);
  }
}
