import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { listRendezvousUrls, RendezvousLink } from "../../src/worker/rendezvous-link.js";

class FakeSocket {
  static readonly CONNECTING = 0;
  static readonly OPEN = 1;
  static readonly CLOSED = 3;
  static dialed: FakeSocket[] = [];
  readyState: number = FakeSocket.CONNECTING;
  readonly bufferedAmount = 0;
  readonly sent: number[] = [];
  onopen?: () => void;
  onmessage?: (event: { data: ArrayBuffer }) => void;

  constructor() {
    FakeSocket.dialed.push(this);
  }

  completeDial(): void {
    this.readyState = FakeSocket.OPEN;
    this.onopen?.();
  }

  send(packet: Uint8Array): void {
    this.sent.push(...packet);
  }

  close(): void {
    this.readyState = FakeSocket.CLOSED;
  }
}

/** Returns a function that sets the time, sends a packet of one byte on a new link, and returns the newest socket. */
function createSender(context: TestContext): (time: number, value?: number) => FakeSocket {
  let now = 0;
  FakeSocket.dialed = [];
  Object.assign(globalThis, { WebSocket: FakeSocket });
  context.mock.method(performance, "now", (): number => now);
  const link = new RendezvousLink(
    { dialSocket: (url: string): WebSocket => new WebSocket(url) },
    ["wss://relay.example.test/v1/rendezvous"],
    (): void => undefined,
  );
  return (time: number, value: number = 0): FakeSocket => {
    now = time;
    link.sendPacket(Uint8Array.of(value));
    return FakeSocket.dialed.at(-1) as FakeSocket;
  };
}

test("a relay's rendezvous is reached over TLS, or else over TCP", (): void => {
  const plainUrls = ["turn:[2001:db8::1]:3478?transport=udp", "turn:[2001:db8::1]:3478?transport=tcp"];
  assert.deepEqual(listRendezvousUrls(plainUrls), ["ws://[2001:db8::1]:3478/v1/rendezvous"]);
  assert.deepEqual(listRendezvousUrls([...plainUrls, "turns:relay.example.test:443?transport=tcp"]), [
    "wss://relay.example.test:443/v1/rendezvous",
  ]);
});

test("a link sends only its newest packet on opening, and replaces a socket that stops answering", (context: TestContext): void => {
  const sendAt = createSender(context);
  sendAt(0, 1);
  const first = sendAt(200, 2);
  first.completeDial();
  assert.deepEqual(first.sent, [2]);
  first.onmessage?.({ data: new ArrayBuffer(1) });
  assert.equal(sendAt(60_000), first);
  assert.equal(sendAt(61_100), first);
  assert.notEqual(sendAt(61_300), first);
  assert.equal(first.readyState, FakeSocket.CLOSED);
});

test("dials that hang back off, and those that fail are a second apart", (context: TestContext): void => {
  const sendAt = createSender(context);
  for (let time = 0; time < 30_000; time += 250) sendAt(time);
  assert.equal(FakeSocket.dialed.length, 4);
  for (let time = 40_000; time < 50_000; time += 250) sendAt(time).close();
  assert.equal(FakeSocket.dialed.length, 14);
});
