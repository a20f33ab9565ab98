import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import type { PlayoutBlock } from "../../src/media/audio-blocks.js";
import { AudioReceiver } from "../../src/media/audio-receiver.js";

const PACKET_MS = 20;

/** An AudioReceiver on virtual time, whose decoder and worklet run only when the test calls them. */
class ReceiverFixture {
  now: number = 0;
  readonly blocks: PlayoutBlock[] = [];
  backlogMs: number = 0;
  droppedMs: number = 0;
  private readonly decoderTasks: (() => void)[] = [];
  private packetCount: number = 0;
  private readonly receiver = new AudioReceiver((): ReceiverFixture => this, {
    postMessage: (block: PlayoutBlock): void => void this.blocks.push(block),
  });

  constructor(context: TestContext) {
    context.mock.method(performance, "now", (): number => this.now);
    const { decoderTasks } = this;
    const audio = { numberOfFrames: 48 * PACKET_MS, sampleRate: 48_000, copyTo(): void {}, close(): void {} };
    class Decoder {
      readonly state: string = "configured";
      constructor(private readonly callbacks: { output(data: typeof audio): void }) {}
      configure(): void {}
      decode(): void {
        decoderTasks.push((): void => this.callbacks.output(audio));
      }
    }
    Object.assign(globalThis, { AudioDecoder: Decoder, EncodedAudioChunk: Object });
    this.runWorklet();
  }

  reportPlayout(backlogMs: number, droppedMs: number): void {
    this.backlogMs = backlogMs;
    this.droppedMs += droppedMs;
  }

  receiveSpeech(durationMs: number): void {
    for (let offsetMs = 0; offsetMs < durationMs; offsetMs += PACKET_MS) {
      this.receiver.playAudio(1000 * PACKET_MS * this.packetCount++, Uint8Array.of(0));
    }
  }

  runDecoder(): void {
    for (const runTask of this.decoderTasks.splice(0)) runTask();
  }

  runWorklet(receivedBlockCount: number = this.blocks.length): void {
    this.receiver.acknowledgeBlocks(receivedBlockCount);
    this.receiver.handlePlayoutState(
      { dueCaptureTime: 0, arrivingCaptureTime: 0, backlogMs: 100, droppedMs: 0 },
      this.now,
    );
  }
}

test("a backlog that arrives before a suspended worklet resumes is played whole", (context: TestContext): void => {
  const fixture = new ReceiverFixture(context);
  fixture.now += 5000;
  fixture.receiveSpeech(3500);
  fixture.now += 300;
  fixture.runWorklet();
  fixture.receiveSpeech(1500);
  fixture.runDecoder();
  assert.deepEqual(
    fixture.blocks.map(({ capturedAt }: PlayoutBlock): number => capturedAt / PACKET_MS),
    [...Array(5000 / PACKET_MS).keys()],
  );
  assert.equal(fixture.droppedMs, 0);
});

test("speech that a long suspension of the worklet discards is reported", (context: TestContext): void => {
  const fixture = new ReceiverFixture(context);
  for (; fixture.now < 10_000; fixture.now += PACKET_MS) fixture.receiveSpeech(PACKET_MS);
  fixture.runWorklet();
  fixture.runDecoder();
  assert.ok(fixture.droppedMs > 0);
  assert.equal(PACKET_MS * fixture.blocks.length + fixture.droppedMs, 10_000);
});

test("the reported backlog includes the wait for a starved decoder or worklet", (context: TestContext): void => {
  const fixture = new ReceiverFixture(context);
  fixture.receiveSpeech(200);
  fixture.now = 4000;
  fixture.runWorklet();
  assert.equal(fixture.backlogMs, 4100);
  fixture.runDecoder();
  fixture.now = 9000;
  fixture.runWorklet(1);
  assert.equal(fixture.backlogMs, 9100);
  fixture.now = 10_000;
  fixture.runWorklet();
  assert.equal(fixture.backlogMs, 100);
});
