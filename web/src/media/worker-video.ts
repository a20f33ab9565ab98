import { proxy, transfer, type ProxyMarked, type Remote } from "comlink";
import type { VideoInputs, VideoPageApi } from "../engine-api/video.js";
import type { EngineConfig } from "../engine-module.js";
import { PictureWriter } from "./picture-writer.js";
import type { FrameSize } from "./resolution.js";
import { VideoReceiver } from "./video-receiver.js";
import { VideoSender } from "./video-sender.js";

/** The video pipeline in the engine's worker. Its other half is PageVideo. */
export class WorkerVideo {
  readonly sender: VideoSender & ProxyMarked;
  readonly receiver: VideoReceiver;
  private readonly writer: PictureWriter;
  private hasPicture: boolean = false;

  /** `synchronizeFrame` returns the milliseconds that a received frame should wait for its sound. */
  constructor(
    private readonly enterEngine: () => VideoInputs,
    private readonly config: EngineConfig,
    page: Remote<VideoPageApi>,
    display: WritableStream<VideoFrame> | undefined,
    synchronizeFrame: (capturedAt: number) => number,
  ) {
    const track = display?.getWriter();
    this.writer = new PictureWriter(
      (picture: VideoFrame): Promise<void> => track?.write(picture) ?? page.drawPicture(transfer(picture, [picture])),
    );
    const displayPicture = (picture: VideoFrame, onWritten: () => void): void => {
      const notification = page.pictureChanged();
      // An attached element gets the track only now, and has missed this picture.
      if (!this.hasPicture) void notification.then((): void => this.repeatPicture());
      this.hasPicture = true;
      this.writer.writePicture(picture, onWritten);
    };
    this.receiver = new VideoReceiver(enterEngine, displayPicture, synchronizeFrame);
    this.sender = proxy(new VideoSender(enterEngine, config.video, page.sampleCamera));
  }

  getSize(): FrameSize {
    return (this.config.role === "field" ? this.sender : this.receiver).getSize();
  }

  announceColorSpace(): void {
    this.enterEngine().announceColorSpace();
  }

  setPlayerStalled(isStalled: boolean): void {
    this.enterEngine().setPlayerStalled(isStalled);
  }

  repeatPicture(): void {
    this.writer.repeatPicture();
  }
}
