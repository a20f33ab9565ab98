import assert from "node:assert/strict";
import { describe, test, type TestContext } from "node:test";
import { setImmediate as flushPromises } from "node:timers/promises";
import type { Message, Role, Session } from "../../src/index.js";
import { MarkReplicator } from "../../src/stills/mark-replicator.js";
import { MarkSet, MAX_RECORD_COUNT } from "../../src/stills/mark-set.js";
import {
  downsamplePoints,
  formatRecords,
  MAX_POINT_COUNT,
  parseRecord,
  parseRecords,
  type Mark,
  type MarkRecord,
  type Point,
} from "../../src/stills/mark.js";
import { requestPhoto, serveShutter, watchShutter, type Shutter } from "../../src/stills/shutter.js";
import { Viewport } from "../../src/stills/viewport.js";
import { createRandom } from "../bench/random.js";

const IMAGE = "ab".repeat(32);

function buildMark(getRandom: () => number, fields: Partial<Mark> = {}): Mark {
  const id = Array.from({ length: 16 }, (): string => Math.floor(16 * getRandom()).toString(16)).join("");
  const points = Array.from({ length: MAX_POINT_COUNT }, (_: unknown, index: number): Point => [10_000, 50 * index]);
  return {
    id,
    image: IMAGE,
    kind: "freehand",
    points,
    text: "",
    author: "Ben",
    role: "expert",
    createdAt: 1,
    ...fields,
  };
}

function buildTombstone({ id, image }: Mark): MarkRecord {
  return { id, image, deleted: true };
}

void describe("the format of marks", (): void => {
  const mark = buildMark(createRandom("1"));

  test("an invalid record is dropped, and the others of its message are kept", (): void => {
    const faults: object[] = [
      { id: "12" },
      { image: IMAGE.toUpperCase() },
      { kind: "toString" },
      { kind: "arrow" },
      { points: [] },
      { points: [[0, 10_001]] },
      { points: [[0.5, 1]] },
      { points: [["1", 1]] },
      { points: [...mark.points, [0, 0]] },
      { kind: "text", points: [[0, 0]] },
      { kind: "text", points: [[0, 0]], text: "x".repeat(121) },
      { author: 7 },
      { role: "sfu" },
      { createdAt: "today" },
    ];
    for (const fault of faults) assert.equal(parseRecord({ ...mark, ...fault }), undefined, JSON.stringify(fault));
    assert.deepEqual(parseRecords(JSON.stringify({ marks: [null, 7, { ...mark, color: "red" }] })), [mark]);
    for (const text of ["", "null", "[]", '{"marks":{}}']) assert.deepEqual(parseRecords(text), []);
  });

  test("a long line keeps its ends and fits the limit", (): void => {
    for (const length of [1, 2, 199, 200, 201, 399, 5000]) {
      const points = downsamplePoints(Array.from({ length }, (_: unknown, index: number): Point => [index, 0]));
      assert.deepEqual(
        [points.length, points[0]?.[0], points.at(-1)?.[0]],
        [Math.min(length, MAX_POINT_COUNT), 0, length - 1],
      );
    }
  });
});

void describe("a set of marks", (): void => {
  const getRandom = createRandom("2");

  test("a tombstone wins in every order", (): void => {
    const [deleted, kept] = [buildMark(getRandom), buildMark(getRandom)];
    const records = [deleted, kept, buildTombstone(deleted)];
    const [first, second] = [new MarkSet(), new MarkSet()];
    first.mergeRecords(records);
    second.mergeRecords(records.toReversed());
    assert.deepEqual([first.listMarks(IMAGE), second.listMarks(IMAGE)], [[kept], [kept]]);
    assert.equal(first.computeDigest(), second.computeDigest());
    assert.deepEqual(first.mergeRecords(records), []);
  });

  test("the digest is that of the documented example, and selects the differing bucket", (): void => {
    const [set, mark] = [new MarkSet(), buildMark(getRandom, { id: "1f2e3d4c5b6a7988" })];
    set.mergeRecords([mark]);
    assert.equal(set.computeDigest(), "000000005b6a7988".padEnd(128, "0"));
    set.mergeRecords([buildMark(getRandom, { id: "f000000000000001" })]);
    const previousDigest = set.computeDigest();
    set.mergeRecords([buildTombstone(mark)]);
    assert.equal(set.computeDigest().slice(8, 16), "1f2e3d4c");
    assert.deepEqual(set.listDifferingRecords([previousDigest]), [buildTombstone(mark)]);
  });

  test("a full set refuses a mark and accepts a tombstone", (): void => {
    const [set, mark] = [new MarkSet(), buildMark(getRandom)];
    set.mergeRecords(
      Array.from({ length: MAX_RECORD_COUNT }, (_: unknown, index: number): Mark =>
        index === 0 ? mark : { ...mark, id: index.toString(16).padStart(16, "0") },
      ),
    );
    assert.deepEqual(set.mergeRecords([buildMark(getRandom), buildTombstone(mark)]), [buildTombstone(mark)]);
  });
});

/** Peers that get each other's messages 300 ms later. A restarted peer gets the latest values, as from an SFU. */
class FakeCall {
  readonly peers: { set: MarkSet; replicator: MarkReplicator }[] = [];
  readonly sentTexts: string[] = [];
  lossRatio: number = 0;
  private readonly latestValues = new Map<number, Pick<Message, "topic" | "text" | "sender">>();

  constructor(
    private readonly context: TestContext,
    readonly getRandom: () => number,
    peerCount: number,
  ) {
    for (let index = 0; index < peerCount; index++) this.startPeer(index);
  }

  /** The peer starts with an empty set. */
  startPeer(index: number): void {
    const sendMessage: Session["sendMessage"] = (topic, data, options): Promise<void> => {
      const message = { topic, text: String(data), sender: String(index) };
      assert.ok(Buffer.byteLength(message.text) <= (options?.latestValue ? 256 : 16_384));
      if (options?.latestValue) this.latestValues.set(index, message);
      this.sentTexts.push(message.text);
      for (const receiverIndex of this.peers.keys()) {
        if (receiverIndex === index || (!options?.latestValue && this.getRandom() < this.lossRatio)) continue;
        setTimeout((): void => this.peers[receiverIndex]?.replicator.handleMessage(message), 300);
      }
      return Promise.resolve();
    };
    const [set, role]: [MarkSet, Role] = [new MarkSet(), index === 0 ? "field" : "expert"];
    const mergeRecords = (records: MarkRecord[]): void => {
      if (set.mergeRecords(records).length > 0) replicator.publishDigest();
    };
    const replicator = new MarkReplicator({ role, sendMessage }, set, mergeRecords, this.getRandom);
    this.peers[index]?.replicator.stopReplication();
    this.peers[index] = { set, replicator };
    for (const [senderIndex, message] of this.latestValues)
      if (senderIndex !== index) replicator.handleMessage(message);
  }

  addRecord(index: number, record: MarkRecord): void {
    this.peers[index]?.replicator.sendRecords([record]);
    this.peers[index]?.replicator.handleMessage({ topic: "marks", text: formatRecords([record]), sender: "" });
  }

  advanceTime(durationMs: number): void {
    for (let elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 100) this.context.mock.timers.tick(100);
  }
}

void describe("the replication of marks", (): void => {
  test("peers converge after lost messages and restarts, and then send nothing", (context: TestContext): void => {
    context.mock.timers.enable({ apis: ["setTimeout"] });
    for (let seed = 1; seed <= 20; seed++) {
      const call = new FakeCall(context, createRandom(String(seed)), 2 + (seed % 4));
      const expected = new MarkSet();
      call.lossRatio = 0.6;
      for (let markIndex = 0; markIndex < 30; markIndex++) {
        const [mark, peerIndex] = [buildMark(call.getRandom), Math.floor(call.getRandom() * call.peers.length)];
        for (const record of markIndex % 3 === 0 ? [mark, buildTombstone(mark)] : [mark]) {
          call.addRecord(peerIndex, record);
          expected.mergeRecords([record]);
          call.advanceTime(1000 * call.getRandom());
        }
      }
      call.advanceTime(30_000);
      call.lossRatio = 0;
      call.advanceTime(130_000);
      call.startPeer(seed % call.peers.length);
      call.advanceTime(20_000);
      for (const { set } of call.peers) assert.deepEqual(set.listMarks(), expected.listMarks(), `seed ${seed}`);
      const sentCount = call.sentTexts.length;
      call.advanceTime(300_000);
      assert.equal(call.sentTexts.length, sentCount);
    }
  });

  test("a call without marks sends nothing, and the technician leaves a late joiner to an expert", (context: TestContext): void => {
    context.mock.timers.enable({ apis: ["setTimeout"] });
    const call = new FakeCall(context, createRandom("3"), 2);
    call.advanceTime(60_000);
    assert.equal(call.sentTexts.length, 0);
    const mark = buildMark(call.getRandom);
    call.addRecord(1, mark);
    call.advanceTime(60_000);
    call.startPeer(2);
    call.advanceTime(60_000);
    assert.deepEqual(call.peers[2]?.set.listMarks(), [mark]);
    assert.equal(call.sentTexts.filter((text: string): boolean => text.includes(mark.id)).length, 2);
  });
});

test("a viewport zooms around a position, keeps the frame covered, and zooms out for a hidden point", (): void => {
  const viewport = new Viewport({ width: 4000, height: 2000 }, { width: 400, height: 800 });
  assert.deepEqual(viewport.getImageBox(), { left: 0, top: 300, width: 400, height: 200 });
  assert.deepEqual(viewport.convertToPoint([100, 0]), [2500, 0]);
  viewport.transformImage([100, 400], [100, 400], 8);
  assert.deepEqual(viewport.convertToPosition([2500, 5000]), [100, 400]);
  viewport.transformImage([0, 0], [9000, 9000]);
  assert.deepEqual(viewport.getImageBox(), { left: 0, top: 0, width: 3200, height: 1600 });
  viewport.revealPoints([[100, 100]]);
  assert.equal(viewport.getImageBox().width, 3200);
  viewport.revealPoints([[9000, 100]]);
  assert.equal(viewport.getImageBox().width, 400);
});

/** Stands for the sessions of both users: each message reaches every listener. */
class ShutterFixture {
  readonly settings = { local: { videoPaused: false }, remote: { videoPaused: false } };
  readonly session: Session;
  readonly shutter: Shutter;
  readonly states: string[] = [];
  readonly announcedIds: string[] = [];
  sentCount: number = 0;
  takePhoto = (): Promise<File> => Promise.resolve(new File([], "photo.jpg"));
  private readonly events = new EventTarget();

  constructor() {
    this.session = {
      settings: this.settings,
      on: (name: string, listener: (value: unknown) => void): (() => void) => {
        const handleEvent = (event: Event): void => listener((event as CustomEvent).detail);
        this.events.addEventListener(name, handleEvent);
        return (): void => this.events.removeEventListener(name, handleEvent);
      },
      sendMessage: (topic: string, text: string): Promise<void> =>
        Promise.resolve(this.emitEvent("message", { topic, text, sender: "" })).then((): void => undefined),
      sendFile: (_: File, options: { onTransferId(id: string): void }): Promise<void> => {
        options.onTransferId(String(++this.sentCount));
        return Promise.resolve();
      },
    } as unknown as Session;
    watchShutter(this.session, (state: string): void => void this.states.push(state));
    this.shutter = serveShutter(this.session, {
      takePhoto: (): Promise<File> => this.takePhoto(),
      onPhoto: ({ transferId }): void => void this.announcedIds.push(transferId),
    });
    this.shutter.setState("ready");
  }

  emitEvent(name: string, detail: unknown): boolean {
    return this.events.dispatchEvent(new CustomEvent(name, { detail }));
  }

  setPaused(side: "local" | "remote", isPaused: boolean): void {
    this.settings[side].videoPaused = isPaused;
    this.emitEvent("settings", this.settings);
  }
}

void describe("the remote shutter", (): void => {
  test("takes no photo while it is disabled or either side has paused", async (): Promise<void> => {
    const fixture = new ShutterFixture();
    for (const side of ["local", "remote"] as const) {
      fixture.setPaused(side, true);
      assert.equal(await requestPhoto(fixture.session), "paused");
      fixture.setPaused(side, false);
    }
    fixture.shutter.setState("disabled");
    assert.equal(await requestPhoto(fixture.session), "disabled");
    assert.deepEqual(fixture.states, ["unavailable", "ready", "paused", "ready", "paused", "ready", "disabled"]);
    assert.equal(fixture.sentCount, 0);
  });

  test("discards a photo whose capture overlaps a pause", async (): Promise<void> => {
    const fixture = new ShutterFixture();
    let finishCapture: ((file: File) => void) | undefined;
    fixture.takePhoto = (): Promise<File> => new Promise((resolve): void => void (finishCapture = resolve));
    const result = requestPhoto(fixture.session);
    await flushPromises();
    assert.equal(await requestPhoto(fixture.session), "busy");
    fixture.setPaused("local", true);
    fixture.setPaused("local", false);
    finishCapture?.(new File([], "photo.jpg"));
    assert.deepEqual([await result, fixture.sentCount], ["failed", 0]);
  });

  test("announces each photo, and keeps at most three undelivered", async (): Promise<void> => {
    const fixture = new ShutterFixture();
    for (const expected of ["taken", "taken", "taken", "busy"])
      assert.equal(await requestPhoto(fixture.session), expected);
    fixture.emitEvent("transfer", { id: "2", state: "completed" });
    assert.equal(await requestPhoto(fixture.session), "taken");
    assert.deepEqual(fixture.announcedIds, ["1", "2", "3", "4"]);
  });
});
