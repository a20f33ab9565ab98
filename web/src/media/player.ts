import { ignoreClosure } from "../streams.js";

/** A working element presents a picture within a few refreshes of the screen. */
const PRESENTATION_TIMEOUT_MS = 250;
/** The message about a picture can arrive after its presentation, so one unpresented picture proves nothing. */
const MIN_UNPRESENTED_COUNT = 2;
/** The least time between two restarts, and the time that a stalled element gets before the first. */
const RESTART_INTERVAL_MS = 1000;
/** The same for an element that is paused again and again. */
const PLAY_INTERVAL_MS = 200;

/** The elements that the user has paused. The choice outlasts a Player, which ends when its element leaves the document. */
const userPausedElements = new WeakSet<HTMLMediaElement>();

/** Unlike `instanceof`, it also holds for an element of another window. */
function isVideoElement(element: HTMLMediaElement): element is HTMLVideoElement {
  return "requestVideoFrameCallback" in element;
}

export interface PlayerListener {
  handlePresentation(): void;
  /** The element has been paused or has failed. */
  handleInterruption(): void;
}

/** Keeps one media element playing, and knows whether it presents the pictures that it is given. */
export class Player {
  private unpresentedCount: number = 0;
  /** When the oldest picture was written that the element has not presented. */
  private unpresentedSince: number = 0;
  private isInViewport: boolean = true;
  /** Follows the events, which come a task after `paused` changes and alone tell who has paused. */
  private isPlaying: boolean;
  /** The SDK's calls of `play` that have not settled. The autoplay policy may pause the element meanwhile. */
  private pendingPlayCount: number = 0;
  /** The SDK has muted the element, because the autoplay policy allows nothing else. */
  private isMutedForAutoplay: boolean = false;
  private isPlayRefused: boolean = false;
  private playRequestedAt: number = -Infinity;
  private restartedAt: number = -Infinity;
  private frameCallbackId: number = 0;
  private readonly closure = new AbortController();
  private readonly viewportObserver: IntersectionObserver;

  /** `isAttached` is false for an element whose `stream` the application has set itself. */
  constructor(
    readonly element: HTMLMediaElement,
    readonly stream: MediaStream,
    readonly isAttached: boolean,
    private readonly listener: PlayerListener,
  ) {
    const { signal } = this.closure;
    element.addEventListener("pause", (): void => this.handlePause(), { signal });
    element.addEventListener("error", (): void => listener.handleInterruption(), { signal });
    element.addEventListener("play", (): void => this.handlePlay(), { signal });
    element.addEventListener("emptied", (): void => void (this.isPlaying = !element.paused), { signal });
    this.isPlaying = !element.paused && !isAttached;
    // The application's element can have played and been paused before the SDK finds it.
    if (!isAttached && element.currentTime > 0) this.recordUserPause();
    this.viewportObserver = new (this.getWindow().IntersectionObserver)(
      (entries: IntersectionObserverEntry[]): void => {
        this.isInViewport = entries.at(-1)?.isIntersecting ?? true;
      },
    );
    this.viewportObserver.observe(element);
    this.observePresentation();
    if (isAttached) Object.assign(element, { srcObject: stream, playsInline: true });
  }

  /** A popup renders independently of its opener, which may be hidden. */
  getWindow(): Window & typeof globalThis {
    return this.element.ownerDocument.defaultView ?? window;
  }

  /** Whether the user can see the element's picture. */
  isVisible(): boolean {
    return isVideoElement(this.element) && this.isInViewport && !this.element.ownerDocument.hidden;
  }

  isStopped(): boolean {
    return this.element.paused || this.element.error !== null;
  }

  isStalled(now: number, timeoutMs: number = PRESENTATION_TIMEOUT_MS): boolean {
    if (!this.isVisible() || this.unpresentedCount === 0) return false;
    return (
      this.isStopped() || (this.unpresentedCount >= MIN_UNPRESENTED_COUNT && now - this.unpresentedSince >= timeoutMs)
    );
  }

  isSoundBlocked(): boolean {
    return this.isPlayRefused || (this.isMutedForAutoplay && this.element.muted);
  }

  /** A track delivers no picture to an element that starts after the newest one was written. */
  needsPicture(): boolean {
    return this.stream.getVideoTracks().length > 0 && this.element.readyState < this.element.HAVE_CURRENT_DATA;
  }

  handlePictureWritten(now: number): void {
    if (!this.isVisible()) this.unpresentedCount = 0;
    else if (this.unpresentedCount++ === 0) this.unpresentedSince = now;
  }

  /** Plays a paused element, and restarts one that has failed or lost its stream. */
  keepPlaying(now: number): void {
    const { element } = this;
    if (this.isPausedByUser()) return;
    if (element.error || element.ended || element.srcObject !== this.stream) this.restartElement(now);
    else if (element.paused && !this.isPlaying && now - this.playRequestedAt >= PLAY_INTERVAL_MS) this.playElement();
  }

  restartIfStalled(now: number): void {
    if (!this.element.paused && this.isStalled(now, RESTART_INTERVAL_MS)) this.restartElement(now);
  }

  /** Loading the stream again also gives the element a new audio output. */
  restartElement(now: number): void {
    if (this.isPausedByUser() || now - this.restartedAt < RESTART_INTERVAL_MS) return;
    this.restartedAt = now;
    this.element.srcObject = null;
    this.element.srcObject = this.stream;
    this.observePresentation();
    this.playElement();
  }

  /** Undoes the SDK's own mute. If the autoplay policy still forbids sound, the element is muted again. */
  retrySound(): void {
    if (!this.isSoundBlocked() || this.isPausedByUser()) return;
    if (this.isMutedForAutoplay) this.element.muted = this.isMutedForAutoplay = false;
    this.playElement();
  }

  close(): void {
    this.closure.abort();
    this.viewportObserver.disconnect();
    if (isVideoElement(this.element)) this.element.cancelVideoFrameCallback(this.frameCallbackId);
  }

  private observePresentation(): void {
    const { element } = this;
    if (!isVideoElement(element)) return;
    element.cancelVideoFrameCallback(this.frameCallbackId);
    this.frameCallbackId = element.requestVideoFrameCallback((): void => {
      this.observePresentation();
      if (this.isStopped()) return;
      this.unpresentedCount = 0;
      this.listener.handlePresentation();
    });
  }

  private handlePlay(): void {
    this.isPlaying = !this.element.paused;
    this.isPlayRefused = false;
  }

  private handlePause(): void {
    this.isPlaying = !this.element.paused;
    this.recordUserPause();
    this.listener.handleInterruption();
  }

  private isPausedByUser(): boolean {
    return userPausedElements.has(this.element);
  }

  /**
   * No event says who has paused. Where the browser offers controls, a media key or a menu pauses without a click, so
   * each pause that has no other known cause is the user's. The application's own controls need a click.
   */
  private recordUserPause(): void {
    const { element } = this;
    if (!element.paused || element.error) return;
    const { pictureInPictureElement } = element.getRootNode() as Partial<DocumentOrShadowRoot>;
    const hasControls = element.controls || pictureInPictureElement === element;
    const hasOtherCause = element.ended || !element.isConnected || this.isPlayRefused || this.pendingPlayCount > 0;
    const followsClick = (hasControls || !this.isAttached) && navigator.userActivation.isActive;
    if (!followsClick && (!hasControls || hasOtherCause)) return;
    userPausedElements.add(element);
    element.addEventListener("play", (): void => void userPausedElements.delete(element), { once: true });
  }

  private playElement(): void {
    const { element } = this;
    this.playRequestedAt = performance.now();
    this.pendingPlayCount++;
    const request = element.play().catch(async (error: unknown): Promise<void> => {
      // Every other failure leaves the element paused or in error, where keepPlaying finds it.
      if ((error as Error).name !== "NotAllowedError" || this.closure.signal.aborted) return;
      this.isPlayRefused = true;
      if (element.muted || !isVideoElement(element)) return;
      element.muted = this.isMutedForAutoplay = true;
      await element.play().catch(ignoreClosure);
    });
    void request.finally((): number => this.pendingPlayCount--);
  }
}
