// Runs one peer of a trial, and observes the call without the help of the system under test.

import { transformPictures } from "../../pages/fake-devices.js";
import { decodeTime, STAMP_HEIGHT_RATIO } from "../../pages/time-stamp.js";
import type { PageLog } from "../trial-log.js";
import type { Client, ClientOptions } from "./client.js";
import { joinGalewright } from "./galewright.js";
import { joinLiveKit } from "./livekit.js";
import { joinPlain } from "./plain.js";
import { HEIGHT, Scene, WIDTH } from "./scene.js";
import { createVoice, observeSound } from "./sound.js";

declare global {
  var trialPeer: TrialPeer;
}

const JOIN_FUNCTIONS = { galewright: joinGalewright, livekit: joinLiveKit, plain: joinPlain };
const SAMPLE_INTERVAL_MS = 1000;

class TrialPeer {
  readonly log: PageLog = {
    connectTime: 0,
    pictures: [],
    qualities: [],
    soundTimes: [],
    toneDelays: [],
    statuses: [],
    videoBytes: [],
    fileBytes: [],
  };
  private readonly video = Object.assign(document.createElement("video"), { autoplay: true, width: 320, height: 180 });
  private readonly stream: MediaStream = createVoice();
  private readonly connections: RTCPeerConnection[] = [];
  /** The received bytes of each RTP stream, and of WebCodecs decoders. */
  private readonly videoBytes = new Map<string, number>();
  private client: Client | undefined;

  async prepareMedia({ role }: ClientOptions, photoBase64: string): Promise<void> {
    document.body.replaceChildren(this.video);
    globalThis.RTCPeerConnection = new Proxy(RTCPeerConnection, {
      construct: (Native: typeof RTCPeerConnection, [configuration]: RTCConfiguration[]): RTCPeerConnection =>
        (this.connections[this.connections.length] = new Native(configuration)),
    });
    new BroadcastChannel("decoded-bytes").onmessage = ({ data }: MessageEvent<number>): void =>
      void this.videoBytes.set("decoder", data);
    const photo = Uint8Array.from(atob(photoBase64), (character: string): number => character.charCodeAt(0));
    const scene = new Scene(await createImageBitmap(new Blob([photo])));
    if (role === "expert") {
      this.observePictures(scene);
      observeSound(this.video, this.log);
    }
    // A page that holds a device may use every interface, as in a real call. The camera gives the frame timing.
    const devices = await navigator.mediaDevices.getUserMedia({
      audio: { echoCancellation: false, noiseSuppression: false, autoGainControl: false },
      video: role === "field" && { width: 320, height: 180, frameRate: 15 },
    });
    for (const camera of devices.getVideoTracks()) {
      const track = transformPictures(camera, ({ timestamp }: VideoFrame): VideoFrame =>
        scene.renderPicture(Date.now(), timestamp),
      );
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

  sendFile(): void {
    const block = crypto.getRandomValues(new Uint8Array(65536));
    this.client?.sendFile(new File(Array<BlobPart>(2000).fill(block), "scan.bin"));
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
    const isQualityDue = time - (this.log.qualities.at(-1)?.time ?? 0) >= SAMPLE_INTERVAL_MS;
    const stampRow = 2 * Math.floor((height * STAMP_HEIGHT_RATIO) / 4);
    const rect = { x: 0, y: 0, width, height: isQualityDue ? height : stampRow + 2 };
    const luma = new Uint8Array(picture.allocationSize({ rect }));
    if (picture.format !== "I420" && picture.format !== "NV12")
      throw new Error(`picture format ${String(picture.format)}, expected I420 or NV12`);
    await picture.copyTo(luma, { rect });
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
