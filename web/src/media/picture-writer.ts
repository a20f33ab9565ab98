import { ignoreClosure } from "../streams.js";

/** The size of the black picture that an element gets before the call's first: that of the default camera. */
const BLANK_SIZE = { codedWidth: 1280, codedHeight: 720 };

function createBlankPicture(): VideoFrame {
  const pixels = new Uint8Array(4 * BLANK_SIZE.codedWidth * BLANK_SIZE.codedHeight);
  return new VideoFrame(pixels, { ...BLANK_SIZE, format: "RGBX", timestamp: 0 });
}

/** Writes one picture at a time, and keeps only the newest of those that wait for a busy page. */
export class PictureWriter {
  private isWriting: boolean = false;
  private newest: VideoFrame | undefined;
  /** Is set while `newest` has yet to be written. */
  private onWritten: (() => void) | undefined;

  constructor(private readonly write: (picture: VideoFrame) => Promise<void>) {}

  /** Takes over `picture`. `onWritten` is not called if a newer picture replaces it first. */
  writePicture(picture: VideoFrame, onWritten: () => void): void {
    this.newest?.close();
    this.newest = picture;
    this.onWritten = onWritten;
    if (!this.isWriting) void this.flushPictures();
  }

  /** Writes the newest picture again, or a black one before the first. */
  repeatPicture(): void {
    if (!this.isWriting) this.writePicture(this.newest?.clone() ?? createBlankPicture(), ignoreClosure);
  }

  close(): void {
    this.newest?.close();
    this.newest = undefined;
  }

  private async flushPictures(): Promise<void> {
    this.isWriting = true;
    while (this.newest && this.onWritten) {
      const { onWritten } = this;
      this.onWritten = undefined;
      // The track's timestamps must keep rising when the other peer restarts with another clock.
      const picture = new VideoFrame(this.newest, { timestamp: Math.round(1000 * performance.now()) });
      await this.write(picture).then(onWritten, ignoreClosure);
      picture.close();
    }
    this.isWriting = false;
  }
}
