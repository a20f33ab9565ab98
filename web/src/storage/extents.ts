// The content of a sparse file, as a sorted list of disjoint parts.

export interface Extent {
  offset: number;
  data: Blob;
}

const ZERO_BLOCK_SIZE = 1 << 20;

function getEndOffset({ offset, data }: Extent): number {
  return offset + data.size;
}

/** Returns the part of `extent` between the offsets `start` and `end`, unless it is empty. */
function clipExtent({ offset, data }: Extent, start: number, end: number): Extent[] {
  const [clippedStart, clippedEnd] = [Math.max(start, offset), Math.min(end, offset + data.size)];
  if (clippedStart >= clippedEnd) return [];
  return [{ offset: clippedStart, data: data.slice(clippedStart - offset, clippedEnd - offset) }];
}

function createZeros(size: number): Blob {
  const block = new Blob([new Uint8Array(Math.min(size, ZERO_BLOCK_SIZE))]);
  return new Blob(Array<Blob>(Math.ceil(size / ZERO_BLOCK_SIZE)).fill(block)).slice(0, size);
}

/** Overwrites the range of `added` in `extents`. */
export function insertExtent(extents: Extent[], added: Extent): void {
  const end = getEndOffset(added);
  const startIndex = extents.findLastIndex((extent: Extent): boolean => getEndOffset(extent) <= added.offset) + 1;
  const endIndex = extents.findLastIndex(({ offset }: Extent): boolean => offset < end) + 1;
  const covered = extents.slice(startIndex, endIndex);
  const head = covered.flatMap((extent: Extent): Extent[] => clipExtent(extent, 0, added.offset));
  const tail = covered.flatMap((extent: Extent): Extent[] => clipExtent(extent, end, Infinity));
  extents.splice(startIndex, covered.length, ...head, added, ...tail);
}

/** Returns the content from offset `start` to `end`, or to the file's end. Gaps read as zeros. */
export function sliceExtents(extents: Extent[], start: number = 0, end: number = Infinity): Blob {
  const parts: Blob[] = [];
  let offset = start;
  for (const extent of extents) {
    if (offset >= end) break;
    if (extent.offset > offset) parts.push(createZeros(Math.min(extent.offset, end) - offset));
    for (const { data } of clipExtent(extent, start, end)) parts.push(data);
    offset = Math.max(offset, getEndOffset(extent));
  }
  return new Blob(parts);
}
