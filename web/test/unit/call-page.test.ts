import assert from "node:assert/strict";
import { test } from "node:test";
import { Batch, type BatchEntry } from "../../call/batch.js";
import { makePathsUnique } from "../../call/download-request.js";

function buildEntry(id: string, state: BatchEntry["state"]): BatchEntry {
  return { id, name: `${id}.jpg`, size: 2e6, savedBytes: state === "completed" ? 2e6 : 0, state };
}

test("a batch counts its files until a pause follows its end", (): void => {
  const batch = new Batch();
  assert.equal(batch.setEntry(buildEntry("earlier", "completed"), 0), false);
  for (const id of ["a", "b", "c"]) batch.setEntry(buildEntry(id, "active"), 0);
  batch.setEntry(buildEntry("a", "completed"), 60_000);
  batch.setEntry(buildEntry("b", "failed"), 60_000);
  assert.equal(batch.describeProgress(true), "1 of 3 files delivered, 2.0 MB of 4.0 MB, 1 failed");
  batch.setEntry(buildEntry("c", "completed"), 120_000);
  batch.setEntry(buildEntry("d", "active"), 121_000);
  batch.setEntry(buildEntry("d", "cancelled"), 122_000);
  assert.equal(batch.describeProgress(false), "2 of 4 files received, 4.0 MB, 1 failed, 1 cancelled");
  batch.setEntry(buildEntry("e", "active"), 180_000);
  assert.equal(batch.describeProgress(true), "Sending e.jpg: 0 kB of 2.0 MB");
});

test("a batch continues after a reload with the files that the SDK reports again", (): void => {
  const batch = new Batch([buildEntry("a", "completed"), buildEntry("b", "active"), buildEntry("c", "active")]);
  batch.setEntry(buildEntry("b", "completed"), 60_000);
  batch.setEntry(buildEntry("c", "active"), 120_000);
  assert.equal(batch.describeProgress(true), "2 of 3 files delivered, 4.0 MB of 6.0 MB");
});

test("equal paths in an archive are numbered", (): void => {
  assert.deepEqual(makePathsUnique(["a.jpg", "A.JPG", "a (1).jpg", "a.jpg", "v1.0/log", "v1.0/log"]), [
    "a.jpg",
    "A (1).JPG",
    "a (1) (1).jpg",
    "a (2).jpg",
    "v1.0/log",
    "v1.0/log (1)",
  ]);
});

test("a file in an archive does not take the name of a directory", (): void => {
  assert.deepEqual(makePathsUnique(["Report", "report/a", "report/a/page.bin"]), [
    "Report (1)",
    "report/a (1)",
    "report/a/page.bin",
  ]);
});

test("an incoming batch counts what its sender has announced, and claims no total otherwise", (): void => {
  const batch = new Batch();
  batch.setUnoffered({ pending: 4, failed: 0 }, 0);
  for (const [id, now] of [
    ["a", 0],
    ["b", 60_000],
  ] as const) {
    for (const state of ["active", "completed"] as const) batch.setEntry(buildEntry(id, state), now);
  }
  batch.setUnoffered({ pending: 2, failed: 0 }, 60_000);
  assert.equal(batch.describeProgress(false), "2 files received, 4.0 MB, 2 more expected");
  batch.setUnoffered({ pending: 0, failed: 2 }, 120_000);
  assert.equal(batch.setUnoffered(undefined, 180_000), false);
  assert.equal(batch.describeProgress(false), "2 of 4 files received, 4.0 MB, 2 failed");
  batch.setEntry(buildEntry("c", "active"), 180_000);
  assert.equal(batch.describeProgress(false), "Receiving c.jpg: 0 kB of 2.0 MB");
});

test("a batch's progress says who has paused its unfinished files", (): void => {
  const batch = new Batch();
  const describePause = (id: string): string => ({ a: "Paused by the expert", b: "Paused" })[id] ?? "";
  const setEntry = (id: string, state: BatchEntry["state"]): boolean =>
    batch.setEntry({ id, name: `${id}.jpg`, size: 2e6, savedBytes: 0, state }, 0);
  setEntry("a", "active");
  assert.equal(batch.describeProgress(true, describePause), "Paused by the expert: a.jpg, 0 kB of 2.0 MB");
  for (const id of ["b", "c"]) setEntry(id, "active");
  assert.match(batch.describeProgress(true, describePause), /6\.0 MB, 1 paused by the expert, 1 paused$/);
  setEntry("a", "cancelled");
  assert.match(batch.describeProgress(true, describePause), /4\.0 MB, 1 paused, 1 cancelled$/);
});
