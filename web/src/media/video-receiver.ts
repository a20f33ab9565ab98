import { CAMERA_TRACK, type FrameHeader, type VideoInputs } from "../engine-api/video.js";
import { FrameScheduler } from "./frame-scheduler.js";
import type { FrameSize } from "./resolution.js";
import { FrameDecoder } from "./video-decoder.js";

/** A frame that waits for its sound enters the decoder at least this long before it is too old to prove health. */
const FRESHNESS_MARGIN_MS = 150;

/** Decodes the frames that the engine releases, and reports each picture back to it. It runs in the worker. */
export class VideoReceiver {
  private readonly decoder = new FrameDecoder((hasFailed: boolean): void => {
    if (hasFailed) this.resetDecoder();
    this.reportLoss(false);
  });
  private readonly thumbnailDecoder = new FrameDecoder((): void => this.reportLoss(true));
  private size: FrameSize = { width: 0, height: 0 };
  private readonly scheduler = new FrameScheduler();
  /** Frames are numbered as they are submitted, because one decoder can overtake the other. */
  private submittedCount: number = 0;
  private displayedIndex: number = 0;

  /** `displayPicture` must close the picture. `synchronizeFrame` returns the milliseconds that a frame should wait. */
  constructor(
    private readonly enterEngine: () => Pick<VideoInputs, "frameDecoded" | "decodeFailed">,
    private readonly displayPicture: (picture: VideoFrame, onWritten: () => void) => void,
    private readonly synchronizeFrame: (capturedAt: number) => number,
    private readonly trackId: number = CAMERA_TRACK,
  ) {}

  getSize(): FrameSize {
    return this.size;
  }

  /** The engine calls this, so it must not call the engine before it returns. */
  decodeFrame(pathId: number, header: FrameHeader, payload: Uint8Array, remainingFreshnessMs: number): void {
    const delayMs = Math.min(this.synchronizeFrame(header.capturedAt), remainingFreshnessMs - FRESHNESS_MARGIN_MS);
    this.scheduler.scheduleFrame((): void => this.submitFrame(pathId, header, payload), delayMs);
  }

  resetDecoder(): void {
    this.scheduler.discardFrames();
    this.decoder.closeDecoder();
    this.thumbnailDecoder.closeDecoder();
  }

  private submitFrame(pathId: number, header: FrameHeader, payload: Uint8Array): void {
    const index = this.submittedCount++;
    const decoder = header.thumbnail ? this.thumbnailDecoder : this.decoder;
    decoder.decodeFrame(header, payload, (picture: VideoFrame): void => {
      const hidden = header.hidden || index < this.displayedIndex;
      const reportFrame = (): void => this.enterEngine().frameDecoded(pathId, { ...header, hidden });
      if (hidden) {
        picture.close();
        return reportFrame();
      }
      this.displayedIndex = index;
      this.size = { width: picture.displayWidth, height: picture.displayHeight };
      this.displayPicture(picture, reportFrame);
    });
  }

  private reportLoss(isThumbnail: boolean): void {
    queueMicrotask((): void => this.enterEngine().decodeFailed(isThumbnail, this.trackId));
  }
}
