// Runs in every test page before its own scripts, and observes the call without the SDK's help. The camera
// draws the time into each picture, and the time is read back from the pixels that the expert's page shows.

import { installFakeDevices } from "./fake-devices.js";
import "./storage-image.js";
import { createCanvas, decodeTime, STAMP_HEIGHT_RATIO } from "./time-stamp.js";

export interface Probe {
  /** When pictures were presented whose age was at most maxPictureAgeMs. */
  freshTimes: number[];
  maxPictureAgeMs: number;
  /** When the newest picture was presented whose age was at most FRESH_AGE_MS, whatever maxPictureAgeMs is. */
  lastFreshTime: number;
  statuses: { time: number; status: string }[];
  /** When the remote stream carried sound. */
  soundTimes: number[];
}

declare global {
  var probe: Probe;
}

const SOUND_THRESHOLD = 0.01;
const FRESH_AGE_MS = 1000;

function observePictures(video: HTMLVideoElement): void {
  const canvas = createCanvas(320, 1);
  const { width } = canvas.canvas;
  const readPicture = (): void => {
    canvas.drawImage(video, 0, 0, video.videoWidth, video.videoHeight * STAMP_HEIGHT_RATIO * 0.75, 0, 0, width, 1);
    const { data } = canvas.getImageData(0, 0, width, 1);
    const captureTime = decodeTime((position: number): number | undefined => data[4 * Math.floor(position * width)]);
    const ageMs = Date.now() - (captureTime ?? 0);
    if (ageMs <= probe.maxPictureAgeMs) probe.freshTimes.push(Date.now());
    if (ageMs <= FRESH_AGE_MS) probe.lastFreshTime = Date.now();
    video.requestVideoFrameCallback(readPicture);
  };
  video.requestVideoFrameCallback(readPicture);
}

function observeSound(video: HTMLVideoElement): void {
  const context = new AudioContext();
  const analyser = new AnalyserNode(context, { fftSize: 8192 });
  const samples = new Float32Array(analyser.fftSize);
  let observed: MediaStreamTrack | undefined;
  setInterval((): void => {
    const track = (video.srcObject as MediaStream | null)?.getAudioTracks()[0];
    if (track && track !== observed)
      context.createMediaStreamSource(new MediaStream([(observed = track)])).connect(analyser);
    // The autoplay policy lets the context start only once the page captures.
    if (context.state === "suspended") void context.resume();
    analyser.getFloatTimeDomainData(samples);
    if (Math.max(...samples) > SOUND_THRESHOLD) probe.soundTimes.push(Date.now());
  }, 150);
}

function observeCallPage(): void {
  const video = document.querySelector<HTMLVideoElement>("#remote");
  if (!video) return;
  observePictures(video);
  observeSound(video);
  let previousStatus = "";
  const recordChanges = (changes: MutationRecord[]): void => {
    for (const { target, addedNodes } of changes) {
      const { id, dataset } = target as HTMLElement;
      if (id === "attempts" && addedNodes[0]) console.log(JSON.stringify((addedNodes[0] as HTMLElement).dataset));
      const status = [dataset.status, dataset.reason, dataset.path].join(" ");
      if (id !== "status" || status === previousStatus) continue;
      console.log((previousStatus = status));
      probe.statuses.push({ time: Date.now(), status: dataset.status ?? "" });
    }
  };
  new MutationObserver(recordChanges).observe(document.body, {
    subtree: true,
    childList: true,
    attributeFilter: ["data-status"],
  });
}

if (location.protocol === "http:") {
  globalThis.probe = { freshTimes: [], maxPictureAgeMs: FRESH_AGE_MS, lastFreshTime: 0, statuses: [], soundTimes: [] };
  installFakeDevices();
  addEventListener("DOMContentLoaded", observeCallPage);
}
