// Runs one peer of a trial, and observes the call without the help of the system under test.

import "../../pages/clip.js";
import { transformPictures } from "../../pages/fake-devices.js";
import { createCanvas, decodeTime, STAMP_HEIGHT_RATIO } from "../../pages/time-stamp.js";
import { createPageLog, type PageLog } from "../trial-log.js";
import type { Client, ClientOptions, SoundSource } from "./client.js";
import { joinGalewright } from "./galewright.js";
import { joinLiveKit } from "./livekit.js";
import { joinPlain } from "./plain.js";
import { convertPixels, HEIGHT, LUMA_WEIGHTS, Scene, WIDTH } from "./scene.js";
import { createVoice, observeSound } from "./sound.js";
import { PageSpeech } from "./speech.js";
import { observeConnections } from "./trace.js";

declare global {
  var trialPeer: TrialPeer;
}

const JOIN_FUNCTIONS = { galewright: joinGalewright, livekit: joinLiveKit, plain: joinPlain };
const SAMPLE_INTERVAL_MS = 1000;

function captureScene(scene: Scene, camera: MediaStreamTrack | undefined): MediaStreamTrack {
  if (camera && "MediaStreamTrackGenerator" in globalThis) {
    return transformPictures(camera, ({ timestamp }: VideoFrame): VideoFrame =>
      scene.renderPicture(Date.now(), timestamp),
    );
  }
  const canvas = createCanvas(WIDTH, HEIGHT);
  setInterval((): void => {
    const picture = scene.renderPicture(Date.now(), 0);
    canvas.drawImage(picture, 0, 0);
    picture.close();
  }, 1000 / 15);
  return canvas.canvas.captureStream().getVideoTracks()[0] as MediaStreamTrack;
}

/** Returns the luma of the first `height` rows of `picture`. Firefox presents BGRX or BGRA. */
async function readLuma(picture: VideoFrame, width: number, height: number): Promise<Uint8Array> {
  const rect = { x: 0, y: 0, width, height };
  const bytes = new Uint8Array(picture.allocationSize({ rect }));
  await picture.copyTo(bytes, { rect });
  if (picture.format === "I420" || picture.format === "NV12") return bytes;
  if (!picture.format?.startsWith("BGR"))
    throw new Error(`picture format ${String(picture.format)}, expected I420, NV12, BGRX or BGRA`);
  const [offset, red, green, blue] = LUMA_WEIGHTS;
  return convertPixels(new Uint32Array(bytes.buffer), [offset + 0.5, blue, green, red]);
}

class TrialPeer {
  readonly log: PageLog = createPageLog();
  private readonly video = Object.assign(document.createElement("video"), { autoplay: true, width: 320, height: 180 });
  speech!: PageSpeech;
  private readonly stream = new MediaStream();
  /** The comparison with the scene costs CPU, so trials with speech omit it. */
  private measuresQuality: boolean = true;
  private readonly connections: RTCPeerConnection[] = [];
  /** The received bytes of each RTP stream, and of WebCodecs decoders. */
  private readonly videoBytes = new Map<string, number>();
  private scene!: Scene;
  private client: Client | undefined;

  async prepareMedia({ role }: ClientOptions, photoBase64: string, soundSource: SoundSource): Promise<void> {
    document.body.replaceChildren(this.video);
    observeConnections(this.connections);
    new BroadcastChannel("decoded-bytes").onmessage = ({ data }: MessageEvent<number>): void =>
      void this.videoBytes.set("decoder", data);
    const photo = Uint8Array.from(atob(photoBase64), (character: string): number => character.charCodeAt(0));
    const scene = (this.scene = new Scene(await createImageBitmap(new Blob([photo]))));
    // A page that holds a device may use every interface, as in a real call. The camera gives the frame timing.
    const devices = await navigator.mediaDevices.getUserMedia({
      audio: { echoCancellation: false, noiseSuppression: false, autoGainControl: false },
      video: role === "field" && soundSource !== "device" && { width: 320, height: 180, frameRate: 15 },
    });
    this.measuresQuality = soundSource === "voice";
    this.stream.addTrack(this.createMicrophone(soundSource, devices));
    if (role === "expert") {
      this.observePictures(scene);
      if (soundSource === "voice") observeSound(this.video, this.log);
    } else {
      const track = captureScene(scene, devices.getVideoTracks()[0]);
      track.getSettings = (): MediaTrackSettings => ({ width: WIDTH, height: HEIGHT, frameRate: 15 });
      this.stream.addTrack(track);
    }
  }

  async joinCall(options: ClientOptions): Promise<void> {
    const { log, stream, video } = this;
    const reportStatus = (isHealthy: boolean, text: string): void => {
      console.log(text);
      log.statuses.push({ time: Date.now(), isHealthy, text });
    };
    log.connectTime = Date.now();
    this.client = await JOIN_FUNCTIONS[options.client]({ ...options, stream, video, reportStatus });
    setInterval((): void => void this.sampleCounters(), SAMPLE_INTERVAL_MS);
  }

  encodeScene(): Promise<unknown> {
    return encodeClip("vp8", (timeMs: number): VideoFrame => this.scene.renderPicture(timeMs, 1000 * timeMs));
  }

  sendFile(size: number): void {
    const block = crypto.getRandomValues(new Uint8Array(65536));
    this.client?.sendFile(new File(Array<BlobPart>(size / block.length).fill(block), "scan.bin"));
  }

  private createMicrophone(soundSource: SoundSource, devices: MediaStream): MediaStreamTrack {
    if (soundSource === "device") return devices.getAudioTracks()[0] as MediaStreamTrack;
    return soundSource === "voice" ? createVoice() : (this.speech = new PageSpeech(this.video)).getTrack();
  }

  private async sampleCounters(): Promise<void> {
    this.log.fileBytes.push({ value: (await this.client?.getReceivedBytes()) ?? 0, time: Date.now() });
    for (const [index, connection] of this.connections.entries()) {
      if (connection.signalingState === "closed") continue;
      (await connection.getStats()).forEach(
        ({ id, framesDecoded, bytesReceived = 0 }: RTCInboundRtpStreamStats): void => {
          if (framesDecoded) this.videoBytes.set(`${index}/${id}`, bytesReceived);
        },
      );
    }
    const value =
      this.videoBytes.get("decoder") ??
      [...this.videoBytes.values()].reduce((total: number, size: number): number => total + size, 0);
    this.log.videoBytes.push({ time: Date.now(), value });
  }

  private observePictures(scene: Scene): void {
    this.video.requestVideoFrameCallback((): void => {
      this.observePictures(scene);
      void this.readPicture(scene);
    });
  }

  private async readPicture(scene: Scene): Promise<void> {
    const time = Date.now();
    const picture = new VideoFrame(this.video);
    const { width, height } = picture.visibleRect as DOMRectReadOnly;
    const isQualityDue = this.measuresQuality && time - (this.log.qualities.at(-1)?.time ?? 0) >= SAMPLE_INTERVAL_MS;
    const stampRow = 2 * Math.floor((height * STAMP_HEIGHT_RATIO) / 4);
    const luma = await readLuma(picture, width, isQualityDue ? height : stampRow + 2);
    picture.close();
    const captureTime = decodeTime(
      (position: number): number | undefined => luma[stampRow * width + Math.floor(position * width)],
    );
    if (captureTime === null) return;
    this.log.pictures.push({ time, captureTime, height });
    if (isQualityDue) this.log.qualities.push({ time, value: scene.computeQuality(captureTime, luma, width, height) });
  }
}

globalThis.trialPeer = new TrialPeer();
