import { ignoreClosure } from "../streams.js";

/** Writes one picture at a time, and keeps only the newest of those that wait for a busy page. */
export class PictureWriter {
  private isWriting: boolean = false;
  private waiting: VideoFrame | undefined;

  constructor(private readonly write: (picture: VideoFrame) => Promise<void>) {}

  writePicture(picture: VideoFrame): void {
    this.waiting?.close();
    this.waiting = picture;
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
