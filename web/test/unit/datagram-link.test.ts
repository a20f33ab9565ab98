import assert from "node:assert/strict";
import { mock, test, type TestContext } from "node:test";
import { DatagramLink, type Channel } from "../../src/worker/datagram-link.js";

class FakeChannel extends EventTarget implements Channel {
  readyState: RTCDataChannelState = "open";
  bufferedAmount: number = 0;
  bufferedAmountLowThreshold: number = 0;
  readonly sentIds: (number | undefined)[] = [];

  send(datagram: Uint8Array): void {
    this.bufferedAmount += datagram.length;
    this.sentIds.push(datagram[0]);
  }

  drainBuffer(): void {
    this.bufferedAmount = 0;
    this.dispatchEvent(new Event("bufferedamountlow"));
  }
}

function sendSegments(link: DatagramLink, ids: number[]): void {
  for (const id of ids) link.sendSegment(new Uint8Array(1100).fill(id));
}

test("control overtakes queued segments, which expire and report congestion once", (context: TestContext): void => {
  let now = 0;
  context.mock.method(performance, "now", (): number => now);
  const main = new FakeChannel();
  const reportCongestion = mock.fn();
  const link = new DatagramLink(main, reportCongestion);
  sendSegments(link, [1, 2, 3, 4, 5]);
  link.sendControl(Uint8Array.of(9));
  main.drainBuffer();
  assert.equal(reportCongestion.mock.callCount(), 0);
  now = 150;
  sendSegments(link, [6]);
  now = 250;
  main.drainBuffer();
  assert.deepEqual(main.sentIds, [1, 2, 9, 3, 4, 6]);
  assert.equal(reportCongestion.mock.callCount(), 1);
});

test("segments avoid a blocked stripe, and return to the main channel when all stripes have closed", (): void => {
  const [main, blocked, working] = [new FakeChannel(), new FakeChannel(), new FakeChannel()];
  const link = new DatagramLink(main, mock.fn());
  link.addStripe(blocked);
  link.addStripe(working);
  sendSegments(link, [1, 2]);
  working.drainBuffer();
  sendSegments(link, [3]);
  blocked.readyState = working.readyState = "closed";
  sendSegments(link, [4]);
  assert.deepEqual([blocked.sentIds, working.sentIds, main.sentIds], [[1], [2, 3], [4]]);
});
