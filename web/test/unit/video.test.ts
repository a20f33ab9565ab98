import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import type { FrameHeader } from "../../src/engine-module.js";
import { CaptureClock } from "../../src/media/capture-clock.js";
import { EncoderLoad } from "../../src/media/encoder-load.js";
import { EncoderOvershoot } from "../../src/media/encoder-overshoot.js";
import { ResolutionSelector, type FrameSize } from "../../src/media/resolution.js";
import { findH264CodecString } from "../../src/media/video-decoder.js";
import { VideoReceiver } from "../../src/media/video-receiver.js";

class Camera {
  now: number = 0;
  /** The encoder falls behind on a larger picture. */
  maxEncodableHeight: number = Infinity;
  private size: FrameSize = { width: 0, height: 0 };
  private readonly load = new EncoderLoad();
  private readonly selector: ResolutionSelector;

  constructor(preferSharpness: boolean = false) {
    this.selector = new ResolutionSelector(preferSharpness, this.load);
  }

  /** Returns the height of the last frame in `durationMs`, at 10 frames/s. */
  captureFrames(durationMs: number, bitrate: number, isKeyframe: boolean = false): number {
    for (const end = this.now + durationMs; this.now < end; this.now += 100) {
      const { width, height } = this.size;
      this.load.framePlanned(this.now, height > this.maxEncodableHeight, width * height);
      this.size = this.selector.selectSize(this.now, { width: 1280, height: 720 }, bitrate, isKeyframe);
    }
    return this.size.height;
  }
}

test("an encoder that restarts for a lower bitrate gets the smaller size at once", (): void => {
  const selector = new ResolutionSelector(false, { maxPixelCount: Infinity });
  const camera = { width: 1280, height: 720 };
  selector.selectSize(0, camera, 1_500_000, true);
  assert.equal(selector.selectSize(100, camera, 250_000, false).height, 720);
  assert.equal(selector.selectSize(200, camera, 250_000, false, true).height, 360);
});

test("the resolution rises within half a second, and survives an outage", (): void => {
  const camera = new Camera();
  assert.equal(camera.captureFrames(100, 250_000, true), 360);
  assert.equal(camera.captureFrames(500, 1_000_000), 720);
  assert.equal(camera.captureFrames(500, 250_000), 720);
  camera.now += 20_000;
  assert.equal(camera.captureFrames(20_000, 250_000, true), 720);
  assert.equal(camera.captureFrames(1000, 250_000), 720);
});

test("a lasting shortage lowers the resolution, less so with a preference for sharpness", (): void => {
  for (const [preferSharpness, expectedHeight] of [
    [false, 180],
    [true, 540],
  ] as const) {
    const camera = new Camera(preferSharpness);
    assert.equal(camera.captureFrames(1000, 1_500_000), 720);
    assert.equal(camera.captureFrames(4000, 100_000), expectedHeight);
    assert.equal(camera.captureFrames(1000, 1_500_000), expectedHeight);
    assert.equal(camera.captureFrames(3000, 1_500_000), 720);
  }
});

test("a narrow link gets a larger size while the encoder keeps its plans there", (): void => {
  for (const [maxFittingHeight, minShare, maxShare] of [
    [360, 0.95, 1],
    [270, 0.01, 0.15],
  ] as const) {
    const overshoot = new EncoderOvershoot();
    const selector = new ResolutionSelector(false, { maxPixelCount: Infinity }, overshoot);
    const heights = Array.from({ length: 3000 }, (_: unknown, index: number): number => {
      const { height } = selector.selectSize(100 * index, { width: 1280, height: 720 }, 155_000, index === 0);
      overshoot.handleDeltaFrame(100 * index, 1000, height > maxFittingHeight ? 1500 : 1000);
      return height;
    });
    const share = heights.filter((height: number): boolean => height === 360).length / heights.length;
    assert.equal(heights[0], 270);
    assert.ok(share >= minShare && share <= maxShare, `360 lines for a share of ${share}`);
  }
});

test("an encoder whose frames are often skipped gets no larger size", (): void => {
  const overshoot = new EncoderOvershoot();
  for (let now = 0; now < 20_000; now += 100) {
    overshoot.handleSkippedFrame();
    overshoot.handleDeltaFrame(now, 1000, 1000);
    assert.equal(overshoot.followsPlans, false);
  }
});

test("a keyframe for a very slow link is small at once", (): void => {
  const camera = new Camera();
  camera.captureFrames(1000, 1_500_000);
  assert.equal(camera.captureFrames(100, 50_000, true), 134);
});

test("a slow processor lowers the resolution only while it is slow", (): void => {
  const camera = new Camera();
  camera.maxEncodableHeight = 360;
  assert.equal(camera.captureFrames(5000, 1_500_000), 360);
  camera.maxEncodableHeight = Infinity;
  assert.equal(camera.captureFrames(15_000, 1_500_000), 720);
});

test("a queued frame keeps its age, and a restarted source has none", (): void => {
  const clock = new CaptureClock(0.001);
  assert.equal(clock.convertTimestamp(500_000, 100), 100);
  assert.ok(clock.convertTimestamp(500_100, 10_200) < 220);
  assert.equal(clock.convertTimestamp(0, 10_300), 10_300);
});

test("the H.264 codec string comes from the sequence parameter set", (): void => {
  const delimiter = [0, 0, 0, 1, 0x09, 0x10];
  assert.equal(findH264CodecString(Uint8Array.of(...delimiter, 0, 0, 1, 0x67, 0x64, 0x00, 0x28)), "avc1.640028");
  assert.equal(findH264CodecString(Uint8Array.of(...delimiter, 0, 0, 1, 0x65, 1, 0x67)), undefined);
});

test("a decoder that falls a second behind is replaced", async (context: TestContext): Promise<void> => {
  let now = 0;
  let failedAt = 0;
  context.mock.method(performance, "now", (): number => now);
  /** Takes 200 ms for each frame. */
  class SlowDecoder {
    private readonly chunks: VideoFrame[] = [];
    readonly configure = (): void => undefined;
    constructor(private readonly callbacks: VideoDecoderInit) {}
    decode(chunk: VideoFrame): void {
      this.chunks.push(chunk);
      if (now % 200 === 0) this.callbacks.output(this.chunks.shift() as VideoFrame);
    }
  }
  Object.assign(globalThis, { VideoDecoder: SlowDecoder, EncodedVideoChunk: Object });
  context.mock.method(console, "warn", (): void => undefined);
  const engine = { frameDecoded: (): void => undefined, decodeFailed: (): void => void (failedAt ||= now) };
  const receiver = new VideoReceiver(
    (): typeof engine => engine,
    (): void => undefined,
    (): number => 0,
  );
  for (; now < 5000; now += 100) {
    receiver.decodeFrame(
      1,
      { capturedAt: 1000 * now, keyframe: now === 0, codec: "vp8" } as FrameHeader,
      new Uint8Array(),
      0,
    );
    await Promise.resolve();
  }
  assert.ok(failedAt >= 2000 && failedAt <= 2300, `the decoder was replaced after ${failedAt} ms`);
});

test("a decoder that is faster than real time works through a burst", async (context: TestContext): Promise<void> => {
  let now = 0;
  context.mock.method(performance, "now", (): number => now);
  const outputs: (() => void)[] = [];
  class QueueingDecoder {
    readonly configure = (): void => undefined;
    constructor(private readonly callbacks: VideoDecoderInit) {}
    decode(chunk: VideoFrame): void {
      outputs.push((): void => this.callbacks.output(chunk));
    }
  }
  Object.assign(globalThis, { VideoDecoder: QueueingDecoder, EncodedVideoChunk: Object });
  const engine = { frameDecoded: (): void => undefined, decodeFailed: context.mock.fn() };
  const receiver = new VideoReceiver(
    (): typeof engine => engine,
    (): void => undefined,
    (): number => 0,
  );
  // 60 s of video arrive in 6 s, and the decoder is half as fast as that.
  for (; now < 6000; now += 10) {
    const header = { capturedAt: 10_000 * now, keyframe: now === 0, codec: "vp8" } as FrameHeader;
    receiver.decodeFrame(1, header, new Uint8Array(), 0);
    await Promise.resolve();
    if (now % 20 === 0) outputs.shift()?.();
  }
  assert.equal(engine.decodeFailed.mock.callCount(), 0);
  assert.equal(outputs.length, 300);
});

test("a hidden frame and one that a thumbnail has overtaken are decoded but not shown", (): void => {
  const outputs: (() => void)[] = [];
  class QueueingDecoder {
    readonly configure = (): void => undefined;
    constructor(private readonly callbacks: VideoDecoderInit) {}
    decode({ timestamp }: EncodedVideoChunk): void {
      outputs.push((): void => this.callbacks.output({ timestamp, close: (): void => undefined } as VideoFrame));
    }
  }
  Object.assign(globalThis, { VideoDecoder: QueueingDecoder, EncodedVideoChunk: Object });
  const [shownTimes, hiddenTimes]: [number[], number[]] = [[], []];
  const engine = {
    frameDecoded: (_: number, { capturedAt }: FrameHeader): void => void hiddenTimes.push(capturedAt),
    decodeFailed: (): never => assert.fail("no frame is lost"),
  };
  const receiver = new VideoReceiver(
    (): typeof engine => engine,
    ({ timestamp }: VideoFrame): void => void shownTimes.push(timestamp),
    (): number => 0,
  );
  const header = { keyframe: true, codec: "vp8" } as FrameHeader;
  for (const frame of [{ capturedAt: 1 }, { capturedAt: 5, thumbnail: true }, { capturedAt: 2, hidden: true }]) {
    receiver.decodeFrame(1, { ...header, ...frame }, new Uint8Array(), 0);
  }
  for (const index of [1, 0, 2]) outputs[index]?.();
  assert.deepEqual([shownTimes, hiddenTimes], [[5], [1, 2]]);
});

/** Frames arrive every 100 ms, except from 500 to 1,400 ms, and their sound plays 400 ms later. */
function listDecodeTimes(context: TestContext, remainingFreshnessMs: number, resetAt?: number): number[] {
  let now = 0;
  const times: number[] = [];
  context.mock.method(performance, "now", (): number => now);
  context.mock.timers.enable({ apis: ["setTimeout"] });
  class RecordingDecoder {
    readonly configure = (): void => undefined;
    readonly decode = (): number => times.push(now);
  }
  Object.assign(globalThis, { VideoDecoder: RecordingDecoder, EncodedVideoChunk: Object });
  const failTest = (): never => assert.fail("the decoder has no output");
  const receiver = new VideoReceiver(failTest, failTest, (): number => 400);
  for (; now < 3000; now += 100) {
    context.mock.timers.tick(100);
    if (now === resetAt) receiver.resetDecoder();
    const header = { capturedAt: 1000 * now, keyframe: true, codec: "vp8" } as FrameHeader;
    if (now % 1500 < 500) receiver.decodeFrame(1, header, new Uint8Array(), remainingFreshnessMs);
  }
  return times;
}

test("frames reach the delay of their sound gradually, and none waits after a freeze", (context: TestContext): void => {
  assert.deepEqual(listDecodeTimes(context, 900).slice(0, 7), [0, 200, 400, 600, 800, 1500, 1700]);
});

test("a frame does not wait until it is too old to prove health", (context: TestContext): void => {
  assert.deepEqual(listDecodeTimes(context, 250).slice(0, 5), [0, 200, 300, 400, 500]);
});

test("a reset of the decoder discards the waiting frames", (context: TestContext): void => {
  assert.deepEqual(listDecodeTimes(context, 900, 500).slice(0, 4), [0, 200, 400, 1500]);
});

test("a deep fade shrinks the picture sooner, to a thumbnail unless sharpness is preferred", (): void => {
  for (const [preferSharpness, expectedHeight] of [
    [false, 90],
    [true, 180],
  ] as const) {
    const camera = new Camera(preferSharpness);
    camera.captureFrames(1000, 1_500_000);
    assert.equal(camera.captureFrames(1500, 15_000), expectedHeight);
  }
});

test("a frame after a gap is as small as a keyframe would be", (): void => {
  const camera = new Camera();
  camera.captureFrames(1000, 1_500_000);
  camera.now += 1000;
  assert.equal(camera.captureFrames(100, 100_000), 180);
});

test("a thumbnail ignores the swings of a narrow link, and grows at once when the link recovers", (): void => {
  const camera = new Camera();
  assert.equal(camera.captureFrames(100, 40_000, true), 90);
  assert.equal(camera.captureFrames(1000, 250_000), 90);
  camera.captureFrames(100, 40_000);
  assert.equal(camera.captureFrames(500, 400_000), 720);
});
