import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { watchRefusals } from "../../call/tab-takeover.js";
import type { Session, Status } from "../../src/index.js";

test("only a tab that never ran the call makes a replaced tab reload", (context: TestContext): void => {
  const postMessage = context.mock.fn();
  class FakeChannel {
    readonly postMessage: () => void = postMessage;
    readonly close: () => void = context.mock.fn();
  }
  Object.assign(globalThis, { BroadcastChannel: FakeChannel });
  const on = context.mock.fn();
  watchRefusals({ role: "field", sessionId: "call", on } as unknown as Session);
  const reportStatus = on.mock.calls[0]?.arguments[1] as (status: Partial<Status>) => void;
  reportStatus({ status: "ended", reason: "unauthorized" });
  assert.equal(postMessage.mock.callCount(), 1);
  reportStatus({ status: "healthy", reason: "fresh_evidence" });
  reportStatus({ status: "ended", reason: "unauthorized" });
  assert.equal(postMessage.mock.callCount(), 1);
});
