// Runs before the call page's own scripts. It gives the page the camera of an upright phone, and logs its screen.

import { openCardCamera, readCard, type CardOptions, type CardPicture } from "./test-card.js";

export interface ScreenLog {
  /** When the remote element presented a picture. */
  pictureTimes: number[];
  /** The longest time for which the visible page ran and showed a stale picture as live. */
  falselyLiveMs: number;
}

declare global {
  var screenLog: ScreenLog;
  var readElement: (selector: string) => CardPicture | null;
}

const UPRIGHT_CARD: CardOptions = { width: 480, height: 270, rotation: 90 };
/** The promised time in which a stall is noticed. */
const STALE_AGE_MS = 2000;
const SAMPLE_INTERVAL_MS = 100;

function replaceCamera(): void {
  const getUserMedia = navigator.mediaDevices.getUserMedia.bind(navigator.mediaDevices);
  navigator.mediaDevices.getUserMedia = async (constraints: MediaStreamConstraints = {}): Promise<MediaStream> =>
    constraints.video
      ? new MediaStream([await openCardCamera((): CardOptions => UPRIGHT_CARD, getUserMedia)])
      : getUserMedia(constraints);
}

function observeScreen(): void {
  const video = document.querySelector("#remote") as HTMLVideoElement;
  const recordPicture = (): void => {
    screenLog.pictureTimes.push(Date.now());
    video.requestVideoFrameCallback(recordPicture);
  };
  video.requestVideoFrameCallback(recordPicture);
  // A failed test prints the console.
  const detail = document.querySelector("#detail") as HTMLElement;
  new MutationObserver((): void => console.log(detail.textContent)).observe(detail, { childList: true });
  let falselyLiveMs = 0;
  setInterval((): void => {
    const isStale = Date.now() - (screenLog.pictureTimes.at(-1) ?? Infinity) > STALE_AGE_MS;
    const isLive = document.querySelector("#status[data-status=healthy]") && document.querySelector("#overlay[hidden]");
    falselyLiveMs = isStale && isLive && !document.hidden ? falselyLiveMs + SAMPLE_INTERVAL_MS : 0;
    screenLog.falselyLiveMs = Math.max(screenLog.falselyLiveMs, falselyLiveMs);
  }, SAMPLE_INTERVAL_MS);
}

if (location.protocol === "http:") {
  globalThis.screenLog = { pictureTimes: [], falselyLiveMs: 0 };
  globalThis.readElement = (selector: string): CardPicture | null =>
    readCard(document.querySelector(selector) as HTMLVideoElement);
  replaceCamera();
  addEventListener("DOMContentLoaded", observeScreen);
}
