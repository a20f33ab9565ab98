import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { setImmediate } from "node:timers/promises";
import { SocketDialer } from "../../src/worker/socket-dialer.js";

const URL = "wss://node.example.test/v1/session";

/** A host behind mocks of the clock, `fetch` and `WebSocket`. */
class Host {
  now: number = 0;
  isUp: boolean = false;
  allowsRequests: boolean = true;
  webSocketCount: number = 0;
  private readonly dialer = new SocketDialer();

  constructor(context: TestContext) {
    const completeDial = (socket: EventTarget): void => {
      this.webSocketCount++;
      queueMicrotask((): void => void socket.dispatchEvent(new Event(this.isUp ? "open" : "close")));
    };
    class FakeSocket extends EventTarget {
      constructor() {
        super();
        completeDial(this);
      }
    }
    Object.assign(globalThis, { WebSocket: FakeSocket, CloseEvent: Event });
    context.mock.method(performance, "now", (): number => this.now);
    context.mock.method(globalThis, "fetch", (): Promise<void> =>
      this.isUp && this.allowsRequests ? Promise.resolve() : Promise.reject(new TypeError("Failed to fetch")),
    );
  }

  /** Dials once a second, and returns how many of these dials have opened a WebSocket. */
  async dialRepeatedly(dialCount: number, isUrgent: boolean = false): Promise<number> {
    const previousCount = this.webSocketCount;
    for (let index = 0; index < dialCount; index++) {
      this.now += 1000;
      this.dialer.dialSocket(URL, isUrgent);
      await setImmediate();
    }
    return this.webSocketCount - previousCount;
  }
}

test("a dead host causes few failed WebSockets, and the first dial after its return opens one", async (context: TestContext): Promise<void> => {
  const host = new Host(context);
  assert.equal(await host.dialRepeatedly(4), 4);
  assert.equal(await host.dialRepeatedly(120), 3);
  assert.equal(await host.dialRepeatedly(1, true), 1);
  host.isUp = true;
  assert.equal(await host.dialRepeatedly(1), 1);
});

test("a page whose requests are blocked still dials in each minute", async (context: TestContext): Promise<void> => {
  const host = new Host(context);
  host.allowsRequests = false;
  await host.dialRepeatedly(600);
  assert.ok((await host.dialRepeatedly(60)) >= 1);
});
