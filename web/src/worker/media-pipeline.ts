import type { Remote } from "comlink";
import type { Engine, PageApi } from "../engine-module.js";
import { VideoReceiver } from "./video-receiver.js";

/** The options of an RTCRtpScriptTransform. */
export interface TransformOptions {
  pathId: number;
  stream: "outgoing-video" | "incoming-video" | "incoming-audio";
}

/** A stream ends with an error when its path closes, which the engine already knows. */
function ignoreClosure(): void {
  return;
}

function pipeFrames<Frame>(transformer: ReadableWritablePair<Frame, Frame>, mapFrame: (frame: Frame) => Frame[]): void {
  const transform = (frame: Frame, controller: TransformStreamDefaultController<Frame>): void => {
    for (const result of mapFrame(frame)) controller.enqueue(result);
  };
  transformer.readable.pipeThrough(new TransformStream({ transform })).pipeTo(transformer.writable).catch(ignoreClosure);
}

/** Shows the engine every encoded frame and decoded picture, and merges the pictures of all paths into one track. */
export class MediaPipeline {
  private readonly receivers = new Map<number, VideoReceiver>();
  private readonly display: WritableStreamDefaultWriter<VideoFrame>;
  private audiblePathId: number = 0;

  constructor(
    private readonly enterEngine: () => Engine,
    private readonly page: Remote<PageApi>,
    display: WritableStream<VideoFrame>,
  ) {
    this.display = display.getWriter();
  }

  attachTransformer(transformer: RTCRtpScriptTransformer): void {
    const { pathId, stream } = transformer.options as TransformOptions;
    switch (stream) {
      case "outgoing-video":
        return pipeFrames(transformer, (frame: RTCEncodedVideoFrame): RTCEncodedVideoFrame[] => this.appendHeader(pathId, frame));
      case "incoming-audio":
        return pipeFrames(transformer, (frame: RTCEncodedAudioFrame): RTCEncodedAudioFrame[] =>
          this.acceptAudio(pathId) ? [frame] : [],
        );
      case "incoming-video": {
        const receiver = new VideoReceiver(pathId, this.enterEngine);
        this.receivers.set(pathId, receiver);
        return pipeFrames(transformer, (frame: RTCEncodedVideoFrame): RTCEncodedVideoFrame[] => receiver.receiveFrame(frame));
      }
    }
  }

  /** Resolves when the path's video track has ended. */
  async displayPictures(pathId: number, pictures: ReadableStream<VideoFrame>): Promise<void> {
    const write = async (picture: VideoFrame): Promise<void> => {
      if (this.receivers.get(pathId)?.reportPicture(picture.metadata().rtpTimestamp ?? NaN)) {
        void this.page.pictureChanged();
        await this.display.write(picture).catch(ignoreClosure);
      }
      picture.close();
    };
    await pictures.pipeTo(new WritableStream({ write })).catch(ignoreClosure);
    this.receivers.delete(pathId);
  }

  private appendHeader(pathId: number, frame: RTCEncodedVideoFrame): RTCEncodedVideoFrame[] {
    const payload = new Uint8Array(frame.data);
    const header = this.enterEngine().frameEncoded(pathId, frame.type === "key", payload.length);
    if (!header) return [];
    const data = new Uint8Array(payload.length + header.length);
    data.set(payload);
    data.set(header, payload.length);
    frame.data = data.buffer;
    return [frame];
  }

  private acceptAudio(pathId: number): boolean {
    const accepted = this.enterEngine().acceptsAudio(pathId);
    if (accepted && pathId !== this.audiblePathId) {
      this.audiblePathId = pathId;
      void this.page.playAudio(pathId);
    }
    return accepted;
  }
}
