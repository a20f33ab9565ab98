import assert from "node:assert/strict";
import { mock, test } from "node:test";
import { VideoReceiver } from "../../src/worker/video-receiver.js";

type Frame = Pick<RTCEncodedVideoFrame, "data" | "getMetadata">;

const PAYLOAD_SIZE = 8;

/** Every byte of a keyframe is 1, so that the fake engine can recognize its header. */
function buildFrame(rtpTimestamp: number, keyframe: boolean): Frame {
  const data = new Uint8Array(PAYLOAD_SIZE + 22).fill(Number(keyframe)).buffer;
  return { data, getMetadata: (): RTCEncodedVideoFrameMetadata => ({ rtpTimestamp }) };
}

test("a frame that overtook its keyframe is decoded, and only decoded pictures count", (): void => {
  let hasKeyframe = false;
  const engine = {
    frameArrived: mock.fn(),
    frameDecoded: mock.fn(),
    acceptFrame: (_: number, header: Uint8Array): boolean => (hasKeyframe ||= header[0] === 1),
  };
  const receiver = new VideoReceiver<Frame>(1, (): typeof engine => engine);
  const [earlier, keyframe, later] = [buildFrame(2 ** 32 - 20, false), buildFrame(2 ** 32 - 10, true), buildFrame(5, false)];
  assert.deepEqual([...receiver.receiveFrame(earlier), ...receiver.receiveFrame(later)], []);
  assert.deepEqual(receiver.receiveFrame(keyframe), [later, keyframe]);
  assert.equal(later.data.byteLength, PAYLOAD_SIZE);

  assert.equal(receiver.reportPicture(2 ** 32 - 20), false);
  assert.equal(engine.frameDecoded.mock.callCount(), 0);
  assert.equal(receiver.reportPicture(5), true);
  assert.equal(engine.frameDecoded.mock.callCount(), 1);
});
