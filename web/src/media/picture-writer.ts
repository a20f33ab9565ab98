import { ignoreClosure } from "../streams.js";

/** The longest that a picture waits for its sound. A hardware decoder has few buffers, and video should stay prompt. */
const MAX_DELAY_MS = 60;
/** A picture after a longer gap ends a freeze, and does not wait. */
const FREEZE_GAP_MS = 250;

/** Writes one picture at a time, and keeps only the newest of those that wait for a busy page. */
export class PictureWriter {
  private readonly scheduled: VideoFrame[] = [];
  private isWriting: boolean = false;
  private dueAt: number = -Infinity;
  private waiting: VideoFrame | undefined;

  constructor(private readonly write: (picture: VideoFrame) => Promise<void>) {}

  schedulePicture(picture: VideoFrame, delayMs: number): void {
    const now = performance.now();
    const maxDelayMs = now - this.dueAt > FREEZE_GAP_MS ? 0 : MAX_DELAY_MS;
    this.dueAt = Math.max(this.dueAt, now, now + Math.min(delayMs, maxDelayMs));
    // The track's timestamps must keep rising when the other peer restarts with another clock.
    this.scheduled.push(new VideoFrame(picture, { timestamp: Math.round(1000 * this.dueAt) }));
    picture.close();
    setTimeout((): void => this.writePicture(this.scheduled.shift()), this.dueAt - now);
  }

  private writePicture(picture: VideoFrame | undefined): void {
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
