import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import type { ChatEntry } from "../../call/chat-log.js";
import { findSuccessor, generateUuid } from "../../call/chat-order.js";

function buildEntry(id: string, isUnread: boolean = true): ChatEntry {
  return { id, text: "", state: "received", isUnread };
}

test("an answer follows its question although its author's clock is an hour behind", (context: TestContext): void => {
  const question = buildEntry(generateUuid([]));
  const earlierTime = Date.now() - 3_600_000;
  context.mock.method(Date, "now", (): number => earlierTime);
  const answer = buildEntry(generateUuid([question]));
  assert.match(answer.id, /^[0-9a-f-]{36}$/);
  assert.equal(findSuccessor([answer], question.id), answer);
  assert.equal(findSuccessor([question], answer.id), undefined);
});

test("a message passes neither a read one nor one of an earlier release", (): void => {
  const firstId = generateUuid([]);
  const second = buildEntry(generateUuid([buildEntry(firstId)]));
  const third = buildEntry(generateUuid([second]));
  assert.equal(findSuccessor([second, third], firstId), second);
  assert.equal(findSuccessor([buildEntry(second.id, false), third], firstId), third);
  assert.equal(findSuccessor([second, buildEntry(crypto.randomUUID())], firstId), undefined);
  assert.equal(findSuccessor([second, third], crypto.randomUUID()), undefined);
});

test("an ID keeps its form after a message with the largest time", (): void => {
  assert.match(generateUuid([buildEntry("ffffffff-ffff-7000-8000-000000000000")]), /^[0-9a-f-]{36}$/);
});
