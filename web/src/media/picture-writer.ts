import { ignoreClosure } from "../streams.js";

/** Writes one picture at a time, and keeps only the newest of those that wait for a busy page. */
export class PictureWriter {
  private isWriting: boolean = false;
  private waiting: VideoFrame | undefined;

  constructor(private readonly write: (picture: VideoFrame) => Promise<void>) {}

  writePicture(picture: VideoFrame): void {
    this.waiting?.close();
    // The track's timestamps must keep rising when the other peer restarts with another clock.
    this.waiting = new VideoFrame(picture, { timestamp: Math.round(1000 * performance.now()) });
    picture.close();
    if (!this.isWriting) void this.flushPictures();
  }

  private async flushPictures(): Promise<void> {
    this.isWriting = true;
    while (this.waiting) {
      const picture = this.waiting;
      this.waiting = undefined;
      await this.write(picture).catch(ignoreClosure);
      picture.close();
    }
    this.isWriting = false;
  }
}
