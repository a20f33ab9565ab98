/** Bounds memory, and the time for which a copy or a hash delays other storage operations. */
export const BLOCK_SIZE = 1 << 20;
/** A read that takes longer is repeated. It allows for a sleeping disk or a file that is fetched from a cloud drive. */
const READ_TIMEOUT_MS = 10_000;
const MAX_READ_COUNT = 3;

type Block = Uint8Array<ArrayBuffer>;

/** Chromium never settles a read if its stream is garbage collected meanwhile. */
const activeReaders = new Set<ReadableStreamBYOBReader>();

/** Consumes `buffer`. With a new buffer for each block, Chromium would collect garbage only every 100 MiB. */
async function readIntoBuffer(slice: Blob, buffer: ArrayBuffer): Promise<Block> {
  const reader = slice.stream().getReader({ mode: "byob" });
  activeReaders.add(reader);
  try {
    let size = 0;
    for (let isDone = false; !isDone && size < slice.size;) {
      const { value = new Uint8Array(), done } = await reader.read(new Uint8Array(buffer, size));
      [buffer, size, isDone] = [value.buffer, size + value.length, done];
    }
    await reader.cancel();
    return new Uint8Array(buffer, 0, size);
  } finally {
    activeReaders.delete(reader);
  }
}

function readSlice(slice: Blob, buffer: ArrayBuffer): Promise<Block> {
  const readIntoNewBuffer = async (): Promise<Block> => new Uint8Array(await slice.arrayBuffer());
  // Safari has no BYOB reader, and the error of a stream does not name its cause.
  return buffer.byteLength === 0 ? readIntoNewBuffer() : readIntoBuffer(slice, buffer).catch(readIntoNewBuffer);
}

/** A read from a lost network drive can stay pending, which would block every later import. The first result counts. */
async function readBlock(blob: Blob, offset: number, buffer: ArrayBuffer): Promise<Block> {
  const reads: Promise<Block>[] = [];
  while (reads.length < MAX_READ_COUNT) {
    reads.push(readSlice(blob.slice(offset, offset + BLOCK_SIZE), buffer));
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

/**
 * Yields all of `blob`, at least one block, each valid until the next. It rejects if the file changes or does not
 * answer.
 */
export async function* readBlocks(blob: Blob): AsyncGenerator<{ offset: number; data: Block }> {
  let data = new Uint8Array();
  for (let offset = 0; offset === 0 || offset < blob.size; offset += BLOCK_SIZE) {
    data = await readBlock(blob, offset, data.buffer);
    if (data.length !== Math.min(BLOCK_SIZE, blob.size - offset)) {
      throw new DOMException(`the file ends after ${offset + data.length} of ${blob.size} bytes`, "NotReadableError");
    }
    yield { offset, data };
  }
}
