// What the marks of a call add to a ZIP archive of its files.

import type { Mark, StoredFile } from "../src/index.js";
import * as sdk from "../src/index.js";
import { formatRecords } from "../src/stills/mark.js";
import { decodePhoto, hashPhoto, isPhoto } from "./photo.js";

/** A file that is derived from `source`, and belongs into its directory. */
export interface DerivedFile {
  source: StoredFile;
  content: File;
}

export function formatMarkedName(name: string): string {
  return name.replace(/(\.[^.]*)?$/, ".marked.jpg");
}

/** Returns a JPEG image with the marks, and the marks as JSON, for each marked photo among the `files` of one call. */
export async function buildMarkedCopies(files: StoredFile[]): Promise<DerivedFile[]> {
  const photos = files.filter(isPhoto);
  const callMarks = photos[0] ? await sdk.listStoredMarks(photos[0]) : [];
  const copies: DerivedFile[] = [];
  for (const source of callMarks.length > 0 ? photos : []) {
    const sha256 = await hashPhoto(source);
    const marks = callMarks.filter(({ image }: Mark): boolean => image === sha256);
    if (marks.length === 0) continue;
    const { bitmap } = await decodePhoto(source);
    const image = await sdk.exportMarkedImage(bitmap, marks).finally((): void => bitmap.close());
    copies.push(
      { source, content: new File([image], formatMarkedName(source.name)) },
      { source, content: new File([formatRecords(marks)], `${source.name}.marks.json`) },
    );
  }
  return copies;
}
