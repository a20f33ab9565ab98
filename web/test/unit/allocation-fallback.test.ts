import assert from "node:assert/strict";
import { test } from "node:test";
import { AllocationFallback } from "../../src/paths/allocation-fallback.js";

test("the field peer allocates only if the relay answers and the expert's allocation does not", (): void => {
  const fallback = new AllocationFallback();
  const satelliteSetup = { negotiatedAt: 0, reflexiveAt: 600, remoteCandidateAt: 1000 };
  assert.equal(fallback.takeIfDue(3700, satelliteSetup), false);
  assert.equal(fallback.takeIfDue(9000, { ...satelliteSetup, iceConnectedAt: 2000 }), false);
  assert.equal(fallback.takeIfDue(9000, { ...satelliteSetup, reflexiveAt: undefined }), false);
  assert.equal(fallback.takeIfDue(9000, { ...satelliteSetup, remoteCandidateAt: undefined }), false);
  assert.equal(fallback.isRecent(9000), false);

  assert.equal(fallback.takeIfDue(3800, satelliteSetup), true);
  assert.equal(fallback.isRecent(63_000), true);
  assert.equal(fallback.isRecent(64_000), false);
});
