import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import type { BufferLimits, PlayoutState } from "../../src/media/audio-blocks.js";
import { AudioFormatSelector } from "../../src/media/audio-format.js";
import { AudioReceiver } from "../../src/media/audio-receiver.js";
import { Resampler } from "../../src/media/audio-resampler.js";
import { SilenceSuppressor } from "../../src/media/audio-silence.js";
import { PlayoutQueue } from "../../src/media/playout-queue.js";

const SAMPLE_RATE = 16_000;
const SAMPLES_PER_MS: number = SAMPLE_RATE / 1000;
const PACKET_MS = 20;
const RENDER_MS = 10;
/** The source says a word of WORD_MS in each WORD_PERIOD_MS. A word is a tone whose amplitude is its number. */
const WORD_MS = 300;
const WORD_PERIOD_MS = 500;
const WORD_COUNT = 40;
const AMPLITUDE_STEP = 0.02;
const FREQUENCY = 200;

interface HeardWord {
  number: number;
  durationMs: number;
  /** From the end of its capture to the end of its playout. */
  delayMs: number;
  frequency: number;
}

interface Simulation {
  /** Returns when the packet that starts at `capturedAt` arrives. */
  getArrivalTime: (capturedAt: number) => number;
  getSample?: (timeMs: number) => number;
  maxBacklogMs?: number;
  limits?: BufferLimits;
}

function getToneSample(timeMs: number, frequency: number = FREQUENCY): number {
  return Math.sin((2 * Math.PI * frequency * timeMs) / 1000);
}

function getSpeechSample(timeMs: number): number {
  const amplitude = AMPLITUDE_STEP * (1 + Math.floor(timeMs / WORD_PERIOD_MS));
  return timeMs % WORD_PERIOD_MS < WORD_MS ? amplitude * getToneSample(timeMs) : 0;
}

function simulatePlayout(simulation: Simulation): { output: Float32Array; states: PlayoutState[] } {
  const {
    getArrivalTime,
    getSample = getSpeechSample,
    maxBacklogMs = 15_000,
    limits = { minMs: 0, maxMs: 300 },
  } = simulation;
  const queue = new PlayoutQueue(SAMPLE_RATE, maxBacklogMs);
  const durationMs = WORD_COUNT * WORD_PERIOD_MS;
  const [output, states]: [Float32Array, PlayoutState[]] = [new Float32Array((durationMs + 1000) * SAMPLES_PER_MS), []];
  for (let now = 0, capturedAt = 0; now * SAMPLES_PER_MS < output.length; now += RENDER_MS) {
    for (; capturedAt < durationMs && getArrivalTime(capturedAt) <= now; capturedAt += PACKET_MS) {
      const samples = new Float32Array(PACKET_MS * SAMPLES_PER_MS).map((_: number, index: number): number =>
        getSample(capturedAt + index / SAMPLES_PER_MS),
      );
      queue.addBlock({ samples, capturedAt, limits });
    }
    queue.renderSamples(output.subarray(now * SAMPLES_PER_MS, (now + RENDER_MS) * SAMPLES_PER_MS));
    states.push(queue.getState());
  }
  return { output, states };
}

function listWords(output: Float32Array): HeardWord[] {
  const spans: { first: number; last: number; peak: number; cycleCount: number }[] = [];
  for (const [index, sample] of output.entries()) {
    let span = spans.at(-1);
    if (sample <= AMPLITUDE_STEP / 4) continue;
    if (!span || index - span.last > 40 * SAMPLES_PER_MS)
      spans.push((span = { first: index, last: 0, peak: 0, cycleCount: 0 }));
    if (index > span.last + 1) span.cycleCount++;
    [span.last, span.peak] = [index, Math.max(span.peak, sample)];
  }
  return spans.map(({ first, last, peak, cycleCount }: (typeof spans)[number]): HeardWord => {
    const [number, durationMs] = [Math.round(peak / AMPLITUDE_STEP) - 1, (last - first) / SAMPLES_PER_MS];
    const delayMs = last / SAMPLES_PER_MS - number * WORD_PERIOD_MS - WORD_MS;
    return { number, durationMs, delayMs, frequency: (1000 * (cycleCount - 0.5)) / durationMs };
  });
}

/** The transit time is 50 ms, and what would arrive during the stall arrives at its end. */
function buildStall(startMs: number, durationMs: number): Simulation["getArrivalTime"] {
  return (capturedAt: number): number =>
    Math.max(capturedAt + 50, capturedAt + 50 < startMs ? 0 : startMs + durationMs);
}

function listWholeWordNumbers(words: HeardWord[]): number[] {
  const isWhole = ({ durationMs }: HeardWord): boolean => durationMs >= WORD_MS / 1.25 - 15;
  return words.filter(isWhole).map(({ number }: HeardWord): number => number);
}

test("a steady route adds at most 15 ms", (): void => {
  const words = listWords(simulatePlayout({ getArrivalTime: buildStall(0, 0) }).output);
  assert.deepEqual(listWholeWordNumbers(words), [...Array(WORD_COUNT).keys()]);
  for (const { delayMs } of words) assert.ok(delayMs <= 65, `the delay is ${delayMs} ms`);
});

test("after a stall every word is played whole and at its pitch, and the delay returns", (): void => {
  const { output, states } = simulatePlayout({ getArrivalTime: buildStall(5180, 3000) });
  const words = listWords(output);
  assert.deepEqual(listWholeWordNumbers(words), [...Array(WORD_COUNT).keys()]);
  for (const { frequency } of words) assert.ok(Math.abs(frequency / FREQUENCY - 1) < 0.02, `${frequency} Hz`);
  assert.ok(Number(words.at(-1)?.delayMs) <= 65);
  const backlogs = states.map(({ backlogMs }: PlayoutState): number => backlogMs);
  assert.ok(Math.max(...backlogs) >= 3000 && Number(backlogs[15_000 / RENDER_MS]) < 50);
  assert.equal(states.at(-1)?.droppedMs, 0);
});

test("the replay of an interrupted word does not repeat sound from before a gap in the capture times", (): void => {
  const queue = new PlayoutQueue(SAMPLE_RATE, 15_000);
  const playTone = (amplitude: number, capturedAt: number, toneMs: number, renderMs: number): Float32Array => {
    const samples = new Float32Array(toneMs * SAMPLES_PER_MS).map(
      (_: number, index: number): number => amplitude * getToneSample(index / SAMPLES_PER_MS),
    );
    queue.addBlock({ samples, capturedAt, limits: { minMs: 0, maxMs: 0 } });
    const output = new Float32Array(renderMs * SAMPLES_PER_MS);
    queue.renderSamples(output);
    return output;
  };
  playTone(0.02, 0, 100, 0);
  playTone(0.1, 100, 100, 5000);
  playTone(0.5, 5000, 120, 400);
  const resumed = playTone(0.5, 5120, 300, 100);
  for (let startMs = 10; startMs < 100; startMs += 10) {
    const peak = Math.max(...resumed.subarray(startMs * SAMPLES_PER_MS, (startMs + 10) * SAMPLES_PER_MS));
    assert.ok(peak > 0.4, `the amplitude at ${startMs} ms is ${peak}, expected 0.5`);
  }
});

test("sound beyond the bound of the backlog is dropped and counted", (): void => {
  const { output, states } = simulatePlayout({ getArrivalTime: buildStall(5400, 3000), maxBacklogMs: 1000 });
  for (const { delayMs } of listWords(output)) assert.ok(delayMs <= 1100, `the delay is ${delayMs} ms`);
  assert.ok(Math.abs(Number(states.at(-1)?.droppedMs) - 2150) <= 150);
});

test("the delay rises to cover stalls that keep occurring, within its limits", (): void => {
  const getArrivalTime = (capturedAt: number): number =>
    buildStall(capturedAt - (capturedAt % 2000) + 100, 150)(capturedAt);
  for (const [minMs, maxMs, expectedMs] of [
    [0, 300, 215],
    [280, 300, 330],
    [0, 50, 100],
  ] as const) {
    const last = listWords(simulatePlayout({ getArrivalTime, limits: { minMs, maxMs } }).output).at(-1);
    assert.ok(last && Math.abs(last.delayMs - expectedMs) <= 20, `${last?.delayMs} ms, expected ${expectedMs} ms`);
  }
});

for (const clockRatio of [0.995, 1.005]) {
  test(`a tone has no discontinuity and no growing backlog if the sender's clock runs at ${clockRatio}`, (): void => {
    const getArrivalTime = (capturedAt: number): number => buildStall(5000, 40)(capturedAt / clockRatio);
    const { output, states } = simulatePlayout({
      getArrivalTime,
      getSample: (timeMs: number): number => getToneSample(timeMs, 237),
    });
    const getStep = (maximum: number, sample: number, index: number): number =>
      Math.max(maximum, Math.abs(sample - (output[index - 1] ?? 0)));
    const maxStep = output.reduce(getStep, 0);
    assert.ok(maxStep > 0.09 && maxStep < 0.12, `the largest step between samples is ${maxStep}`);
    assert.ok(Number(states[19_000 / RENDER_MS]?.backlogMs) < 80);
  });
}

test("a picture waits for the buffer of sound, but not for its backlog", (context: TestContext): void => {
  context.mock.method(performance, "now", (): number => 1000);
  class Decoder {
    configure(): void {}
    decode(): void {}
  }
  Object.assign(globalThis, { AudioDecoder: Decoder, EncodedAudioChunk: Object });
  const reports: number[][] = [];
  const reportPlayout = (...values: number[]): void => void reports.push(values);
  const receiver = new AudioReceiver((): { reportPlayout: typeof reportPlayout } => ({ reportPlayout }), {
    postMessage: (): void => undefined,
  });
  receiver.handlePlayoutState(
    { dueCaptureTime: 6900, arrivingCaptureTime: 7000, backlogMs: 3000, droppedMs: 40 },
    1000,
  );
  receiver.playAudio(7_000_000, Uint8Array.of(0));
  assert.deepEqual([receiver.synchronizePicture(7_000_000), receiver.synchronizePicture(9_000_000)], [70, 0]);
  assert.deepEqual(reports, [[3000, 40]]);
});

for (const outputRate of [16_000, 44_100, 96_000]) {
  test(`resampling to ${outputRate} Hz keeps a tone, and removes one that would alias`, (): void => {
    const resampler = new Resampler(outputRate);
    const getSample = (timeMs: number): number =>
      getToneSample(timeMs, 1000) + (outputRate < 44_100 ? getToneSample(timeMs, 11_000) : 0);
    const output = [...Array(50).keys()].flatMap((blockIndex: number): number[] => {
      const block = new Float32Array(960).map((_: number, index: number): number =>
        getSample(20 * blockIndex + index / 48),
      );
      return [...resampler.convertBlock(block, 48_000)];
    });
    assert.ok(Math.abs(output.length / outputRate - 1) < 0.001);
    const errors = output.map((sample: number, index: number): number =>
      Math.abs(sample - getToneSample((1000 * index) / outputRate, 1000)),
    );
    const maxError = errors.slice(50).reduce((first: number, second: number): number => Math.max(first, second));
    assert.ok(maxError < 0.02, `the largest error is ${maxError}`);
  });
}

test("silence is withheld after a hangover, apart from a packet every 200 ms", (): void => {
  const suppressor = new SilenceSuppressor();
  const admitted = [...Array(50).keys()].filter((index: number): boolean => {
    suppressor.addBlock(PACKET_MS * index, new Float32Array(960).fill(index === 0 || index === 47 ? 0.002 : 0.001));
    return suppressor.admitPacket(PACKET_MS * index);
  });
  assert.deepEqual(admitted, [...Array(11).keys(), 20, 30, 40, 47, 48, 49]);
});

test("packets are long and small only while the route stays slow, and never too long for Safari", (): void => {
  const selector = new AudioFormatSelector();
  const kilobitRates = [0, 0, 0, 400, 64, 400, 64, 64, 400, 400, 400, 400, 400];
  assert.deepEqual(
    kilobitRates.map(
      (rate: number, second: number): number => selector.selectFormat(1000 * second, 1000 * rate).packetDurationMs,
    ),
    [20, 20, 20, 20, 20, 20, 20, 40, 40, 40, 40, 40, 20],
  );
});
