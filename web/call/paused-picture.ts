// During a pause both users point at one picture. Only the expert's page knows which picture arrived last, so it sends
// that one back. The latest value of REQUEST_TOPIC is an ID of the pause, or empty while the video runs. An answer is a
// JPEG image whose topic ends with that ID.

import type { Message, Session, Settings } from "../src/index.js";
import type { Preview } from "./preview.js";

const REQUEST_TOPIC = "paused-picture";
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

async function encodePicture(video: HTMLVideoElement): Promise<Uint8Array> {
  for (let scale = 1; ; scale *= SCALE_FACTOR) {
    const canvas = new OffscreenCanvas(Math.round(scale * video.videoWidth), Math.round(scale * video.videoHeight));
    canvas.getContext("2d")?.drawImage(video, 0, 0, canvas.width, canvas.height);
    const image = await canvas.convertToBlob({ type: "image/jpeg", quality: JPEG_QUALITY });
    if (image.size <= MAX_IMAGE_BYTES) return new Uint8Array(await image.arrayBuffer());
  }
}

/** The technician's side. */
export function requestPausedPictures(session: Session, preview: Preview): void {
  let pauseId: string | undefined;
  session.on("settings", (settings: Settings): void => {
    const isPaused = isVideoPaused(settings);
    if (pauseId !== undefined && isPaused === (pauseId !== "")) return;
    pauseId = isPaused ? crypto.randomUUID().slice(0, 8) : "";
    preview.setPaused(isPaused);
    session.sendMessage(REQUEST_TOPIC, pauseId, { latestValue: true }).catch(console.warn);
  });
  const isCurrentAnswer = ({ topic }: Message): boolean => !!pauseId && topic === formatAnswerTopic(pauseId);
  const showAnswer = async (message: Message): Promise<void> => {
    const picture = await createImageBitmap(new Blob([message.data.slice()]));
    if (isCurrentAnswer(message)) preview.showStillPicture(picture);
    picture.close();
  };
  let newestAnswer: Promise<void> = Promise.resolve();
  session.on("message", (message: Message): void => {
    if (!isCurrentAnswer(message)) return;
    newestAnswer = newestAnswer.then((): Promise<void> => showAnswer(message)).catch(console.warn);
  });
}

/** The expert's side. `video` plays the call. */
export function servePausedPictures(session: Session, video: HTMLVideoElement): void {
  let [pauseId, isPaused, isSending, checkedPixels, sentPixels] = ["", false, false, "", ""];
  session.on("settings", (settings: Settings): void => void (isPaused = isVideoPaused(settings)));
  session.on("message", ({ topic, text }: Message): void => {
    if (topic === REQUEST_TOPIC && text !== pauseId) [pauseId, sentPixels] = [text, ""];
  });
  setInterval((): void => {
    if (!isPaused || pauseId === "" || isSending || video.readyState < video.HAVE_CURRENT_DATA) return;
    const previousPixels = checkedPixels;
    checkedPixels = samplePixels(video);
    if (checkedPixels !== previousPixels || checkedPixels === sentPixels) return;
    [isSending, sentPixels] = [true, checkedPixels];
    const topic = formatAnswerTopic(pauseId);
    encodePicture(video)
      .then((image: Uint8Array): Promise<void> => session.sendMessage(topic, image))
      .catch(console.warn)
      .finally((): void => void (isSending = false));
  }, CHECK_INTERVAL_MS);
}
