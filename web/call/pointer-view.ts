// Either user points at the picture. A position is "X,Y", each from 0 to 1 across the picture itself.

import type { Message, Session } from "../src/index.js";
import { findElement } from "./dom.js";

const TOPIC = "pointer";
/** A pointer disappears this long after its last movement, because the picture under it moves on. */
const POINTER_LIFETIME_MS = 4000;

/** Returns the part of `video` that the picture covers, relative to the element. */
function getPictureBox({ videoWidth, videoHeight, clientWidth, clientHeight }: HTMLVideoElement): DOMRect {
  const scale = Math.min(clientWidth / videoWidth, clientHeight / videoHeight);
  const [width, height] = [videoWidth * scale, videoHeight * scale];
  return new DOMRect((clientWidth - width) / 2, (clientHeight - height) / 2, width, height);
}

function isInPicture(x: number, y: number): boolean {
  return x >= 0 && x <= 1 && y >= 0 && y <= 1;
}

function createMarker(selector: string, video: HTMLVideoElement): (x: number, y: number) => void {
  const marker = findElement(selector);
  let timer: ReturnType<typeof setTimeout> | undefined;
  return (x: number, y: number): void => {
    const { left, top, width, height } = getPictureBox(video);
    Object.assign(marker.style, { left: `${left + x * width}px`, top: `${top + y * height}px` });
    marker.hidden = video.videoWidth === 0;
    clearTimeout(timer);
    timer = setTimeout((): void => void (marker.hidden = true), POINTER_LIFETIME_MS);
  };
}

export function showPointers(session: Session): void {
  const video = findElement(session.role === "field" ? "#preview" : "#remote") as HTMLVideoElement;
  const moveLocalMarker = createMarker("#local-pointer", video);
  const moveRemoteMarker = createMarker("#remote-pointer", video);
  video.onpointerdown = video.onpointermove = ({ offsetX, offsetY }: PointerEvent): void => {
    const { left, top, width, height } = getPictureBox(video);
    const [x, y] = [(offsetX - left) / width, (offsetY - top) / height];
    if (!isInPicture(x, y) || session.status.status === "ended") return;
    moveLocalMarker(x, y);
    session.sendMessage(TOPIC, `${x.toFixed(4)},${y.toFixed(4)}`, { latestValue: true }).catch(console.warn);
  };
  session.on("message", ({ topic, text }: Message): void => {
    if (topic !== TOPIC) return;
    const [x = NaN, y = NaN] = text.split(",").map(Number);
    if (isInPicture(x, y)) moveRemoteMarker(x, y);
  });
}
