import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { classifyEntries } from "../../src/storage/layout.js";
import { concatenateEntries, getChunkEntryName, type ReadableEntry } from "../../src/storage/recording-chunks.js";
import { MAX_QUEUED_SIZE, RecordingBuffer, type ChunkStore } from "../../src/worker/recording-buffer.js";

interface Fixture {
  buffer: RecordingBuffer;
  /** The locator and the size of the digest. */
  offers: [string, number][];
  waitUntilIdle: () => Promise<unknown>;
}

/** Returns a buffer over a store in memory, whose operations wait for `waitForDisk`. */
function createBuffer(waitForDisk: () => Promise<void>): Fixture {
  const names = new Set(["00000000000000ab.source"]);
  const offers: [string, number][] = [];
  const operations: Promise<void>[] = [];
  const store: ChunkStore = {
    commitWrites: ([range]) => waitForDisk().then(() => void names.add(range?.name ?? "")),
    removeFile: (name) => Promise.resolve(void names.delete(name)),
    hashFile: (locator) =>
      names.has(getChunkEntryName(locator))
        ? Promise.resolve(new Uint8Array(32))
        : Promise.reject(new Error("missing")),
    listFiles: () => Promise.resolve([...names]),
  };
  const engine = {
    openRecordingBuffer: (): void => undefined,
    offerRecording: (locator: string, digest: Uint8Array): void => void offers.push([locator, digest.length]),
  };
  const buffer = new RecordingBuffer(
    () => engine,
    store,
    (operation) => operations.push(operation),
  );
  return { buffer, offers, waitUntilIdle: () => Promise.all(operations) };
}

test("an upload and a deletion wait for the writes before them", async (context: TestContext): Promise<void> => {
  context.mock.method(console, "warn", (): void => undefined);
  const { buffer, offers, waitUntilIdle } = createBuffer(() => new Promise((resolve) => setImmediate(resolve)));
  for (const name of ["a", "b"]) buffer.writeChunk(name, new Uint8Array(1));
  buffer.deleteChunk("a");
  for (const name of ["a", "b"]) buffer.startUpload(name);
  await waitUntilIdle();
  assert.deepEqual(offers, [
    ["a", 0],
    ["b", 32],
  ]);
  assert.deepEqual(await buffer.listChunks(), ["b"]);
});

test("a slow or failing disk loses chunks, and not the later ones", async (context: TestContext): Promise<void> => {
  const warn = context.mock.method(console, "warn", (): void => undefined);
  let failureCount = 1;
  const { buffer, waitUntilIdle } = createBuffer(() =>
    failureCount-- > 0 ? Promise.reject(new Error("full")) : Promise.resolve(),
  );
  for (const name of ["failed", "queued", "excess"]) buffer.writeChunk(name, new Uint8Array(MAX_QUEUED_SIZE / 2));
  await waitUntilIdle();
  buffer.writeChunk("later", new Uint8Array(MAX_QUEUED_SIZE));
  await waitUntilIdle();
  assert.deepEqual(await buffer.listChunks(), ["queued", "later"]);
  assert.equal(warn.mock.callCount(), 1);
});

test("every range of an upload reads as that of its concatenated chunks", async (): Promise<void> => {
  const createEntry = (...values: number[]): ReadableEntry => ({
    size: values.length,
    readBytes: (start, end) => Promise.resolve(Uint8Array.from(values.slice(start, end))),
    openBlob: () => Promise.resolve(new Blob([Uint8Array.from(values)])),
  });
  const upload = concatenateEntries([createEntry(1, 2, 3), createEntry(4), createEntry(5, 6)]);
  const expected = Uint8Array.of(1, 2, 3, 4, 5, 6);
  assert.deepEqual(new Uint8Array(await (await upload.openBlob()).arrayBuffer()), expected);
  for (let start = 0; start <= 7; start++)
    for (let end = start; end <= 7; end++)
      assert.deepEqual(await upload.readBytes(start, end), expected.slice(start, end));
});

test("chunks count as unfinished data, which the end of a session deletes", (): void => {
  const name = getChunkEntryName("1-a");
  assert.deepEqual(classifyEntries(new Set([name])), { receivedIds: [], unfinishedNames: [name] });
});
