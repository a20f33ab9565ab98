import { ignoreClosure } from "../streams.js";

/** A working element presents a picture within a few refreshes of the screen. */
const PRESENTATION_TIMEOUT_MS = 250;
/** The message about a picture can arrive after its presentation, so one unpresented picture proves nothing. */
const MIN_UNPRESENTED_COUNT = 2;
/** The least time between two restarts, and the time that a stalled element gets before the first. */
const RESTART_INTERVAL_MS = 1000;
/** The same for an element that is paused again and again. */
const PLAY_INTERVAL_MS = 200;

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
  private isPausedByUser: boolean = false;
  /** The SDK has muted the element, because the autoplay policy allows nothing else. */
  private isMutedForAutoplay: boolean = false;
  private isPlayRefused: boolean = false;
  private playRequestedAt: number = -Infinity;
  private restartedAt: number = -Infinity;
  private frameCallbackId: number = 0;
  private readonly closure = new AbortController();
  private readonly viewportObserver = new IntersectionObserver((entries: IntersectionObserverEntry[]): void => {
    this.isInViewport = entries.at(-1)?.isIntersecting ?? true;
  });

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
    this.viewportObserver.observe(element);
    this.observePresentation();
    if (isAttached) Object.assign(element, { srcObject: stream, playsInline: true });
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
    if (this.isPausedByUser) return;
    if (element.error || element.ended || element.srcObject !== this.stream) this.restartElement(now);
    else if (element.paused && !this.isPlaying && now - this.playRequestedAt >= PLAY_INTERVAL_MS) this.playElement();
  }

  restartIfStalled(now: number): void {
    if (!this.element.paused && this.isStalled(now, RESTART_INTERVAL_MS)) this.restartElement(now);
  }

  /** Loading the stream again also gives the element a new audio output. */
  restartElement(now: number): void {
    if (this.isPausedByUser || now - this.restartedAt < RESTART_INTERVAL_MS) return;
    this.restartedAt = now;
    this.element.srcObject = null;
    this.element.srcObject = this.stream;
    this.observePresentation();
    this.playElement();
  }

  /** Undoes the SDK's own mute. If the autoplay policy still forbids sound, the element is muted again. */
  retrySound(): void {
    if (!this.isSoundBlocked() || this.isPausedByUser) return;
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
    this.isPausedByUser = this.isPlayRefused = false;
  }

  /** A pause that follows a click is the user's choice if the element has controls, or the application controls it. */
  private handlePause(): void {
    const { element } = this;
    this.isPlaying = !element.paused;
    const canUserPause = (element.controls || !this.isAttached) && element.paused && !element.error;
    this.isPausedByUser = canUserPause && navigator.userActivation.isActive;
    this.listener.handleInterruption();
  }

  private playElement(): void {
    const { element } = this;
    this.playRequestedAt = performance.now();
    element.play().catch((error: unknown): void => {
      // Every other failure leaves the element paused or in error, where keepPlaying finds it.
      if ((error as Error).name !== "NotAllowedError" || this.closure.signal.aborted) return;
      this.isPlayRefused = true;
      if (element.muted || !isVideoElement(element)) return;
      element.muted = this.isMutedForAutoplay = true;
      element.play().catch(ignoreClosure);
    });
  }
}
