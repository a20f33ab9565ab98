import { transfer, type Remote } from "comlink";
import { ignoreClosure } from "../streams.js";
import type { VideoSender } from "./video-sender.js";

/** Gives the worker the frames of the published video track. It runs on the page's thread. */
export class Camera {
  private track: MediaStreamTrack | undefined;
  /** Plays the track in a browser that has no track processor on this thread. */
  private readonly video: HTMLVideoElement = Object.assign(document.createElement("video"), {
    muted: true,
    playsInline: true,
  });

  constructor(private readonly sender: Remote<VideoSender>) {}

  setTrack(track: MediaStreamTrack | undefined): void {
    if (track === this.track) return;
    this.track = track;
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
    const frame = new VideoFrame(video, { timestamp: 0 });
    return transfer(frame, [frame]);
  }
}
