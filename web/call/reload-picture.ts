// Keeps the expert's last picture in sessionStorage from the end of a page to the start of its reload.

import type { Session } from "../src/index.js";

const ITEM_KEY = "galewright-reload-picture";
const JPEG_QUALITY = 0.9;
/** Covers the rounding of a browser's clocks. */
const CLOCK_TOLERANCE_MS = 100;

interface StoredPicture {
  sessionId: string;
  savedAt: number;
  /** A JPEG image, with one character for each byte. */
  image: string;
}

/** A closing page cannot wait for an asynchronous encoder. */
function encodeBinaryString(video: HTMLVideoElement): string {
  const canvas = Object.assign(document.createElement("canvas"), {
    width: video.videoWidth,
    height: video.videoHeight,
  });
  canvas.getContext("2d")?.drawImage(video, 0, 0);
  return atob(canvas.toDataURL("image/jpeg", JPEG_QUALITY).split(",")[1] ?? "");
}

/** `picture` is an element that has one, or a JPEG image. */
export function storeReloadPicture({ sessionId }: Session, picture: HTMLVideoElement | Uint8Array | undefined): void {
  if (!picture) return;
  const image =
    picture instanceof Uint8Array
      ? Array.from(picture, (byte: number): string => String.fromCharCode(byte)).join("")
      : encodeBinaryString(picture);
  const stored: StoredPicture = { sessionId, savedAt: Date.now(), image };
  try {
    sessionStorage.setItem(ITEM_KEY, JSON.stringify(stored));
  } catch (error: unknown) {
    console.warn("cannot keep the picture for a reload:", error);
  }
}

/** Removes the stored JPEG image. It returns it only if it is of this call, and was stored since this page began to load. */
export function takeReloadPicture({ sessionId }: Session): Uint8Array | undefined {
  let stored: StoredPicture | null;
  try {
    stored = JSON.parse(sessionStorage.getItem(ITEM_KEY) ?? "null") as StoredPicture | null;
    sessionStorage.removeItem(ITEM_KEY);
  } catch {
    // The browser denies storage.
    return undefined;
  }
  if (stored?.sessionId !== sessionId || Date.now() - stored.savedAt > performance.now() + CLOCK_TOLERANCE_MS)
    return undefined;
  return Uint8Array.from(stored.image, (character: string): number => character.charCodeAt(0));
}
