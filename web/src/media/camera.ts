import { transfer, type Remote } from "comlink";
import { sleep } from "../loading.js";
import { ignoreClosure } from "../streams.js";
import type { VideoSender } from "./video-sender.js";

const CHECK_INTERVAL_MS = 400;
/** A track processor is given up if it withholds the track's frames for this many checks. */
const MAX_STARVED_CHECK_COUNT = 3;

/**
 * WebKit, and Firefox on a phone, keep a camera's rotation out of a VideoFrame, but apply it when they draw a video
 * element. Firefox on a computer has no rotated cameras, and is spared the cost.
 */
function hidesRotation(): boolean {
  const isDesktopFirefox = "mozInnerScreenX" in globalThis && navigator.maxTouchPoints === 0;
  return !("rotation" in VideoFrame.prototype) && !isDesktopFirefox;
}

/** Gives the worker the frames of the published video track. It runs on the page's thread. */
export class Camera {
  private track: MediaStreamTrack | undefined;
  /** Identifies the current track, even if an earlier one is published again. */
  private trackCount: number = 0;
  /** Plays the track if no track processor on this thread can read it. */
  private readonly video: HTMLVideoElement = Object.assign(document.createElement("video"), {
    muted: true,
    playsInline: true,
  });
  private readonly canvas: OffscreenCanvas | undefined = hidesRotation() ? new OffscreenCanvas(1, 1) : undefined;
  private readonly reportMute = (): void => void this.sender.setTrackMuted(this.track?.muted ?? false);

  constructor(private readonly sender: Remote<VideoSender>) {}

  setTrack(track: MediaStreamTrack | undefined): void {
    if (track === this.track) return;
    for (const name of ["mute", "unmute"]) {
      this.track?.removeEventListener(name, this.reportMute);
      track?.addEventListener(name, this.reportMute);
    }
    this.track = track;
    this.trackCount++;
    this.reportMute();
    this.video.srcObject = null;
    void this.sender.stopCapture();
    if (!track) return;
    if ("MediaStreamTrackProcessor" in globalThis) {
      const { readable }: { readable: ReadableStream<VideoFrame> } = new MediaStreamTrackProcessor({ track });
      void this.sender.startReading(transfer(readable, [readable]), Boolean(track.getSettings().groupId));
      void this.watchProcessor(track);
    } else {
      this.startSampling(track);
    }
  }

  private startSampling(track: MediaStreamTrack): void {
    this.video.srcObject = new MediaStream([track]);
    void this.sender.startSampling();
  }

  /**
   * A frame that arrives while Chromium moves the processor's stream to the worker stays open until a garbage
   * collection. Two open frames stop every processor of that device, but not a video element.
   */
  private async watchProcessor(track: MediaStreamTrack): Promise<void> {
    const { trackCount } = this;
    let [readCount, deliveredCount, starvedCheckCount] = [-1, 0, 0];
    while (starvedCheckCount < MAX_STARVED_CHECK_COUNT) {
      await sleep(CHECK_INTERVAL_MS);
      const [newDeliveredCount, newReadCount] = [track.stats?.deliveredFrames ?? 0, await this.sender.getReadCount()];
      if (trackCount !== this.trackCount) return;
      if (newReadCount !== readCount)
        [readCount, deliveredCount, starvedCheckCount] = [newReadCount, track.stats?.deliveredFrames ?? 0, 0];
      else if (newDeliveredCount > deliveredCount) starvedCheckCount++;
    }
    void this.sender.stopCapture();
    this.startSampling(track);
  }

  /** Returns the current picture, or null if the camera delivers none. */
  sampleFrame(): VideoFrame | null {
    const { track, video } = this;
    if (track?.readyState !== "live" || track.muted) return null;
    if (video.paused) video.play().catch(ignoreClosure);
    if (video.readyState < video.HAVE_CURRENT_DATA) return null;
    const frame = new VideoFrame(this.drawUpright() ?? video, { timestamp: 0 });
    return transfer(frame, [frame]);
  }

  private drawUpright(): OffscreenCanvas | undefined {
    const { canvas, video } = this;
    const { videoWidth: width, videoHeight: height } = video;
    if (canvas && (canvas.width !== width || canvas.height !== height)) Object.assign(canvas, { width, height });
    canvas?.getContext("2d", { alpha: false })?.drawImage(video, 0, 0, width, height);
    return canvas;
  }
}
