// VP8 has one colour space, BT.601 with limited range (RFC 6386, section 9.2), and cameras have four. A frame is
// converted, unless the expert has announced that it applies the others. A VP8 keyframe then names its own in a
// trailer, which lies behind the last partition's data, where no decoder reads.

/** The index in this list is the number of a colour space in the trailer. */
const COLOR_SPACES: VideoColorSpaceInit[] = [
  { matrix: "smpte170m", fullRange: false, primaries: "bt709", transfer: "bt709" },
  { matrix: "smpte170m", fullRange: true, primaries: "bt709", transfer: "bt709" },
  { matrix: "bt709", fullRange: false, primaries: "bt709", transfer: "bt709" },
  { matrix: "bt709", fullRange: true, primaries: "bt709", transfer: "bt709" },
];
export const DEFAULT_COLOR_SPACE_INDEX = 0;
/** "bt470bg" is another name of BT.601's matrix, which is also assumed for a frame that names none. */
const MATRIX_INDEXES: Partial<Record<string, number>> = { smpte170m: 0, bt470bg: 0, null: 0, bt709: 2 };
const TRAILER_PREFIX: Uint8Array = new TextEncoder().encode("GWCOLOR");

export function getColorSpace(index: number): VideoColorSpaceInit | undefined {
  return COLOR_SPACES[index];
}

export function findColorSpaceIndex({ matrix, fullRange }: VideoColorSpaceInit): number | undefined {
  const index = MATRIX_INDEXES[String(matrix)];
  return index === undefined ? undefined : index + Number(fullRange ?? false);
}

export function buildTrailer(colorSpaceIndex: number = DEFAULT_COLOR_SPACE_INDEX): Uint8Array {
  return colorSpaceIndex === DEFAULT_COLOR_SPACE_INDEX
    ? new Uint8Array()
    : Uint8Array.of(...TRAILER_PREFIX, colorSpaceIndex);
}

/** Returns the index of the colour space of a VP8 keyframe. */
export function parseTrailer(payload: Uint8Array): number {
  const trailer = payload.subarray(-TRAILER_PREFIX.length - 1);
  const index = trailer[TRAILER_PREFIX.length] ?? Infinity;
  const hasPrefix = TRAILER_PREFIX.every((value: number, offset: number): boolean => value === trailer[offset]);
  return hasPrefix && index < COLOR_SPACES.length ? index : DEFAULT_COLOR_SPACE_INDEX;
}
