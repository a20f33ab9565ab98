const JPEG_QUALITY = 0.92;
/** Bounds the wait for a camera to deliver a picture in another mode. */
const PICTURE_TIMEOUT_MS = 10_000;

/** Uses the still image mode, which on a phone exceeds every video mode. */
async function takeStillImage(track: MediaStreamTrack, minWidth: number): Promise<Blob | undefined> {
  if (!("ImageCapture" in globalThis)) return undefined;
  const capture = new ImageCapture(track);
  const { imageWidth, imageHeight } = await capture.getPhotoCapabilities();
  if ((imageWidth?.max ?? 0) < minWidth) return undefined;
  return capture.takePhoto({ imageWidth: imageWidth?.max, imageHeight: imageHeight?.max });
}

async function encodeVideoPicture(track: MediaStreamTrack): Promise<Blob> {
  const { width = 1, height = 1 } = track.getSettings();
  const video = Object.assign(document.createElement("video"), { muted: true, playsInline: true });
  const arrival = Promise.withResolvers<undefined>();
  const timer = setTimeout((): void => {
    arrival.reject(new Error(`galewright: the camera gave no ${width}x${height} picture in ${PICTURE_TIMEOUT_MS} ms`));
  }, PICTURE_TIMEOUT_MS);
  // Pictures of the previous mode may still arrive, and a rotated phone swaps width and height.
  video.ontimeupdate = (): void => {
    if (video.videoWidth * video.videoHeight >= width * height) arrival.resolve(undefined);
  };
  try {
    video.srcObject = new MediaStream([track]);
    await Promise.all([video.play(), arrival.promise]);
    const canvas = new OffscreenCanvas(video.videoWidth, video.videoHeight);
    canvas.getContext("2d")?.drawImage(video, 0, 0);
    return await canvas.convertToBlob({ type: "image/jpeg", quality: JPEG_QUALITY });
  } finally {
    clearTimeout(timer);
    video.srcObject = null;
  }
}

/** Returns a picture at the greatest resolution of the camera, and leaves the track's constraints as they were. */
export async function takePhoto(track: MediaStreamTrack): Promise<Blob> {
  const { width, height } = track.getCapabilities();
  const still = await takeStillImage(track, width?.max ?? 1).catch((): undefined => undefined);
  if (still) return still;
  if (!width?.max || !height?.max) return encodeVideoPicture(track);
  const constraints = track.getConstraints();
  try {
    await track.applyConstraints({ ...constraints, width: width.max, height: height.max, frameRate: undefined });
    return await encodeVideoPicture(track);
  } finally {
    await track.applyConstraints(constraints);
  }
}
