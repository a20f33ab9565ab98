import { transfer, type Remote } from "comlink";
import { ignoreClosure } from "../streams.js";
import type { VideoSender } from "./video-sender.js";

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
  /** Plays the track in a browser that has no track processor on this thread. */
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
    this.reportMute();
    this.video.srcObject = null;
    void this.sender.stopCapture();
    if (!track) return;
    if ("MediaStreamTrackProcessor" in globalThis) {
      const { readable }: { readable: ReadableStream<VideoFrame> } = new MediaStreamTrackProcessor({ track });
      void this.sender.startReading(transfer(readable, [readable]));
    } else {
      this.video.srcObject = new MediaStream([track]);
      void this.sender.startSampling();
    }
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
