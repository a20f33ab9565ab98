import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { test } from "node:test";
import { insertExtent, sliceExtents, type Extent } from "../../src/storage/extents.js";

test("extents read like a sparse file after any sequence of writes", async (): Promise<void> => {
  for (let seed = 0; seed < 50; seed++) {
    const expected = Buffer.alloc(300).fill(255, 0, seed);
    const extents: Extent[] = [{ offset: 0, data: new Blob([expected.subarray(0, seed)]) }];
    for (let step = 1, fileSize = seed; step <= 12; step++) {
      const [offset = 0, random = 0, start = 0, readSize = 0] = createHash("sha256").update(`${seed} ${step}`).digest();
      const data = Buffer.alloc(1 + (random % 40), step);
      expected.set(data, offset);
      fileSize = Math.max(fileSize, offset + data.length);
      insertExtent(extents, { offset, data: new Blob([data]) });
      for (const range of [[], [start, start + readSize]]) {
        const actual = Buffer.from(await sliceExtents(extents, ...range).arrayBuffer());
        assert.deepEqual(actual, expected.subarray(0, fileSize).subarray(...range), `seed ${seed}, step ${step}`);
      }
    }
  }
});
