import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { listSentPhotos, watchSentPhotos } from "../../call/sent-photos.js";

test("the list of sent photos waits for the copies from before a reload", async (): Promise<void> => {
  const call = { role: "field", sessionId: "survey" } as const;
  const copy = { ...call, transferId: "1", name: "weld.jpg", size: 5, savedAt: Date.now() };
  const url = `https://example.test/sent-photo?${encodeURIComponent(JSON.stringify(copy))}`;
  Object.assign(globalThis, {
    // A real channel would keep the process running.
    BroadcastChannel: EventTarget,
    caches: { has: () => setImmediate(true), open: () => setImmediate({ keys: () => setImmediate([{ url }]) }) },
  });
  const watching = watchSentPhotos(call, (): void => undefined);
  assert.deepEqual(await listSentPhotos(), [copy]);
  await watching;
});
