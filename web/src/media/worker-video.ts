import { proxy, transfer, type ProxyMarked, type Remote } from "comlink";
import {
  CAMERA_TRACK,
  type FrameHeader,
  type VideoCommands,
  type VideoInputs,
  type VideoPageApi,
} from "../engine-api/video.js";
import type { EngineConfig } from "../engine-module.js";
import { canDecodeAv1 } from "./codecs.js";
import { PictureWriter } from "./picture-writer.js";
import type { FrameSize } from "./resolution.js";
import { VideoReceiver } from "./video-receiver.js";
import { VideoSender } from "./video-sender.js";

/** Takes the frames of one received track to its Display. */
interface TrackOutput {
  receiver: VideoReceiver;
  writer: PictureWriter;
}

/** The video pipelines of all tracks in the engine's worker. Its other half is PageVideo. */
export class WorkerVideo implements VideoCommands {
  /** That of the camera. */
  readonly sender: VideoSender & ProxyMarked;
  private readonly cameraOutput: TrackOutput;
  private readonly senders = new Map<number, VideoSender>();
  private readonly outputs = new Map<number, TrackOutput>();

  /** `synchronizeFrame` returns the milliseconds that a received frame of the camera should wait for its sound. */
  constructor(
    private readonly enterEngine: () => VideoInputs,
    private readonly config: EngineConfig,
    private readonly page: Remote<VideoPageApi>,
    display: WritableStream<VideoFrame> | undefined,
    synchronizeFrame: (capturedAt: number) => number,
  ) {
    this.cameraOutput = this.addOutput(CAMERA_TRACK, display, synchronizeFrame);
    this.sender = this.addSender(CAMERA_TRACK, config.video);
  }

  getSize(): FrameSize {
    return (this.config.role === "field" ? this.sender : this.cameraOutput.receiver).getSize();
  }

  async announceDecoders(appliesColorSpace: boolean): Promise<void> {
    if (appliesColorSpace) this.enterEngine().announceColorSpace();
    if (await canDecodeAv1()) this.enterEngine().announceAv1();
  }

  decodeFrame(pathId: number, header: FrameHeader, payload: Uint8Array, remainingFreshnessMs: number): void {
    this.outputs.get(header.track)?.receiver.decodeFrame(pathId, header, payload, remainingFreshnessMs);
  }

  resetDecoder(): void {
    for (const { receiver } of this.outputs.values()) receiver.resetDecoder();
  }

  setPlayerStalled(isStalled: boolean, trackId: number): void {
    this.enterEngine().setPlayerStalled(isStalled, trackId);
  }

  setInBackground(isInBackground: boolean): void {
    this.enterEngine().setInBackground(isInBackground);
  }

  repeatPicture(trackId: number): void {
    this.outputs.get(trackId)?.writer.repeatPicture();
  }

  /** Returns the ID of the track, for `addSender`. */
  publishTrack(label: string, isScreen: boolean, options: EngineConfig["video"]): number {
    const result = this.enterEngine().publishTrack(label, isScreen, options);
    if (result instanceof Error) throw result;
    return result;
  }

  addSender(trackId: number, options: EngineConfig["video"]): VideoSender & ProxyMarked {
    const sampleCamera = (): Promise<VideoFrame | null> => this.page.sampleCamera(trackId);
    const sender = new VideoSender(this.enterEngine, options, sampleCamera, trackId);
    this.senders.set(trackId, sender);
    return proxy(sender);
  }

  unpublishTrack(trackId: number): void {
    this.senders.get(trackId)?.close();
    this.senders.delete(trackId);
    this.enterEngine().unpublishTrack(trackId);
  }

  subscribeTrack(trackId: number, display: WritableStream<VideoFrame> | undefined): void {
    this.addOutput(trackId, display, (): number => 0);
    this.enterEngine().subscribeTrack(trackId);
  }

  unsubscribeTrack(trackId: number): void {
    this.outputs.get(trackId)?.receiver.resetDecoder();
    this.outputs.get(trackId)?.writer.close();
    this.outputs.delete(trackId);
    this.enterEngine().unsubscribeTrack(trackId);
  }

  setMainTrack(trackId: number): void {
    this.enterEngine().setMainTrack(trackId);
  }

  private addOutput(
    trackId: number,
    display: WritableStream<VideoFrame> | undefined,
    synchronizeFrame: (capturedAt: number) => number,
  ): TrackOutput {
    const [page, track] = [this.page, display?.getWriter()];
    const writer = new PictureWriter(
      (picture: VideoFrame): Promise<void> =>
        track?.write(picture) ?? page.drawPicture(transfer(picture, [picture]), trackId),
    );
    let hasPicture = false;
    const displayPicture = (picture: VideoFrame, onWritten: () => void): void => {
      const notification = page.pictureChanged(trackId);
      // An attached element gets the track only now, and has missed this picture.
      if (!hasPicture) void notification.then((): void => this.repeatPicture(trackId));
      hasPicture = true;
      writer.writePicture(picture, onWritten);
    };
    const output = { writer, receiver: new VideoReceiver(this.enterEngine, displayPicture, synchronizeFrame, trackId) };
    this.outputs.set(trackId, output);
    return output;
  }
}
