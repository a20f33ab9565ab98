// Either user points at the picture. A position is "X,Y", each from 0 to 1 across the picture itself.
// ",held" follows a position that stays, and an empty message removes the pointer.

import type { Message, Session } from "../src/index.js";
import { findElement } from "./dom.js";

const TOPIC = "pointer";
/** A pointer that is not held disappears this long after its last movement. */
const POINTER_LIFETIME_MS = 4000;
/** A click within this many pixels of a held pointer removes it. It is the radius of the ring. */
const RELEASE_DISTANCE = 22;

interface Position {
  x: number;
  y: number;
  isHeld: boolean;
}

/** A still picture of ./paused-picture.ts may cover `video`. */
function getPictureSize(video: HTMLVideoElement): { width: number; height: number } {
  return document.querySelector<HTMLCanvasElement>("#still") ?? { width: video.videoWidth, height: video.videoHeight };
}

/** Returns the part of `video` that the picture covers, relative to the element. */
function getPictureBox(video: HTMLVideoElement): DOMRect {
  const { clientWidth, clientHeight } = video;
  const { width: videoWidth, height: videoHeight } = getPictureSize(video);
  const scale = Math.min(clientWidth / videoWidth, clientHeight / videoHeight);
  const [width, height] = [videoWidth * scale, videoHeight * scale];
  return new DOMRect((clientWidth - width) / 2, (clientHeight - height) / 2, width, height);
}

function isInPicture({ x, y }: Position): boolean {
  return x >= 0 && x <= 1 && y >= 0 && y <= 1;
}

function formatPosition(position: Position | undefined): string {
  return position ? `${position.x.toFixed(4)},${position.y.toFixed(4)}${position.isHeld ? ",held" : ""}` : "";
}

function parsePosition(text: string): Position | undefined {
  const [x = "", y = "", flag] = text.split(",");
  const position = { x: parseFloat(x), y: parseFloat(y), isHeld: flag === "held" };
  return isInPicture(position) ? position : undefined;
}

/** One user's ring, which stays on its point of the picture when the layout or the picture's shape changes. */
class Marker {
  position: Position | undefined;
  private timer: ReturnType<typeof setTimeout> | undefined;

  constructor(
    private readonly element: HTMLElement,
    private readonly video: HTMLVideoElement,
  ) {
    video.addEventListener("resize", (): void => this.renderRing());
    new ResizeObserver((): void => this.renderRing()).observe(video);
  }

  setPosition(position: Position | undefined): void {
    this.position = position;
    this.renderRing();
    clearTimeout(this.timer);
    if (position?.isHeld === false)
      this.timer = setTimeout((): void => this.setPosition(undefined), POINTER_LIFETIME_MS);
  }

  private renderRing(): void {
    const { element, position, video } = this;
    element.hidden = !position || getPictureSize(video).width === 0;
    if (!position) return;
    const { left, top, width, height } = getPictureBox(video);
    Object.assign(element.style, { left: `${left + position.x * width}px`, top: `${top + position.y * height}px` });
    element.toggleAttribute("data-held", position.isHeld);
  }
}

export function showPointers(session: Session): void {
  const video = findElement(session.role === "field" ? "#preview" : "#remote") as HTMLVideoElement;
  const localMarker = new Marker(findElement("#local-pointer"), video);
  const remoteMarker = new Marker(findElement("#remote-pointer"), video);
  /** True from a press that sets the held pointer until its release. */
  let isDragging = false;
  video.onpointerdown = video.onpointermove = ({ type, buttons, offsetX, offsetY }: PointerEvent): void => {
    const { left, top, width, height } = getPictureBox(video);
    const isPress = type === "pointerdown";
    const held = localMarker.position?.isHeld ? localMarker.position : undefined;
    const pointed = { x: (offsetX - left) / width, y: (offsetY - top) / height, isHeld: isPress || buttons !== 0 };
    const isOnRing = held && Math.hypot((pointed.x - held.x) * width, (pointed.y - held.y) * height) < RELEASE_DISTANCE;
    isDragging = isPress ? !isOnRing : isDragging && buttons !== 0;
    const isIgnored = !isPress && !isDragging && (held !== undefined || pointed.isHeld);
    if (isIgnored || !isInPicture(pointed) || session.status.status === "ended") return;
    localMarker.setPosition(isPress && isOnRing ? undefined : pointed);
    session.sendMessage(TOPIC, formatPosition(localMarker.position), { latestValue: true }).catch(console.warn);
  };
  // A held pointer of this user's previous page would otherwise stay at the other user for good.
  session.sendMessage(TOPIC, "", { latestValue: true }).catch(console.warn);
  session.on("message", ({ topic, text }: Message): void => {
    if (topic === TOPIC) remoteMarker.setPosition(parsePosition(text));
  });
}
