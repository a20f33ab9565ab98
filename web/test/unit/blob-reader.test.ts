import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { test, type TestContext } from "node:test";
import { setImmediate as yieldToTasks } from "node:timers/promises";
import { BLOCK_SIZE, readBlocks } from "../../src/storage/blob-reader.js";

/** Returns the first block of a blob whose first `hungReadCount` reads never settle. */
async function readAfterHangs(context: TestContext, hungReadCount: number): Promise<unknown> {
  const blob = new Blob(["abc"]);
  const sliceHung = (): object => ({ arrayBuffer: (): Promise<never> => new Promise((): void => undefined) });
  context.mock.method(blob, "slice", sliceHung, { times: hungReadCount });
  context.mock.timers.enable({ apis: ["setTimeout"] });
  const result = readBlocks(blob).next().catch(String);
  for (let index = 0; index < hungReadCount; index++) {
    await yieldToTasks();
    context.mock.timers.tick(10_000);
  }
  return result;
}

test("a read that never settles is repeated", async (context: TestContext): Promise<void> => {
  const value = { offset: 0, data: new TextEncoder().encode("abc") };
  assert.deepEqual(await readAfterHangs(context, 2), { done: false, value });
});

test("a file that never answers fails", async (context: TestContext): Promise<void> => {
  assert.match(String(await readAfterHangs(context, 3)), /NotReadableError: no data at offset 0/);
});

test("each block takes over the memory of the previous one", async (): Promise<void> => {
  const content = randomBytes(2.5 * BLOCK_SIZE);
  const blocks: Uint8Array[] = [];
  for await (const { offset, data } of readBlocks(new Blob([content.subarray(0, 1000), content.subarray(1000)]))) {
    assert.ok(content.subarray(offset, offset + BLOCK_SIZE).equals(data), `the block at offset ${offset} differs`);
    blocks.push(data);
  }
  assert.deepEqual(
    blocks.map(({ length }: Uint8Array): number => length),
    [0, 0, BLOCK_SIZE / 2],
  );
});
