import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { DatagramBatch, readDatagrams } from "../../src/carrier/datagram-batch.js";
import { Link, type Channel } from "../../src/carrier/link.js";

const PROBE: number[] = [0x80, 0, 1];
const PROBE_ANSWER: number[] = [0x80, 0, 2];

/** Each datagram is identified by its length. */
class Fixture {
  readonly laneLengths: number[] = [];
  readonly channelLengths: number[] = [];
  readonly channel = Object.assign(new EventTarget(), {
    readyState: "open",
    bufferedAmount: 0,
    send: ({ byteLength }: ArrayBuffer): void => void this.channelLengths.push(byteLength),
  });
  readonly link = new Link(this.channel as unknown as Channel, (): void => undefined);
  frameCount: number = Infinity;
  probeCount: number = 0;

  constructor() {
    this.link.addLane({
      sendDatagram: (payload: ArrayBuffer): boolean => {
        if (this.laneLengths.length >= this.frameCount) return false;
        if (new Uint8Array(payload).join() === PROBE.join()) this.probeCount++;
        else this.laneLengths.push(payload.byteLength);
        return true;
      },
    });
  }

  receiveOnChannel(bytes: number[]): void {
    this.channel.dispatchEvent(new MessageEvent("message", { data: Uint8Array.from(bytes).buffer }));
  }
}

for (const hasLaneDelivered of [true, false]) {
  test(hasLaneDelivered ? "working lanes stay" : "silent lanes are replaced", (context: TestContext): void => {
    context.mock.timers.enable({ apis: ["setTimeout"] });
    const { link, channel, laneLengths, channelLengths } = new Fixture();
    channel.dispatchEvent(new Event("open"));
    if (hasLaneDelivered) link.receivePayload(new ArrayBuffer(1), "lanes");
    link.sendDatagram(new ArrayBuffer(4));
    context.mock.timers.tick(2000);
    link.sendDatagram(new ArrayBuffer(5));
    assert.deepEqual([laneLengths, channelLengths], hasLaneDelivered ? [[4, 5], []] : [[4], [5]]);
  });
}

test("a link follows the other end to the channel, and drops what would queue there", (): void => {
  const { link, channel, channelLengths } = new Fixture();
  channel.dispatchEvent(new MessageEvent("message", { data: new ArrayBuffer(1) }));
  link.sendDatagram(new ArrayBuffer(5));
  channel.bufferedAmount = 100_000;
  link.sendDatagram(new ArrayBuffer(6));
  assert.deepEqual(channelLengths, [5]);
});

test("only the newest datagram waits while a link is not writable", (): void => {
  const { link, laneLengths } = new Fixture();
  link.setWritable(false);
  for (const length of [1, 2, 3]) link.sendDatagram(new ArrayBuffer(length));
  assert.deepEqual(laneLengths, []);
  link.setWritable(true);
  assert.deepEqual(laneLengths, [3]);
});

test("a link stays on a lane until its pool is empty", (): void => {
  const fixture = new Fixture();
  fixture.link.addLane({ sendDatagram: (): boolean => true });
  for (const frameCount of [1, 1, 2]) {
    fixture.frameCount = frameCount;
    fixture.link.sendDatagram(new ArrayBuffer(frameCount));
  }
  assert.deepEqual(fixture.laneLengths, [1]);
});

test("lanes that stop giving frames are replaced by the channel", (context: TestContext): void => {
  let now = 0;
  context.mock.method(performance, "now", (): number => now);
  const fixture = new Fixture();
  fixture.frameCount = 1;
  for (let length = 1; length <= 5; length++, now += 1000) fixture.link.sendDatagram(new ArrayBuffer(length));
  assert.deepEqual([fixture.laneLengths, fixture.channelLengths], [[1], [3, 4, 5]]);
});

test("a link returns to its lanes once they have frames and a probe is answered", (context: TestContext): void => {
  let now = 0;
  context.mock.method(performance, "now", (): number => now);
  const fixture = new Fixture();
  const { link } = fixture;
  const sendLater = (length: number): void => {
    now += 1000;
    link.sendDatagram(new ArrayBuffer(length));
  };
  link.receivePayload(new ArrayBuffer(1), "lanes");
  fixture.frameCount = 0;
  [4, 5].forEach(sendLater);
  fixture.frameCount = Infinity;
  sendLater(6);
  assert.deepEqual([link.carrier, fixture.probeCount], ["channel", 1]);
  fixture.receiveOnChannel(PROBE_ANSWER);
  // The other end's own lanes may still fail.
  fixture.receiveOnChannel([1]);
  sendLater(7);
  assert.deepEqual([link.carrier, fixture.channelLengths, fixture.laneLengths], ["lanes", [5, 6], [7]]);
});

test("a link leaves its lanes before their loss breaks the SRTP index", (context: TestContext): void => {
  context.mock.method(performance, "now", (): number => 0);
  const fixture = new Fixture();
  const { link } = fixture;
  link.receivePayload(new ArrayBuffer(1), "lanes");
  for (let index = 0; index < 40_000; index++) link.sendDatagram(new ArrayBuffer(4));
  assert.equal(link.carrier, "channel");
  assert.ok(fixture.laneLengths.length + fixture.probeCount < 32_768);
  assert.equal(fixture.laneLengths.length + fixture.channelLengths.length, 40_000);
  fixture.receiveOnChannel(PROBE_ANSWER);
  link.sendDatagram(new ArrayBuffer(5));
  assert.equal(fixture.laneLengths.at(-1), 5);
});

test("a link stays on lanes whose probes are answered", (context: TestContext): void => {
  context.mock.method(performance, "now", (): number => 0);
  const fixture = new Fixture();
  for (let index = 0; index < 40_000; index++) {
    const { probeCount } = fixture;
    fixture.link.sendDatagram(new ArrayBuffer(4));
    if (fixture.probeCount > probeCount) fixture.receiveOnChannel(PROBE_ANSWER);
  }
  assert.equal(fixture.laneLengths.length, 40_000);
});

test("a link that has received no datagram stays on the channel", (context: TestContext): void => {
  context.mock.timers.enable({ apis: ["setTimeout"] });
  const fixture = new Fixture();
  fixture.channel.dispatchEvent(new Event("open"));
  context.mock.timers.tick(2000);
  fixture.receiveOnChannel(PROBE_ANSWER);
  assert.equal(fixture.link.carrier, "channel");
});

test("datagrams wait in order for frames, and old ones are dropped", (context: TestContext): void => {
  let now = 0;
  context.mock.method(performance, "now", (): number => now);
  const fixture = new Fixture();
  fixture.frameCount = 0;
  for (const length of [1, 2, 3]) {
    now += 60;
    fixture.link.sendDatagram(new ArrayBuffer(length));
  }
  fixture.frameCount = 3;
  fixture.link.flushQueue();
  assert.deepEqual(fixture.laneLengths, [2, 3]);
});

test("a batch returns its datagrams, and drops one that does not fit", (): void => {
  const batch = new DatagramBatch();
  batch.appendDatagram(1, 7, Uint8Array.of(1, 2));
  batch.appendDatagram(1, 8, new Uint8Array(1 << 20));
  batch.appendDatagram(2, 9, Uint8Array.of(3));
  const records: number[][] = [];
  readDatagrams(batch.takeRecords(), (routeId: number, datagram: ArrayBuffer): void => {
    records.push([routeId, ...new Uint8Array(datagram)]);
  });
  assert.deepEqual(records, [
    [7, 1, 2],
    [9, 3],
  ]);
});
