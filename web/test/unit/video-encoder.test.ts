import assert from "node:assert/strict";
import { mock, test } from "node:test";
import type { FrameHeader, FramePlan } from "../../src/engine-api/video.js";
import { buildTrailer, parseTrailer } from "../../src/media/color-space.js";
import { convertToI420, FrameConverter } from "../../src/media/frame-converter.js";
import { QUEUE_LENGTH, RecordingEncoder } from "../../src/media/recording-encoder.js";
import { FrameEncoder } from "../../src/media/video-encoder.js";
import type { VideoCodec } from "../../src/types.js";

/** A hardware encoder returns each frame once this many later ones have entered. */
const PIPELINE_DEPTH = 3;

/** Stands for Chromium on a device with hardware encoders, which it uses unless software is preferred. */
class DeviceEncoder {
  private readonly timestamps: number[] = [];
  private depth: number = 0;

  constructor(private readonly callbacks: VideoEncoderInit) {}

  configure({ hardwareAcceleration }: VideoEncoderConfig): void {
    this.depth = hardwareAcceleration === "prefer-software" ? 0 : PIPELINE_DEPTH;
  }

  encode({ timestamp }: VideoFrame): void {
    if (this.timestamps.push(timestamp) <= this.depth) return;
    const chunk = { timestamp: this.timestamps.shift(), byteLength: 0, copyTo: (): void => undefined };
    this.callbacks.output(chunk as unknown as EncodedVideoChunk);
  }
}

class StampedFrame {
  readonly timestamp: number;
  readonly close = (): void => undefined;

  constructor(_: unknown, { timestamp }: { timestamp: number }) {
    this.timestamp = timestamp;
  }
}

for (const codec of ["vp8", "h264"] satisfies VideoCodec[]) {
  test(`the pipeline of a hardware ${codec} encoder is not taken for overload`, (): void => {
    Object.assign(globalThis, { VideoEncoder: DeviceEncoder, VideoFrame: StampedFrame });
    let encodedCount = 0;
    const engine = { frameEncoded: (): number => encodedCount++ };
    const encoder = new FrameEncoder((): typeof engine => engine, codec);
    const frame = { format: "I420", colorSpace: { matrix: null } } as VideoFrame;
    for (let index = 1; index <= 30; index++) {
      assert.deepEqual([encoder.isBehind(), encoder.isBusy()], [false, false]);
      const plan = { capturedAt: index, bitrate: 1e6, keyframe: false } as FramePlan;
      encoder.encodeFrame(frame, plan, { width: 640, height: 360 }, 15);
    }
    assert.ok(encodedCount >= 30 - PIPELINE_DEPTH);
  });
}

test("RGB becomes BT.601 with limited range", (): void => {
  for (const [rgb, expected] of [
    [0x000000, [16, 128, 128]],
    [0xffffff, [235, 128, 128]],
    [0x0000ff, [82, 90, 240]],
    [0x00ff00, [144, 54, 34]],
    [0xff0000, [41, 240, 110]],
  ] as const) {
    const planes = new Uint8Array(6);
    convertToI420(new Int32Array(4).fill(0xff000000 | rgb), { width: 2, height: 2 }, planes);
    assert.deepEqual([...planes], [...Array<number>(3).fill(expected[0]), ...expected]);
  }
});

test("a keyframe without a valid trailer has the default colour space", (): void => {
  assert.equal(parseTrailer(Uint8Array.of(1, 2, 3, ...buildTrailer(2))), 2);
  for (const payload of [new Uint8Array(), new Uint8Array(20).fill(2), buildTrailer(4), buildTrailer(2).subarray(1)]) {
    assert.equal(parseTrailer(payload), 0);
  }
});

test("a recording queues copies for a slow encoder, keeps them at a keyframe or a resize, and makes up a dropped keyframe", (): void => {
  const keyframes: boolean[] = [];
  const outputs: (() => void)[] = [];
  class SlowEncoder {
    readonly configure = (): void => undefined;
    constructor(private readonly callbacks: VideoEncoderInit) {}
    encode({ timestamp }: VideoFrame, { keyFrame }: VideoEncoderEncodeOptions): void {
      const chunk = { timestamp, type: keyFrame ? "key" : "delta", byteLength: 0, copyTo: (): void => undefined };
      outputs.push((): void => this.callbacks.output(chunk as unknown as EncodedVideoChunk));
    }
  }
  Object.assign(globalThis, { VideoEncoder: SlowEncoder, VideoFrame: StampedFrame });
  const clock = mock.method(performance, "now", (): number => 0);
  const copy = mock.method(
    FrameConverter.prototype,
    "convertFrame",
    (source: unknown, _: unknown, timing: VideoFrame) => new StampedFrame(source, timing),
  );
  const queued = Array<boolean>(QUEUE_LENGTH).fill(false);
  const engine = { recordingFrameEncoded: ({ keyframe }: FrameHeader): void => void keyframes.push(keyframe) };
  const encoder = new RecordingEncoder((): typeof engine => engine, false, { maxPixelCount: Infinity });
  const frame = { format: "I420", colorSpace: { matrix: null }, displayWidth: 640, displayHeight: 360 } as VideoFrame;
  for (const plans of [
    [true, false, ...queued, true, true],
    [false, false],
  ]) {
    for (const keyframe of plans) encoder.encodeFrame(frame, { bitrate: 1e6, keyframe } as FramePlan, "vp8", 15);
    for (const emitOutput of outputs.splice(0)) emitOutput();
  }
  assert.deepEqual(keyframes.splice(0), [true, false, ...queued, true, true, false]);
  assert.equal(copy.mock.callCount(), QUEUE_LENGTH + 1);
  for (const displayWidth of [640, 320])
    encoder.encodeFrame(
      Object.assign(frame, { displayWidth }),
      { bitrate: 1e6, keyframe: false } as FramePlan,
      "vp8",
      15,
    );
  for (const emitOutput of outputs) emitOutput();
  assert.deepEqual(keyframes, [false, true]);
  for (const mocked of [clock, copy]) mocked.mock.restore();
});
