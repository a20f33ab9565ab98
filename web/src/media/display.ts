/** The MediaStreamTrack of a received track, which stays the same while it is subscribed. It runs on the page's thread. */
export class Display {
  readonly track: MediaStreamTrack;
  /** Lets the worker write pictures to the track. Without it, the worker calls `drawPicture`. */
  readonly writable: WritableStream<VideoFrame> | undefined;
  private readonly context: CanvasRenderingContext2D | null = null;

  constructor() {
    if ("MediaStreamTrackGenerator" in globalThis) {
      const generator = new MediaStreamTrackGenerator<VideoFrame>({ kind: "video" });
      this.track = generator;
      this.writable = generator.writable;
    } else {
      const canvas = document.createElement("canvas");
      this.context = canvas.getContext("2d", { alpha: false });
      this.track = canvas.captureStream().getTracks()[0] as MediaStreamTrack;
    }
  }

  drawPicture(picture: VideoFrame): void {
    const { displayWidth: width, displayHeight: height } = picture;
    const canvas = this.context?.canvas;
    if (canvas && (canvas.width !== width || canvas.height !== height)) Object.assign(canvas, { width, height });
    this.context?.drawImage(picture, 0, 0);
  }
}
