// Either user points at the picture. A position is "X,Y", each from 0 to 1 across the picture itself.
// ",held" follows a position that stays, and an empty message removes the pointer.
// The topic of a picture other than the technician's camera ends with the ID of its track.

import type { Message, Participant, Session } from "../src/index.js";
import { createElement, findElement } from "./dom.js";
import { findSenderName } from "./participants-view.js";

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
  const still = video.id === "main-track" ? null : document.querySelector<HTMLCanvasElement>("#still");
  return still ?? { width: video.videoWidth, height: video.videoHeight };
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
    // Percentages keep the ring on the stage between a change of the layout and the next call of this method.
    const { clientWidth, clientHeight } = element.parentElement ?? video;
    element.style.left = `${(100 * (left + position.x * width)) / clientWidth}%`;
    element.style.top = `${(100 * (top + position.y * height)) / clientHeight}%`;
    element.toggleAttribute("data-held", position.isHeld);
  }
}

/** The rings on one video element, which shows the picture of one topic at a time, or of none. */
export class PointerLayer {
  private readonly localMarker: Marker;
  /** By the sender of their messages. */
  private readonly remoteMarkers = new Map<string, Marker>();
  /** The newest held position of each topic and sender, for a picture that is shown later. */
  private readonly heldPositions = new Map<string, Position | undefined>();
  private topic: string | undefined;
  /** True from a press that sets the held pointer until its release. */
  private isDragging: boolean = false;

  constructor(
    private readonly session: Session,
    private readonly video: HTMLVideoElement,
    localElement: HTMLElement,
    private readonly remoteElement: HTMLElement,
  ) {
    this.localMarker = new Marker(localElement, video);
    this.remoteMarkers.set("", new Marker(remoteElement, video));
    video.onpointerdown = video.onpointermove = (event: PointerEvent): void => this.handlePointer(event);
    session.on("message", (message: Message): void => this.handleMessage(message));
    session.on("participants", (participants: Participant[]): void => {
      for (const { id, state } of participants)
        if (state === "left") this.remoteMarkers.get(id)?.setPosition(undefined);
    });
  }

  /** `trackId` is that of the element's picture, or undefined while it has none. */
  setTrack(trackId: number | undefined): void {
    const topic = trackId === undefined ? undefined : trackId === 0 ? TOPIC : `${TOPIC}/${trackId}`;
    if (topic === this.topic) return;
    if (this.localMarker.position) this.setLocalPosition(undefined);
    this.topic = topic;
    // A held pointer of this user's previous page would otherwise stay at the other user for good.
    this.setLocalPosition(undefined);
    for (const marker of this.remoteMarkers.values()) marker.setPosition(undefined);
    for (const sender of [
      "",
      ...this.session.participants.flatMap(({ id, state }: Participant): string[] => (state === "left" ? [] : [id])),
    ]) {
      const position = this.heldPositions.get(`${topic} ${sender}`);
      if (position) this.findMarker(sender).setPosition(position);
    }
  }

  private setLocalPosition(position: Position | undefined): void {
    this.localMarker.setPosition(position);
    if (this.topic)
      this.session.sendMessage(this.topic, formatPosition(position), { latestValue: true }).catch(console.warn);
  }

  private handlePointer({ type, buttons, offsetX, offsetY }: PointerEvent): void {
    const { left, top, width, height } = getPictureBox(this.video);
    const isPress = type === "pointerdown";
    const held = this.localMarker.position?.isHeld ? this.localMarker.position : undefined;
    const pointed = { x: (offsetX - left) / width, y: (offsetY - top) / height, isHeld: isPress || buttons !== 0 };
    const isOnRing = held && Math.hypot((pointed.x - held.x) * width, (pointed.y - held.y) * height) < RELEASE_DISTANCE;
    this.isDragging = isPress ? !isOnRing : this.isDragging && buttons !== 0;
    const isIgnored = !isPress && !this.isDragging && (held !== undefined || pointed.isHeld);
    if (isIgnored || !isInPicture(pointed) || this.session.status.status === "ended") return;
    this.setLocalPosition(isPress && isOnRing ? undefined : pointed);
  }

  private handleMessage({ topic, text, sender }: Message): void {
    if (!topic.startsWith(TOPIC)) return;
    const position = parsePosition(text);
    this.heldPositions.set(`${topic} ${sender}`, position?.isHeld ? position : undefined);
    if (topic === this.topic) this.findMarker(sender).setPosition(position);
  }

  private findMarker(sender: string): Marker {
    let marker = this.remoteMarkers.get(sender);
    if (!marker) {
      const element = createElement("div", "", this.remoteElement.className);
      element.dataset.sender = findSenderName(this.session, sender) ?? "";
      this.remoteElement.after(element);
      this.remoteMarkers.set(sender, (marker = new Marker(element, this.video)));
    }
    return marker;
  }
}

export function showPointers(session: Session): void {
  const video = findElement(session.role === "field" ? "#preview" : "#remote") as HTMLVideoElement;
  new PointerLayer(session, video, findElement("#local-pointer"), findElement("#remote-pointer")).setTrack(0);
}
