// During a pause both users point at one picture. Only the expert's page knows which picture arrived last, so it sends
// that one back. The latest value of REQUEST_TOPIC is an ID of the pause, or empty while the video runs. An answer is a
// JPEG image whose topic ends with that ID. An expert's page that has no picture, as after a reload, sends the ID on
// MISSING_TOPIC, and gets the answer of its predecessor back. If the technician's page has no answer, it sends the ID on
// UNAVAILABLE_TOPIC, and the expert's page answers with the picture that it kept across the reload, if there is one.

import type { Message, Session, Settings, Status } from "../src/index.js";
import { createElement, findElement } from "./dom.js";
import type { Preview } from "./preview.js";
import { storeReloadPicture, takeReloadPicture } from "./reload-picture.js";

const REQUEST_TOPIC = "paused-picture";
const MISSING_TOPIC = "paused-picture-missing";
const UNAVAILABLE_TOPIC = "paused-picture-unavailable";
const NO_PICTURE_NOTICE = "The expert does not see this picture. They get one when the video is resumed.";
/** The limit of one message. */
const MAX_IMAGE_BYTES = 16_384;
const JPEG_QUALITY = 0.6;
/** The width and height of an image that exceeds MAX_IMAGE_BYTES are multiplied by this. */
const SCALE_FACTOR = 0.8;
/** Frames are in flight when a pause begins, so a picture is sent only once two checks have found it. */
const CHECK_INTERVAL_MS = 200;
/** The width and height at which the checks compare pictures. */
const SAMPLE_SIZE = 64;

function isVideoPaused({ local, remote }: Settings): boolean {
  return local.videoPaused || remote.videoPaused;
}

function formatAnswerTopic(pauseId: string): string {
  return `${REQUEST_TOPIC}/${pauseId}`;
}

function samplePixels(video: HTMLVideoElement): string {
  const context = new OffscreenCanvas(SAMPLE_SIZE, SAMPLE_SIZE).getContext("2d", { willReadFrequently: true });
  context?.drawImage(video, 0, 0, SAMPLE_SIZE, SAMPLE_SIZE);
  return String(context?.getImageData(0, 0, SAMPLE_SIZE, SAMPLE_SIZE).data);
}

async function encodePicture(picture: CanvasImageSource, width: number, height: number): Promise<Uint8Array> {
  for (let scale = 1; ; scale *= SCALE_FACTOR) {
    const canvas = new OffscreenCanvas(Math.round(scale * width), Math.round(scale * height));
    canvas.getContext("2d")?.drawImage(picture, 0, 0, canvas.width, canvas.height);
    const image = await canvas.convertToBlob({ type: "image/jpeg", quality: JPEG_QUALITY });
    if (image.size <= MAX_IMAGE_BYTES) return new Uint8Array(await image.arrayBuffer());
  }
}

function decodePicture(image: Uint8Array): Promise<ImageBitmap> {
  return createImageBitmap(new Blob([image.slice()]));
}

/** The technician's side. */
export function requestPausedPictures(session: Session, preview: Preview): void {
  let pauseId: string | undefined;
  let answer: Message | undefined;
  // A cached index.html of an earlier release would lack this element.
  const notice = Object.assign(createElement("p", "", "notice"), { id: "picture-notice", role: "status" });
  findElement("#reason").after(notice);
  session.on("status", ({ status }: Status): void => void (notice.hidden = status === "ended"));
  session.on("settings", (settings: Settings): void => {
    const isPaused = isVideoPaused(settings);
    if (pauseId !== undefined && isPaused === (pauseId !== "")) return;
    pauseId = isPaused ? crypto.randomUUID().slice(0, 8) : "";
    notice.textContent = "";
    preview.setPaused(isPaused);
    session.sendMessage(REQUEST_TOPIC, pauseId, { latestValue: true }).catch(console.warn);
  });
  const isCurrentAnswer = ({ topic }: Message): boolean => !!pauseId && topic === formatAnswerTopic(pauseId);
  const showAnswer = async (message: Message): Promise<void> => {
    const picture = await decodePicture(message.data);
    if (isCurrentAnswer(message)) preview.showStillPicture(picture);
    picture.close();
  };
  let newestAnswer: Promise<void> = Promise.resolve();
  session.on("message", (message: Message): void => {
    if (message.topic === MISSING_TOPIC && pauseId && message.text === pauseId) {
      if (answer && isCurrentAnswer(answer)) {
        session.sendMessage(answer.topic, answer.data).catch(console.warn);
      } else {
        notice.textContent = NO_PICTURE_NOTICE;
        session.sendMessage(UNAVAILABLE_TOPIC, pauseId).catch(console.warn);
      }
    }
    if (!isCurrentAnswer(message)) return;
    [answer, notice.textContent] = [message, ""];
    newestAnswer = newestAnswer.then((): Promise<void> => showAnswer(message)).catch(console.warn);
  });
}

/** Covers the expert's `video` with `picture`, or uncovers it. */
function setStillPicture(video: HTMLVideoElement, picture: ImageBitmap | undefined): void {
  document.querySelector("#still")?.remove();
  if (picture) {
    const { width, height } = picture;
    const canvas = Object.assign(document.createElement("canvas"), { id: "still", width, height });
    canvas.getContext("2d")?.drawImage(picture, 0, 0);
    video.after(canvas);
  }
  // The pointers follow the picture's shape.
  video.dispatchEvent(new Event("resize"));
}

/** The expert's side. `video` plays the call. */
export function servePausedPictures(session: Session, video: HTMLVideoElement): void {
  let [pauseId, isPaused, isSending, checkedPixels, sentPixels] = ["", false, false, "", ""];
  /** The JPEG image that covers `video`: one that the technician's page has returned, or `reloadImage` at a message's size. */
  let returnedImage: Uint8Array | undefined;
  /** The JPEG image that this tab showed before its reload, until it shows any other picture. */
  let reloadImage = takeReloadPicture(session);
  // Sound alone also raises readyState.
  const hasPicture = (): boolean => video.readyState >= video.HAVE_CURRENT_DATA && video.videoWidth > 0;
  const showReturnedImage = async (image: Uint8Array): Promise<void> => {
    [returnedImage, reloadImage] = [image, undefined];
    const picture = await decodePicture(image);
    if (returnedImage === image) setStillPicture(video, picture);
    picture.close();
  };
  const serveReloadImage = async (source: Uint8Array, requestId: string): Promise<void> => {
    const picture = await decodePicture(source);
    const image = await encodePicture(picture, picture.width, picture.height).finally((): void => picture.close());
    if (source !== reloadImage || requestId !== pauseId || hasPicture()) return;
    await Promise.all([showReturnedImage(image), session.sendMessage(formatAnswerTopic(pauseId), image)]);
  };
  addEventListener("pagehide", (): void => {
    // A browser may keep the storage of a closed tab, so a call that works or has ended leaves no picture there.
    if (session.status.status === "healthy" || session.status.status === "ended") return;
    storeReloadPicture(session, hasPicture() ? video : (returnedImage ?? reloadImage));
  });
  session.on("settings", (settings: Settings): void => void (isPaused = isVideoPaused(settings)));
  session.on("message", ({ topic, text, data }: Message): void => {
    if (topic === formatAnswerTopic(pauseId) && !hasPicture()) showReturnedImage(data).catch(console.warn);
    if (topic === UNAVAILABLE_TOPIC && reloadImage) serveReloadImage(reloadImage, text).catch(console.warn);
    if (topic !== REQUEST_TOPIC || text === pauseId) return;
    [pauseId, sentPixels] = [text, ""];
    if (pauseId === "" || hasPicture()) return;
    if (returnedImage) session.sendMessage(formatAnswerTopic(pauseId), returnedImage).catch(console.warn);
    else session.sendMessage(MISSING_TOPIC, pauseId).catch(console.warn);
  });
  setInterval((): void => {
    if (hasPicture()) reloadImage = undefined;
    if (returnedImage && (pauseId === "" || hasPicture())) setStillPicture(video, (returnedImage = undefined));
    if (!isPaused || pauseId === "" || isSending || !hasPicture()) return;
    const previousPixels = checkedPixels;
    checkedPixels = samplePixels(video);
    if (checkedPixels !== previousPixels || checkedPixels === sentPixels) return;
    [isSending, sentPixels] = [true, checkedPixels];
    const topic = formatAnswerTopic(pauseId);
    encodePicture(video, video.videoWidth, video.videoHeight)
      .then((image: Uint8Array): Promise<void> => session.sendMessage(topic, image))
      .catch(console.warn)
      .finally((): void => void (isSending = false));
  }, CHECK_INTERVAL_MS);
}
