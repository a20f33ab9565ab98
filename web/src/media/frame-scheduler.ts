/** Waiting never makes the gap between two frames longer than this. After 300 ms the engine suspects the decoder. */
const MAX_FRAME_GAP_MS = 200;

/**
 * Delays encoded frames, in order, until their sound plays. They wait before the decoder, because a hardware decoder
 * has few output buffers, and so that the engine's evidence of health has the age of the picture on the screen.
 */
export class FrameScheduler {
  private readonly frames: { releaseFrame: () => void; dueAt: number }[] = [];
  private newestDueAt: number = -Infinity;
  private timer: ReturnType<typeof setTimeout> | undefined;

  scheduleFrame(releaseFrame: () => void, delayMs: number): void {
    const now = performance.now();
    this.newestDueAt = Math.max(this.newestDueAt, now, Math.min(now + delayMs, this.newestDueAt + MAX_FRAME_GAP_MS));
    if (this.frames.push({ releaseFrame, dueAt: this.newestDueAt }) === 1) this.releaseDueFrames();
  }

  discardFrames(): void {
    clearTimeout(this.timer);
    this.frames.length = 0;
  }

  private releaseDueFrames(): void {
    for (let oldest = this.frames[0]; oldest; oldest = this.frames[0]) {
      const remainingMs = oldest.dueAt - performance.now();
      if (remainingMs >= 1) return void (this.timer = setTimeout((): void => this.releaseDueFrames(), remainingMs));
      this.frames.shift();
      oldest.releaseFrame();
    }
  }
}
