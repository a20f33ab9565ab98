import { ignoreClosure } from "../streams.js";
import { Player, type PlayerListener } from "./player.js";
import { listAssignedElements, observeStreamAssignments } from "./stream-assignments.js";

const CHECK_INTERVAL_MS = 200;
/** The events at which an autoplay policy allows sound. */
const ACTIVATION_EVENTS: string[] = ["click", "keydown", "touchend"];

/** While no player is known, every this many checks also search shadow trees and frames, which visits every element. */
const DEEP_SEARCH_CHECK_COUNT = 10;
/** An application that has no known player after this many pictures is warned. */
const UNOBSERVED_PICTURE_COUNT = 75;

function listMediaElements(root: ParentNode, isDeep: boolean): HTMLMediaElement[] {
  const elements = [...root.querySelectorAll<HTMLMediaElement>("video, audio")];
  for (const host of isDeep ? root.querySelectorAll("*") : []) {
    const inner = host.shadowRoot ?? (host as Partial<HTMLIFrameElement>).contentDocument;
    if (inner) elements.push(...listMediaElements(inner, true));
  }
  return elements;
}

/** What the players ask of the engine's worker. */
export interface PictureSource {
  setPlayerStalled(isStalled: boolean, trackId: number): Promise<void>;
  repeatPicture(trackId: number): Promise<void>;
}

/**
 * The media elements that play one track of the call, with the sound if it is the camera: those that the application has attached, and those in the document to
 * which it has given a track of `remoteStream` itself. It runs on the page's thread.
 */
export class PlayerSet implements PlayerListener {
  private readonly players = new Map<HTMLMediaElement, Player>();
  private pictureWrittenAt: number | undefined;
  /** The value of pictureWrittenAt when a picture was last presented, or could not be seen anyway. */
  private pictureShownAt: number | undefined;
  private isStalled: boolean = false;
  private cancelRenderCallback: (() => void) | undefined;
  private searchCount: number = 0;
  private unobservedPictureCount: number = 0;
  private speakerId: string | undefined;
  private readonly timer = setInterval((): void => this.checkPlayers(), CHECK_INTERVAL_MS);
  private readonly closure = new AbortController();

  constructor(
    private readonly remoteStream: MediaStream,
    private readonly source: PictureSource,
    private readonly trackId: number,
  ) {
    const { signal } = this.closure;
    observeStreamAssignments();
    for (const name of ACTIVATION_EVENTS) {
      addEventListener(name, (): void => this.retrySound(), { signal, capture: true });
    }
  }

  attachPlayer(element: HTMLMediaElement, hasSound: boolean = true): () => void {
    if (!("srcObject" in (Object(element) as object))) {
      throw new TypeError(
        `galewright: attachPlayer expects a <video> or <audio> element, got ${Object.prototype.toString.call(element)}`,
      );
    }
    if (this.closure.signal.aborted) return ignoreClosure;
    // Chromium plays no sound while a stream's video track has had no picture, so that track is added later.
    const hasPicture = this.pictureWrittenAt !== undefined;
    const stream = new MediaStream([
      ...(hasSound ? this.remoteStream.getAudioTracks() : []),
      ...(hasPicture || !hasSound ? this.remoteStream.getVideoTracks() : []),
    ]);
    const player = this.addPlayer(element, stream, true);
    player.keepPlaying(performance.now());
    return (): void => {
      if (this.players.get(element) === player) this.removePlayer(element);
      if (element.srcObject === stream) element.srcObject = null;
    };
  }

  /** Returns the elements that hold the remote audio track. */
  listElements(): HTMLMediaElement[] {
    return this.listPlayers()
      .filter(({ stream }: Player): boolean => stream.getAudioTracks().length > 0)
      .map(({ element }: Player): HTMLMediaElement => element);
  }

  /** Whether an element has been attached for the sound. */
  isAttached(): boolean {
    return this.listPlayers().some(
      ({ isAttached, stream }: Player): boolean => isAttached && stream.getAudioTracks().length > 0,
    );
  }

  /** Whether the autoplay policy keeps an element silent until the user clicks. */
  isSoundBlocked(): boolean {
    return this.listPlayers().some((player: Player): boolean => player.isSoundBlocked());
  }

  /** Call it when the autoplay policy may have begun to allow sound: at a click, or when the page captures. */
  retrySound(): void {
    for (const player of this.players.values()) player.retrySound();
  }

  /** `deviceId` is "" for the system's default. It also applies to later players. */
  async setSpeaker(deviceId: string): Promise<void> {
    if (!("setSinkId" in HTMLMediaElement.prototype)) {
      throw new DOMException("galewright: this browser cannot select a speaker", "NotSupportedError");
    }
    // The unused element checks deviceId also while there is no player.
    for (const element of [new Audio(), ...this.players.keys()]) await element.setSinkId(deviceId);
    this.speakerId = deviceId;
  }

  getPictureAge(): number | null {
    return this.pictureShownAt === undefined ? null : performance.now() - this.pictureShownAt;
  }

  /** Returns the time since the newest picture entered the track, whether or not a player has presented it. */
  getWrittenPictureAge(): number | null {
    return this.pictureWrittenAt === undefined ? null : performance.now() - this.pictureWrittenAt;
  }

  handlePictureWritten(): void {
    const now = performance.now();
    const isFirst = this.pictureWrittenAt === undefined;
    this.pictureWrittenAt = now;
    for (const player of this.players.values()) {
      if (isFirst && player.isAttached)
        for (const track of this.remoteStream.getVideoTracks()) player.stream.addTrack(track);
      player.handlePictureWritten(now);
    }
    if (this.listVisiblePlayers().length === 0) this.pictureShownAt = now;
    if (this.players.size === 0 && ++this.unobservedPictureCount === UNOBSERVED_PICTURE_COUNT) {
      console.warn(
        "galewright: no element is known to play the call, so its status describes only decoding; call attachPlayer",
      );
    }
  }

  handlePresentation(): void {
    this.pictureShownAt = this.pictureWrittenAt;
    this.setStalled(false);
  }

  handleInterruption(): void {
    this.checkPlayers();
  }

  /** Each element keeps its last picture. */
  close(): void {
    clearInterval(this.timer);
    this.cancelRenderCallback?.();
    this.closure.abort();
    for (const element of this.players.keys()) this.removePlayer(element);
  }

  private listPlayers(): Player[] {
    return [...this.players.values()];
  }

  private listVisiblePlayers(): Player[] {
    return this.listPlayers().filter(
      (player: Player): boolean => player.isVisible() && player.stream.getVideoTracks().length > 0,
    );
  }

  private addPlayer(element: HTMLMediaElement, stream: MediaStream, isAttached: boolean): Player {
    this.removePlayer(element);
    const player = new Player(element, stream, isAttached, this);
    this.players.set(element, player);
    if (this.speakerId !== undefined) element.setSinkId(this.speakerId).catch(console.warn);
    return player;
  }

  private removePlayer(element: HTMLMediaElement): void {
    this.players.get(element)?.close();
    this.players.delete(element);
  }

  private discoverPlayers(): void {
    observeStreamAssignments();
    for (const { element, stream, isAttached } of this.players.values()) {
      // An application takes an attached element back by giving it another stream.
      const hasStream = element.srcObject === stream;
      const isInUse = isAttached ? hasStream || element.srcObject === null : hasStream && element.isConnected;
      if (!isInUse) this.removePlayer(element);
    }
    const isRemoteTrack = (track: MediaStreamTrack): boolean => this.remoteStream.getTrackById(track.id) !== null;
    const isDeep = this.players.size === 0 && this.searchCount++ % DEEP_SEARCH_CHECK_COUNT === 0;
    for (const element of [...listAssignedElements(), ...listMediaElements(document, isDeep)]) {
      const { srcObject: stream, isConnected } = element;
      if (
        isConnected &&
        !this.players.has(element) &&
        stream &&
        "getTracks" in stream &&
        stream.getTracks().some(isRemoteTrack)
      ) {
        this.addPlayer(element, stream, false);
      }
    }
  }

  private checkPlayers(): void {
    const now = performance.now();
    this.discoverPlayers();
    for (const player of this.players.values()) player.keepPlaying(now);
    if (this.listPlayers().some((player: Player): boolean => player.needsPicture()))
      void this.source.repeatPicture(this.trackId);
    if (this.listVisiblePlayers().length === 0) this.setStalled(false);
    this.cancelRenderCallback?.();
    const owner = this.listPlayers()
      .find((player: Player): boolean => player.isStalled(now))
      ?.getWindow();
    if (!owner) return;
    const callbackId = owner.requestAnimationFrame((): void => this.confirmStall());
    this.cancelRenderCallback = (): void => owner.cancelAnimationFrame(callbackId);
  }

  /** It runs in a rendering step, after the elements' own callbacks, so a busy or covered page is not a stall. */
  private confirmStall(): void {
    const now = performance.now();
    const visible = this.listVisiblePlayers();
    this.setStalled(visible.length > 0 && visible.every((player: Player): boolean => player.isStalled(now)));
    for (const player of visible) player.restartIfStalled(now);
  }

  private setStalled(isStalled: boolean): void {
    if (isStalled !== this.isStalled) void this.source.setPlayerStalled((this.isStalled = isStalled), this.trackId);
  }
}
