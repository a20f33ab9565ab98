/** A canvas track delivers a picture only when it is drawn, which a hidden tab or a loading element misses. */
const REDRAW_INTERVAL_MS = 250;

/** The technician's own picture: the camera's, or a still one during a pause. */
export class Preview {
  private camera: MediaStreamTrack | undefined;
  private still: MediaStreamTrack | undefined;
  private redrawTimer: ReturnType<typeof setInterval> | undefined;
  private isPaused: boolean = false;

  constructor(private readonly video: HTMLVideoElement) {
    video.addEventListener("playing", (): void => {
      if (this.isPaused) video.requestVideoFrameCallback((): void => this.updateElement());
    });
  }

  setCamera(track: MediaStreamTrack | undefined): void {
    this.camera = track;
    this.updateElement();
  }

  /** A pause keeps the current picture, or the camera's first, until `showStillPicture` replaces it. */
  setPaused(isPaused: boolean): void {
    this.isPaused = isPaused;
    if (!isPaused) this.releaseStillPicture();
    this.updateElement();
  }

  /** Shows `picture` until the pause ends. */
  showStillPicture(picture: ImageBitmap): void {
    this.releaseStillPicture();
    const canvas = Object.assign(document.createElement("canvas"), { width: picture.width, height: picture.height });
    const context = canvas.getContext("2d", { alpha: false });
    [this.still] = canvas.captureStream().getTracks();
    this.updateElement();
    context?.drawImage(picture, 0, 0);
    this.redrawTimer = setInterval((): void => context?.drawImage(canvas, 0, 0), REDRAW_INTERVAL_MS);
  }

  private releaseStillPicture(): void {
    clearInterval(this.redrawTimer);
    this.still?.stop();
    this.still = undefined;
  }

  private updateElement(): void {
    const { video } = this;
    if (this.isPaused && !this.still && video.readyState >= video.HAVE_CURRENT_DATA) return video.pause();
    const track = this.still ?? this.camera;
    const stream = video.srcObject as MediaStream | null;
    if (!stream || stream.getTracks()[0] !== track) video.srcObject = new MediaStream(track ? [track] : []);
    else if (video.paused && video.readyState > video.HAVE_NOTHING) video.play().catch(console.warn);
  }
}
