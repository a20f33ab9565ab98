import assert from "node:assert/strict";
import { test } from "node:test";
import { AudioFormatSelector } from "../../src/media/audio-format.js";
import { getOpusDuration, JitterBuffer } from "../../src/media/jitter-buffer.js";
import { PlayoutQueue } from "../../src/media/playout-queue.js";

/** The table of contents of one wideband frame of 20 ms. */
const CONTENTS = 9 << 3;
const PACKET_COUNT = 250;

interface Playout {
  /** The released packets' numbers, with -1 for concealment. */
  numbers: number[];
  /** From capture to playout, for the last packet. */
  delayMs: number;
}

/** Sends a packet every 20 ms. A transit time of Infinity loses it. */
function simulatePlayout(getTransitMs: (packetNumber: number) => number, videoTransitMs?: number): Playout {
  const playout: Playout = { numbers: [], delayMs: 0 };
  const buffer = new JitterBuffer(([, packetNumber]: Uint8Array, playAt: number): void => {
    playout.numbers.push(packetNumber ?? -1);
    if (packetNumber !== undefined) playout.delayMs = playAt - 20 * packetNumber;
  });
  for (let now = 0; now < 8000; now++) {
    if (videoTransitMs !== undefined && now % 66 === 0) buffer.synchronizePicture(now, now - videoTransitMs);
    for (let number = 0; number < PACKET_COUNT; number++) {
      if (20 * number + getTransitMs(number) !== now) continue;
      buffer.addPacket(now, { capturedAt: 20 * number, payload: Uint8Array.of(CONTENTS, number) });
    }
    buffer.releaseDuePackets(now);
  }
  return playout;
}

test("Opus durations follow the table of contents", (): void => {
  const packets = [[CONTENTS], [3 << 3], [(14 << 3) | 1], [(16 << 3) | 3, 4], [31 << 3]];
  assert.deepEqual(
    packets.map((bytes: number[]): number => getOpusDuration(Uint8Array.from(bytes))),
    [20, 60, 20, 10, 20],
  );
});

test("a lost packet is concealed in its position, and a long gap only at its start", (): void => {
  const { numbers, delayMs } = simulatePlayout((number: number): number =>
    number === 2 || (number > 3 && number < 100) ? Infinity : 30,
  );
  assert.deepEqual(numbers.slice(0, 11), [0, 1, -1, 3, -1, -1, -1, -1, -1, 100, 101]);
  assert.equal(delayMs, 70);
});

test("the delay grows until reordered packets play in order", (): void => {
  const { numbers, delayMs } = simulatePlayout((number: number): number => (number % 5 === 0 ? 130 : 30));
  const start = numbers.indexOf(50);
  assert.deepEqual(numbers.slice(start, start + 200), [...Array(PACKET_COUNT).keys()].slice(50));
  assert.equal(delayMs, 170);
});

test("audio waits for its picture, but not for very late video", (): void => {
  assert.equal(simulatePlayout((): number => 30, 200).delayMs, 200);
  assert.ok(simulatePlayout((): number => 30, 3000).delayMs < 500);
});

test("packets are long and small only while the route stays slow", (): void => {
  const selector = new AudioFormatSelector();
  const kilobitRates = [0, 0, 0, 400, 64, 400, 64, 64, 400, 400, 400, 400, 400];
  assert.deepEqual(
    kilobitRates.map(
      (rate: number, second: number): number => selector.selectFormat(1000 * second, 1000 * rate).packetDurationMs,
    ),
    [20, 20, 20, 20, 20, 20, 20, 60, 60, 60, 60, 60, 20],
  );
});

test("speech that queues behind earlier speech reports its lateness", (): void => {
  const queue = new PlayoutQueue(48_000);
  const latenesses = [100, 40].map((delayMs: number): number => {
    queue.addBlock({ samples: new Float32Array(960).fill(0.5), sampleRate: 48_000, delayMs });
    return Math.round(queue.latenessMs);
  });
  assert.deepEqual(latenesses, [0, 80]);
});

for (const clockRatio of [0.995, 1, 1.005]) {
  test(`a tone plays without a discontinuity on a device whose clock runs at ${clockRatio}`, (): void => {
    const queue = new PlayoutQueue(44_100);
    const output = new Float32Array(Math.round(882 * clockRatio));
    let previous = 0;
    let maxStep = 0;
    for (let blockIndex = 0; blockIndex < 2000; blockIndex++) {
      const getSample = (_: unknown, index: number): number => Math.sin((960 * blockIndex + index) / 50);
      queue.addBlock({ samples: Float32Array.from({ length: 960 }, getSample), sampleRate: 48_000, delayMs: 40 });
      queue.renderSamples(output);
      for (const sample of output) maxStep = Math.max(maxStep, Math.abs(previous - (previous = sample)));
    }
    assert.ok(maxStep > 0.02 && maxStep < 0.025, `the largest step between samples is ${maxStep}`);
  });
}
