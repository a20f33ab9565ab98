import { isMark, type Mark, type MarkRecord } from "./mark.js";

/** A user cannot add a mark to a call that has this many records, tombstones included. */
export const MAX_MARK_COUNT = 1000;
/** Users who are offline can each reach MAX_MARK_COUNT, so a set accepts that many for each of 8 participants. */
export const MAX_RECORD_COUNT = 8 * MAX_MARK_COUNT;
/** The first digit of a record's ID is the index of its bucket. */
const BUCKET_COUNT = 16;
const BUCKET_DIGIT_COUNT = 8;
export const DIGEST_LENGTH = BUCKET_COUNT * BUCKET_DIGIT_COUNT;

function getBucketIndex({ id }: MarkRecord): number {
  return parseInt(id.charAt(0), 16);
}

/** A mark counts with the last 8 digits of its ID, and a tombstone with the first 8. */
function getChecksum(record: MarkRecord): number {
  return parseInt(isMark(record) ? record.id.slice(BUCKET_DIGIT_COUNT) : record.id.slice(0, BUCKET_DIGIT_COUNT), 16);
}

/** The marks of a call, as a two-phase set: the order and the repetition of merged records do not change the result. */
export class MarkSet {
  private readonly records = new Map<string, MarkRecord>();

  get recordCount(): number {
    return this.records.size;
  }

  /** Returns those of `records` that have changed the set. */
  mergeRecords(records: MarkRecord[]): MarkRecord[] {
    return records.filter((record: MarkRecord): boolean => {
      const known = this.records.get(record.id);
      const isNew = known ? isMark(known) && !isMark(record) : this.records.size < MAX_RECORD_COUNT;
      if (isNew) this.records.set(record.id, record);
      return isNew;
    });
  }

  /** Returns the marks and the tombstones of `image`. */
  listRecords(image: string): MarkRecord[] {
    return [...this.records.values()].filter((record: MarkRecord): boolean => record.image === image);
  }

  /** Returns the marks of `image`, or of all images, in the same order at every peer: the oldest first. */
  listMarks(image?: string): Mark[] {
    return (image === undefined ? [...this.records.values()] : this.listRecords(image))
      .filter(isMark)
      .sort(
        (first: Mark, second: Mark): number => first.createdAt - second.createdAt || (first.id < second.id ? -1 : 1),
      );
  }

  /** Returns the XOR of each bucket's checksums, in hexadecimal. */
  computeDigest(): string {
    const sums = new Uint32Array(BUCKET_COUNT);
    for (const record of this.records.values()) {
      const index = getBucketIndex(record);
      sums[index] = (sums[index] ?? 0) ^ getChecksum(record);
    }
    return Array.from(sums, (sum: number): string => sum.toString(16).padStart(BUCKET_DIGIT_COUNT, "0")).join("");
  }

  /** Returns the records of each bucket that differs in one of `remoteDigests`. */
  listDifferingRecords(remoteDigests: string[]): MarkRecord[] {
    const digest = this.computeDigest();
    return [...this.records.values()].filter((record: MarkRecord): boolean => {
      const offset = getBucketIndex(record) * BUCKET_DIGIT_COUNT;
      const sum = digest.slice(offset, offset + BUCKET_DIGIT_COUNT);
      return remoteDigests.some((remoteDigest: string): boolean => !remoteDigest.startsWith(sum, offset));
    });
  }
}
