// Wraps the browser's fake devices: the camera stamps the time into each picture, and a test can break either device.

import { getKeyValueStore } from "../../src/storage/key-value.js";
import { CELL_COUNT, createCanvas, encodeTime, STAMP_HEIGHT_RATIO } from "./time-stamp.js";

type DeviceKind = "audio" | "video";

declare global {
  /** Ends the device's tracks and makes opening it fail with `errorName`, also after a reload. "" repairs it. */
  var setDeviceFault: (kind: DeviceKind, errorName: string) => void;
}

/** Chromium's interfaces, which unlike a canvas also deliver pictures in a hidden tab. */
interface TrackStreams {
  MediaStreamTrackProcessor: new (init: { track: MediaStreamTrack }) => { readable: ReadableStream<VideoFrame> };
  MediaStreamTrackGenerator: new (init: {
    kind: "video";
  }) => MediaStreamTrack & { writable: WritableStream<VideoFrame> };
}

const WIDTH = 640;
const HEIGHT = 360;
const FRAME_RATE = 15;

/** Returns a track with the result of `mapPicture` for each picture of `camera`. It needs Chromium. */
export function transformPictures(
  camera: MediaStreamTrack,
  mapPicture: (picture: VideoFrame) => VideoFrame,
): MediaStreamTrack {
  const { MediaStreamTrackProcessor: Processor, MediaStreamTrackGenerator: Generator } =
    globalThis as unknown as TrackStreams;
  const transform = (picture: VideoFrame, controller: TransformStreamDefaultController<VideoFrame>): void => {
    controller.enqueue(mapPicture(picture));
    picture.close();
  };
  const output = new Generator({ kind: "video" });
  new Processor({ track: camera }).readable
    .pipeThrough(new TransformStream({ transform }))
    .pipeTo(output.writable)
    .catch((): void => camera.stop());
  return output;
}

function stampPictures(camera: MediaStreamTrack): MediaStreamTrack {
  const canvas = createCanvas(WIDTH, HEIGHT);
  const drawPicture = (source: CanvasImageSource): void => {
    canvas.drawImage(source, 0, 0, WIDTH, HEIGHT);
    for (const [index, isWhite] of encodeTime(Date.now()).entries()) {
      canvas.fillStyle = isWhite ? "white" : "black";
      canvas.fillRect((index * WIDTH) / CELL_COUNT, 0, WIDTH / CELL_COUNT, HEIGHT * STAMP_HEIGHT_RATIO);
    }
  };
  if (!("MediaStreamTrackGenerator" in globalThis)) {
    const video = Object.assign(document.createElement("video"), { srcObject: new MediaStream([camera]), muted: true });
    void video.play();
    setInterval((): void => {
      if (camera.readyState === "live") drawPicture(video);
    }, 1000 / FRAME_RATE);
    return canvas.canvas.captureStream().getVideoTracks()[0] as MediaStreamTrack;
  }
  return transformPictures(camera, (picture: VideoFrame): VideoFrame => {
    drawPicture(picture);
    return new VideoFrame(canvas.canvas, { timestamp: picture.timestamp });
  });
}

function wrapCamera(camera: MediaStreamTrack): MediaStreamTrack {
  const stamped = stampPictures(camera);
  const stopStamped = stamped.stop.bind(stamped);
  stamped.getSettings = (): MediaTrackSettings => ({ ...camera.getSettings(), width: WIDTH, height: HEIGHT });
  stamped.stop = (): void => {
    stopStamped();
    camera.stop();
  };
  return stamped;
}

export function installFakeDevices(): void {
  const openedTracks: MediaStreamTrack[] = [];
  const getUserMedia = navigator.mediaDevices.getUserMedia.bind(navigator.mediaDevices);
  navigator.mediaDevices.getUserMedia = async (constraints: MediaStreamConstraints = {}): Promise<MediaStream> => {
    for (const kind of ["audio", "video"] as const) {
      const errorName = getKeyValueStore("sessionStorage").getItem(`${kind}-fault`);
      if (constraints[kind] && errorName) throw new DOMException("injected fault", errorName);
    }
    const stream = await getUserMedia({
      audio: Boolean(constraints.audio) && { echoCancellation: false, noiseSuppression: false, autoGainControl: false },
      video: Boolean(constraints.video) && {
        ...(constraints.video as object),
        width: WIDTH,
        height: HEIGHT,
        frameRate: FRAME_RATE,
      },
      // This nonstandard member gives Firefox a fake camera beside a real microphone.
      ...(constraints.video && { fake: true }),
    });
    const tracks = [...stream.getAudioTracks(), ...stream.getVideoTracks().map(wrapCamera)];
    for (const track of tracks) {
      // Firefox does not deliver a script's events to the listeners of a track, so they are also registered here.
      const events = new EventTarget();
      const addListener = track.addEventListener.bind(track);
      track.addEventListener = (...values: Parameters<EventTarget["addEventListener"]>): void => {
        addListener(...(values as Parameters<typeof addListener>));
        events.addEventListener(...values);
      };
      track.dispatchEvent = events.dispatchEvent.bind(events);
    }
    openedTracks.push(...tracks);
    return new MediaStream(tracks);
  };
  globalThis.setDeviceFault = (kind: DeviceKind, errorName: string): void => {
    getKeyValueStore("sessionStorage").setItem(`${kind}-fault`, errorName);
    for (const track of openedTracks) {
      if (!errorName || track.kind !== kind || track.readyState === "ended") continue;
      track.stop();
      track.dispatchEvent(new Event("ended"));
    }
  };
}
