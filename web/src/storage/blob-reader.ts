/** Bounds memory, and the time for which a copy or a hash delays other storage operations. */
export const BLOCK_SIZE = 1 << 20;
/** A read that takes longer is repeated. It allows for a sleeping disk or a file that is fetched from a cloud drive. */
const READ_TIMEOUT_MS = 10_000;
const MAX_READ_COUNT = 3;

/** A read from a lost network drive can stay pending, which would block every later import. The first result counts. */
async function readBlock(blob: Blob, offset: number): Promise<ArrayBuffer> {
  const reads: Promise<ArrayBuffer>[] = [];
  while (reads.length < MAX_READ_COUNT) {
    reads.push(blob.slice(offset, offset + BLOCK_SIZE).arrayBuffer());
    let timer: ReturnType<typeof setTimeout> | undefined;
    const timeout = new Promise<undefined>((resolve: (value: undefined) => void): void => {
      timer = setTimeout((): void => resolve(undefined), READ_TIMEOUT_MS);
    });
    const block = await Promise.race([...reads, timeout]).finally((): void => clearTimeout(timer));
    if (block) return block;
  }
  throw new DOMException(
    `no data at offset ${offset} within ${MAX_READ_COUNT * READ_TIMEOUT_MS} ms`,
    "NotReadableError",
  );
}

/** Yields all of `blob`, at least one block. It rejects if the file changes or does not answer. */
export async function* readBlocks(blob: Blob): AsyncGenerator<{ offset: number; data: Uint8Array<ArrayBuffer> }> {
  for (let offset = 0; offset === 0 || offset < blob.size; offset += BLOCK_SIZE) {
    const data = new Uint8Array(await readBlock(blob, offset));
    if (data.length !== Math.min(BLOCK_SIZE, blob.size - offset)) {
      throw new DOMException(`the file ends after ${offset + data.length} of ${blob.size} bytes`, "NotReadableError");
    }
    yield { offset, data };
  }
}
