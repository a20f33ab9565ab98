// Runs in every test page before its own scripts, and observes the call without the SDK's help. The camera
// draws the time into each picture, and the time is read back from the pixels that the expert's page shows.

export interface Probe {
  /** When pictures were presented whose age was at most maxPictureAgeMs. */
  freshTimes: number[];
  maxPictureAgeMs: number;
  statuses: { time: number; status: string }[];
  /** When the remote stream carried sound. */
  soundTimes: number[];
}

declare global {
  var probe: Probe;
}

const WIDTH = 640;
const HEIGHT = 360;
const BIT_COUNT = 20;
const BIT_WIDTH = WIDTH / BIT_COUNT;
const TIME_MODULUS = 2 ** BIT_COUNT;
const SOUND_THRESHOLD = 0.01;

function createCanvas(width: number, height: number): OffscreenCanvasRenderingContext2D {
  const canvas = new OffscreenCanvas(width, height).getContext("2d", { alpha: false, willReadFrequently: true });
  if (!canvas) throw new Error("no 2D context");
  return canvas;
}

function stampPictures(camera: MediaStreamTrack): MediaStreamTrack {
  const canvas = createCanvas(WIDTH, HEIGHT);
  const transform = (picture: VideoFrame, controller: TransformStreamDefaultController<VideoFrame>): void => {
    const time = Date.now() % TIME_MODULUS;
    canvas.drawImage(picture, 0, 0, WIDTH, HEIGHT);
    for (let bit = 0; bit < BIT_COUNT; bit++) {
      canvas.fillStyle = (time >> bit) & 1 ? "white" : "black";
      canvas.fillRect(bit * BIT_WIDTH, 0, BIT_WIDTH, HEIGHT / 8);
    }
    controller.enqueue(new VideoFrame(canvas.canvas, { timestamp: picture.timestamp }));
    picture.close();
  };
  const stamped = new MediaStreamTrackGenerator({ kind: "video" });
  new MediaStreamTrackProcessor({ track: camera }).readable
    .pipeThrough(new TransformStream({ transform }))
    .pipeTo(stamped.writable)
    .catch((): void => camera.stop());
  return stamped;
}

function replaceCamera(): void {
  const getUserMedia = navigator.mediaDevices.getUserMedia.bind(navigator.mediaDevices);
  navigator.mediaDevices.getUserMedia = async (constraints?: MediaStreamConstraints): Promise<MediaStream> => {
    const audio = { echoCancellation: false, noiseSuppression: false, autoGainControl: false };
    const stream = await getUserMedia({
      audio,
      video: Boolean(constraints?.video) && { width: WIDTH, height: HEIGHT, frameRate: 15 },
    });
    return new MediaStream([...stream.getAudioTracks(), ...stream.getVideoTracks().map(stampPictures)]);
  };
}

function observePictures(video: HTMLVideoElement): void {
  const canvas = createCanvas(BIT_COUNT, 1);
  const readPicture = (): void => {
    canvas.drawImage(video, 0, 0, video.videoWidth, video.videoHeight / 10, 0, 0, BIT_COUNT, 1);
    const { data } = canvas.getImageData(0, 0, BIT_COUNT, 1);
    let time = 0;
    for (let bit = 0; bit < BIT_COUNT; bit++) time |= Number((data[4 * bit] ?? 0) > 127) << bit;
    if ((Date.now() - time) % TIME_MODULUS <= probe.maxPictureAgeMs) probe.freshTimes.push(Date.now());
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
    if (track && track !== observed) context.createMediaStreamSource(new MediaStream([(observed = track)])).connect(analyser);
    analyser.getFloatTimeDomainData(samples);
    if (Math.max(...samples) > SOUND_THRESHOLD) probe.soundTimes.push(Date.now());
  }, 150);
}

function observeCallPage(): void {
  const video = document.querySelector<HTMLVideoElement>("#remote");
  if (!video) return;
  observePictures(video);
  observeSound(video);
  const recordChanges = (changes: MutationRecord[]): void => {
    for (const { target, addedNodes } of changes) {
      const { id, dataset } = target as HTMLElement;
      if (id === "attempts" && addedNodes[0]) console.log(JSON.stringify((addedNodes[0] as HTMLElement).dataset));
      if (id !== "status") continue;
      console.log(dataset.status, dataset.reason, dataset.path);
      probe.statuses.push({ time: Date.now(), status: dataset.status ?? "" });
    }
  };
  new MutationObserver(recordChanges).observe(document.body, { subtree: true, childList: true });
}

if (location.protocol === "http:") {
  globalThis.probe = { freshTimes: [], maxPictureAgeMs: 1000, statuses: [], soundTimes: [] };
  replaceCamera();
  addEventListener("DOMContentLoaded", observeCallPage);
}
