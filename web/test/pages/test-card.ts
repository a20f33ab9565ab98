// A scripted camera that shows a test card: twelve patches of different colours, above a strip with a moving mark.

import { createCanvas } from "./time-stamp.js";

export interface CardOptions {
  width: number;
  height: number;
  /** Stops the mark, and with it the frames, as a shared screen does. */
  isStill?: boolean;
  /** Rotates the list of colours, so that two cameras differ. */
  firstColorIndex?: number;
  /** These three need Chromium. Without `colorSpace` the frames are RGB. */
  rotation?: number;
  flip?: boolean;
  colorSpace?: { matrix: "bt709" | "smpte170m"; fullRange: boolean };
}

export type Color = [red: number, green: number, blue: number];

export interface CardPicture {
  aspectRatio: number;
  colors: Color[];
}

/** Chromium's interfaces, which unlike a canvas also deliver pictures in a hidden tab. */
interface TrackStreams {
  MediaStreamTrackProcessor?: typeof MediaStreamTrackProcessor;
  MediaStreamTrackGenerator?: typeof MediaStreamTrackGenerator;
}

declare global {
  /** What ../support/safari-interfaces.ts has removed. */
  var removedInterfaces: TrackStreams | undefined;
}

const FRAME_RATE = 15;
const COLUMN_COUNT = 4;
const ROW_COUNT = 3;
/** Near black, near white, rust, heat tint and saturated colours, which a wrong range or matrix shifts most. */
// prettier-ignore
const COLORS: Color[] = [
  [14, 14, 14], [240, 240, 240], [200, 30, 30], [30, 180, 40], [30, 60, 200], [170, 90, 40],
  [220, 200, 40], [120, 60, 160], [40, 190, 200], [128, 128, 128], [230, 120, 170], [90, 110, 20],
];
/** Each lies well inside one patch at every rotation. */
const SAMPLE_POSITIONS: number[] = [0.15, 0.41, 0.59, 0.85];

function drawCard(context: CanvasRenderingContext2D, options: CardOptions, frameIndex: number): void {
  const { width, height, firstColorIndex = 0 } = options;
  const { canvas } = context;
  if (canvas.width !== width || canvas.height !== height) Object.assign(canvas, { width, height });
  const [patchWidth, patchHeight] = [width / COLUMN_COUNT, height / ROW_COUNT];
  for (const index of COLORS.keys()) {
    context.fillStyle = `rgb(${String(COLORS[(index + firstColorIndex) % COLORS.length])})`;
    context.fillRect(
      (index % COLUMN_COUNT) * patchWidth,
      Math.floor(index / COLUMN_COUNT) * patchHeight,
      width,
      height,
    );
  }
  context.fillStyle = "white";
  context.fillRect((5 * frameIndex) % width, 0.96 * height, 10, height);
}

function convertToYuv(context: CanvasRenderingContext2D, options: CardOptions, timestamp: number): VideoFrame {
  const { width, height, colorSpace } = options;
  const { data } = context.getImageData(0, 0, width, height);
  const [redWeight, blueWeight] = colorSpace?.matrix === "bt709" ? [0.2126, 0.0722] : [0.299, 0.114];
  const [black, lumaGain, chromaGain] = colorSpace?.fullRange ? [0, 1, 1] : [16, 219 / 255, 224 / 255];
  const planes = new Uint8ClampedArray(1.5 * width * height);
  for (let index = 0, chromaIndex = width * height; index < width * height; index++) {
    const [red, green, blue] = [data[4 * index] ?? 0, data[4 * index + 1] ?? 0, data[4 * index + 2] ?? 0];
    const luma = redWeight * red + (1 - redWeight - blueWeight) * green + blueWeight * blue;
    planes[index] = black + lumaGain * luma;
    if (index % 2 === 1 || Math.floor(index / width) % 2 === 1) continue;
    planes[chromaIndex + (width * height) / 4] = 128 + (chromaGain * (red - luma)) / (2 - 2 * redWeight);
    planes[chromaIndex++] = 128 + (chromaGain * (blue - luma)) / (2 - 2 * blueWeight);
  }
  return new VideoFrame(planes, {
    ...{ format: "I420", codedWidth: width, codedHeight: height, timestamp },
    colorSpace: { primaries: "bt709", transfer: "bt709", ...colorSpace },
  });
}

/** Each frame shows the card that `getOptions` then returns. */
export async function openCardCamera(
  getOptions: () => CardOptions,
  getUserMedia: MediaDevices["getUserMedia"] = navigator.mediaDevices.getUserMedia.bind(navigator.mediaDevices),
): Promise<MediaStreamTrack> {
  const streams: TrackStreams = globalThis.removedInterfaces ?? globalThis;
  const { MediaStreamTrackProcessor: Processor, MediaStreamTrackGenerator: Generator } = streams;
  const context = createCanvas(getOptions().width, getOptions().height);
  const generator = Generator && new Generator({ kind: "video" });
  const writer = generator?.writable.getWriter();
  const track = generator ?? (context.canvas.captureStream().getTracks()[0] as MediaStreamTrack);
  let frameIndex = 0;
  let drawn: CardOptions | undefined;
  const captureFrame = (): void => {
    const options = getOptions();
    if (track.readyState === "ended" || (options.isStill && options === drawn)) return;
    drawCard(context, (drawn = options), frameIndex++);
    if (!writer) return;
    const timestamp = Math.round(1000 * performance.now());
    const pixels = options.colorSpace && convertToYuv(context, options, timestamp);
    const orientation = { rotation: options.rotation, flip: options.flip };
    writer.write(new VideoFrame(pixels ?? context.canvas, { timestamp, ...orientation })).catch(console.warn);
    pixels?.close();
  };
  if (Processor) {
    // The browser's fake camera serves as a timer that a hidden tab does not throttle.
    const timer = await getUserMedia({ video: { width: 160, frameRate: FRAME_RATE } });
    const write = (tick: VideoFrame): void => {
      tick.close();
      captureFrame();
    };
    void new Processor({ track: timer.getTracks()[0] as MediaStreamTrack }).readable.pipeTo(
      new WritableStream({ write }),
    );
  } else {
    setInterval(captureFrame, 1000 / FRAME_RATE);
  }
  return track;
}

/** Returns what `video` shows, or null if it has no picture. */
export function readCard(video: HTMLVideoElement): CardPicture | null {
  if (video.readyState < video.HAVE_CURRENT_DATA) return null;
  const context = createCanvas(100, 100);
  context.drawImage(video, 0, 0, 100, 100);
  const readRow = (top: number): Color[] =>
    SAMPLE_POSITIONS.map(
      (left: number): Color => [...context.getImageData(100 * left, 100 * top, 1, 1).data.slice(0, 3)] as Color,
    );
  return { aspectRatio: video.videoWidth / video.videoHeight, colors: SAMPLE_POSITIONS.flatMap(readRow) };
}
