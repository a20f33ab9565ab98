import type { Engine } from "../engine-module.js";

/** Equals wire.FrameHeaderSize. The header follows the payload. */
const HEADER_SIZE = 22;
/** Bounds the frames that wait for a keyframe, and the headers that wait for the decoder: 4 s at 30 frames/s. */
const MAX_WAITING_COUNT = 120;

type EncodedFrame = Pick<RTCEncodedVideoFrame, "data" | "getMetadata">;
type ReceivingEngine = Pick<Engine, "frameArrived" | "acceptFrame" | "frameDecoded">;

interface ReceivedFrame<Frame> {
  frame: Frame;
  header: Uint8Array;
  rtpTimestamp: number;
}

/** Passes the frames of one path through the engine's fence, and matches decoded pictures to their headers. */
export class VideoReceiver<Frame extends EncodedFrame = RTCEncodedVideoFrame> {
  /** The headers of the frames in the decoder, by RTP timestamp. */
  private readonly headers = new Map<number, Uint8Array>();
  /** The frames refused since the last accepted one. They may have overtaken a keyframe that is under repair. */
  private refused: ReceivedFrame<Frame>[] = [];

  constructor(
    private readonly pathId: number,
    private readonly enterEngine: () => ReceivingEngine,
  ) {}

  /** Returns the frames to decode, without headers and in arrival order, which a transform must keep. */
  receiveFrame(frame: Frame): Frame[] {
    const header = new Uint8Array(frame.data.slice(-HEADER_SIZE));
    const received = { frame, header, rtpTimestamp: frame.getMetadata().rtpTimestamp ?? 0 };
    frame.data = frame.data.slice(0, -HEADER_SIZE);
    this.enterEngine().frameArrived(this.pathId, header, frame.data.byteLength);
    if (!this.acceptFrame(received)) {
      this.refused = [...this.refused.slice(1 - MAX_WAITING_COUNT), received];
      return [];
    }
    // The conversion to a signed 32-bit integer handles the wraparound of timestamps.
    const successors = this.refused
      .splice(0)
      .filter(
        (other: ReceivedFrame<Frame>): boolean =>
          ((other.rtpTimestamp - received.rtpTimestamp) | 0) > 0 && this.acceptFrame(other),
      );
    return [...successors, received].map((accepted: ReceivedFrame<Frame>): Frame => accepted.frame);
  }

  /** Reports the decoder's output. It returns false for a picture that no accepted frame produced. */
  reportPicture(rtpTimestamp: number): boolean {
    const header = this.headers.get(rtpTimestamp);
    if (header) this.enterEngine().frameDecoded(this.pathId, header);
    return this.headers.delete(rtpTimestamp);
  }

  private acceptFrame({ header, rtpTimestamp }: ReceivedFrame<Frame>): boolean {
    if (!this.enterEngine().acceptFrame(this.pathId, header)) return false;
    this.headers.set(rtpTimestamp, header);
    for (const oldest of this.headers.keys()) {
      if (this.headers.size <= MAX_WAITING_COUNT) break;
      this.headers.delete(oldest);
    }
    return true;
  }
}
