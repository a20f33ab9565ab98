// The newest photo, in a corner of the picture.

import type { SharedMarks } from "../src/index.js";
import * as sdk from "../src/index.js";
import { findElement, handleClick, setText } from "./dom.js";
import { decodePhoto, type Photo } from "./photo.js";
import { getViewer } from "./photo-view.js";
import { storeSentPhoto } from "./sent-photos.js";

/** In CSS pixels. The style sheet shrinks it on a phone. */
const SIDE_LENGTH = 220;

let newestRequest: { photo: Photo; marks: SharedMarks } | undefined;
let newestDrawing: Promise<void> = Promise.resolve();

/** Of the photos that arrive during one drawing, only the last is drawn. */
export function showThumbnail(photo: Photo, marks: SharedMarks): void {
  const request = (newestRequest = { photo, marks });
  const drawThumbnail = async (): Promise<void> => {
    if (request !== newestRequest) return;
    const { bitmap, sha256 } = await decodePhoto(photo);
    await storeSentPhoto(photo).catch(console.warn);
    const thumbnail = findElement("#thumbnail");
    sdk.drawThumbnail(
      findElement("canvas", thumbnail) as HTMLCanvasElement,
      bitmap,
      marks.listMarks(sha256),
      SIDE_LENGTH,
    );
    bitmap.close();
    thumbnail.hidden = false;
    thumbnail.dataset.image = sha256;
    getViewer().hideCoveredThumbnail();
    setText("span", photo.name, thumbnail);
    const describeError = (): string => "This browser no longer holds the photo.";
    handleClick(findElement("#open-thumbnail"), (): Promise<void> => getViewer().openPhoto(photo), describeError);
    findElement("#close-thumbnail").onclick = (): void => void (thumbnail.hidden = true);
  };
  // A file that is no valid image can still be downloaded from its row.
  newestDrawing = newestDrawing.then(drawThumbnail).catch(console.warn);
}
