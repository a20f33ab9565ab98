import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { formatSubprotocols } from "../../src/worker/early-hello.js";

test("a new store's early hello equals the one that Go encodes", (): void => {
  const instanceId = Uint8Array.of(0xff, 0xff, 0xfe, 0xfb, 0xef, 0xbe, 0, 1);
  const record = { storeId: "store", startCount: 1_800_000_000_000, state: new Uint8Array() };
  const expected = readFileSync("../internal/wire/testdata/early_hello.txt", "utf8");
  assert.equal(formatSubprotocols("token", instanceId, record).join(", "), expected);
  assert.deepEqual(formatSubprotocols("token", instanceId, { ...record, state: Uint8Array.of(1) }), []);
});
