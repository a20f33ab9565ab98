import assert from "node:assert/strict";
import { test } from "node:test";
import { StateWriter } from "../../src/worker/state-writer.js";

test("a state that only the fallback holds is stored, but not durable until a repeated write succeeds", async (): Promise<void> => {
  const durableStates: Uint8Array[] = [];
  let isFull = true;
  const writer = new StateWriter((state: Uint8Array): Promise<boolean> => {
    if (!isFull) durableStates.push(state);
    return Promise.resolve(!isFull);
  });
  writer.saveState(Uint8Array.of(1));
  writer.saveState(Uint8Array.of(2));
  await writer.waitUntilStored();
  await assert.rejects(writer.waitUntilDurable(), /cannot be stored durably/);

  isFull = false;
  await writer.waitUntilDurable();
  await writer.waitUntilDurable();
  assert.deepEqual(durableStates, [Uint8Array.of(2)]);
});
