import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { setImmediate as yieldToTasks } from "node:timers/promises";
import { publishDevices } from "../../src/devices/index.js";
import type { Status } from "../../src/index.js";

class FakeStream extends Set<object> {
  addTrack = this.add.bind(this);
  removeTrack = this.delete.bind(this);
  getTracks = (): object[] => [...this];
}

/** A field peer's devices on a fake browser and a fake clock. */
class Fixture {
  /** The kind of device of each request. */
  readonly requests: string[] = [];
  setStatus!: (status: Pick<Status, "status" | "reason">) => void;

  constructor(
    private readonly context: TestContext,
    public permission: PermissionState,
  ) {
    const getUserMedia = (constraints: MediaStreamConstraints): Promise<FakeStream> => {
      this.requests.push(...Object.keys(constraints));
      if (this.permission !== "granted") return Promise.reject(new DOMException("", "NotAllowedError"));
      return Promise.resolve(new FakeStream([Object.assign(new EventTarget(), { stop: context.mock.fn() })]));
    };
    const permissions = { query: (): object => ({ state: this.permission }) };
    Object.defineProperty(globalThis, "navigator", {
      value: { mediaDevices: { getUserMedia }, permissions },
      configurable: true,
    });
    Object.assign(globalThis, { MediaStream: FakeStream });
    context.mock.timers.enable({ apis: ["setTimeout", "setInterval"] });
    const on = (_: string, listener: unknown): (() => void) => {
      this.setStatus = listener as Fixture["setStatus"];
      return context.mock.fn();
    };
    publishDevices({
      role: "field",
      on,
      publishStream: context.mock.fn(),
      setSpeaker: (): Promise<void> => Promise.resolve(),
    });
  }

  async takeRequestsAfter(seconds: number): Promise<string[]> {
    await yieldToTasks();
    for (let second = 0; second < seconds; second++) {
      this.context.mock.timers.tick(1000);
      await yieldToTasks();
    }
    return this.requests.splice(0);
  }
}

test("a dismissed prompt is not repeated, and a later permission is used", async (context: TestContext): Promise<void> => {
  const fixture = new Fixture(context, "prompt");
  assert.deepEqual(await fixture.takeRequestsAfter(10), ["video", "audio"]);
  fixture.permission = "granted";
  assert.deepEqual(await fixture.takeRequestsAfter(10), ["video", "audio"]);
});

test("a hung camera is reopened alone, until the session ends", async (context: TestContext): Promise<void> => {
  const fixture = new Fixture(context, "granted");
  await fixture.takeRequestsAfter(1);
  fixture.setStatus({ status: "recovering", reason: "capture_frozen" });
  assert.deepEqual(await fixture.takeRequestsAfter(11), ["video", "video"]);
  fixture.setStatus({ status: "ended", reason: "user_left" });
  assert.deepEqual(await fixture.takeRequestsAfter(11), []);
});
