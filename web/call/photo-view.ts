// Shows received photos. The browser decodes them into a canvas, so the other peer's content never becomes a document.

import { openStoredFile, type FileDescription, type StoredFileId } from "../src/index.js";
import { findElement, handleClick, setText } from "./dom.js";

/** A larger file is not decoded, because its pixels could exhaust the page's memory. */
const MAX_PHOTO_SIZE = 50_000_000;
/** The longest side that is drawn, which every browser's canvas supports. */
const MAX_SIDE_LENGTH = 4096;
const THUMBNAIL_SIDE_LENGTH = 480;

export type Photo = StoredFileId & Pick<FileDescription, "name">;

export function isPhoto({ mimeType, size }: Pick<FileDescription, "mimeType" | "size">): boolean {
  return /^image\/(jpeg|png|webp|avif|gif|bmp)$/.test(mimeType) && size <= MAX_PHOTO_SIZE;
}

async function drawPhoto(photo: Photo, selector: string, maxSideLength: number): Promise<void> {
  const bitmap = await createImageBitmap(await openStoredFile(photo));
  const scale = Math.min(maxSideLength / Math.max(bitmap.width, bitmap.height), 1);
  const canvas = Object.assign(findElement(selector) as HTMLCanvasElement, {
    width: Math.ceil(bitmap.width * scale),
    height: Math.ceil(bitmap.height * scale),
  });
  const context = canvas.getContext("2d");
  if (context) context.imageSmoothingQuality = "high";
  context?.drawImage(bitmap, 0, 0, canvas.width, canvas.height);
  bitmap.close();
}

/** A click switches between the whole photo and its full resolution, centered on the clicked point. */
function toggleZoom({ currentTarget, offsetX, offsetY }: MouseEvent): void {
  const canvas = currentTarget as HTMLCanvasElement;
  const [x, y] = [offsetX / canvas.clientWidth, offsetY / canvas.clientHeight];
  const frame = findElement("#photo-frame");
  frame.toggleAttribute("data-zoomed");
  frame.scrollTo(x * canvas.clientWidth - frame.clientWidth / 2, y * canvas.clientHeight - frame.clientHeight / 2);
}

export async function openPhoto(photo: Photo): Promise<void> {
  await drawPhoto(photo, "#photo-frame canvas", MAX_SIDE_LENGTH);
  setText("#photo-name", photo.name);
  findElement("#photo-frame").removeAttribute("data-zoomed");
  findElement("#photo-frame canvas").onclick = toggleZoom;
  (findElement("#photo") as HTMLDialogElement).showModal();
}

let newestPhoto: Photo | undefined;
let newestDrawing: Promise<void> = Promise.resolve();

/** Shows `photo` in a corner of the picture. Of the photos that arrive during one drawing, only the last is drawn. */
export function showThumbnail(photo: Photo): void {
  const drawThumbnail = async (): Promise<void> => {
    if (photo !== newestPhoto) return;
    await drawPhoto(photo, "#thumbnail canvas", THUMBNAIL_SIDE_LENGTH);
    const thumbnail = findElement("#thumbnail");
    thumbnail.hidden = false;
    setText("#thumbnail span", photo.name);
    const describeError = (): string => "This browser no longer holds the photo.";
    handleClick(findElement("#open-thumbnail"), (): Promise<void> => openPhoto(photo), describeError);
    findElement("#close-thumbnail").onclick = (): void => void (thumbnail.hidden = true);
  };
  newestPhoto = photo;
  // A file that is no valid image can still be downloaded from its row.
  newestDrawing = newestDrawing.then(drawThumbnail).catch(console.warn);
}
