import { releaseProxy, transfer, type Remote } from "comlink";
import type { EngineConfig } from "../engine-module.js";
import { ignoreClosure } from "../streams.js";
import type { LocalTrack, TrackOptions, VideoOptions } from "../types.js";
import { Camera } from "./camera.js";
import { Display } from "./display.js";
import { PlayerSet } from "./player-set.js";
import type { VideoSender } from "./video-sender.js";
import type { WorkerVideo } from "./worker-video.js";

/** The two ends of a received track on the page's thread. */
export interface TrackPlayback {
  display: Display;
  players: PlayerSet;
}

export function completeVideoOptions(options: VideoOptions = {}): EngineConfig["video"] {
  const { disabled = false, frameRate = 0, minBitrate = 0, maxBitrate = 0, cameraLatency = 0 } = options;
  const { codec = "vp8", stillContent = false, preferSharpness = false } = options;
  if (!["vp8", "h264", "av1"].includes(codec)) {
    throw new TypeError(`galewright: video codec "${codec}", expected "vp8", "h264" or "av1"`);
  }
  const numbers = { frameRate, minBitrate, maxBitrate, cameraLatency };
  for (const [name, value] of Object.entries(numbers)) {
    if (!Number.isFinite(value)) throw new TypeError(`galewright: video ${name} is ${value}, expected a number`);
  }
  return { ...numbers, disabled, codec, stillContent, preferSharpness };
}

export function validateTrackId(trackId: number): void {
  if (!Number.isInteger(trackId)) throw new TypeError(`galewright: track ID ${trackId}, expected the id of a Track`);
}

/** The sources and the players of the tracks beside the camera. It runs on the page's thread. */
export class PageTracks {
  readonly cameras = new Map<number, Camera>();
  readonly playbacks = new Map<number, TrackPlayback & { attachedCount: number }>();

  constructor(private readonly worker: Remote<WorkerVideo>) {}

  async publishTrack(source: MediaStreamTrack, { label, isScreen = false, video }: TrackOptions): Promise<LocalTrack> {
    if (!(source instanceof MediaStreamTrack) || source.kind !== "video" || typeof label !== "string") {
      throw new TypeError("galewright: publishTrack expects a video MediaStreamTrack, and options with a label");
    }
    const options = completeVideoOptions({ stillContent: isScreen, preferSharpness: isScreen, ...video });
    const id = await this.worker.publishTrack(label, isScreen, options);
    const sender = (await this.worker.addSender(id, options)) as unknown as Remote<VideoSender>;
    const camera = new Camera(sender);
    const unpublish = (): void => {
      if (this.cameras.get(id) !== camera) return;
      this.cameras.delete(id);
      source.removeEventListener("ended", unpublish);
      camera.setTrack(undefined);
      void this.worker.unpublishTrack(id).then((): void => sender[releaseProxy]());
    };
    this.cameras.set(id, camera);
    camera.setTrack(source);
    source.addEventListener("ended", unpublish);
    if (source.readyState === "ended") unpublish();
    return { id, unpublish };
  }

  /** The track is subscribed for as long as any element is attached. */
  attachTrack(trackId: number, element: HTMLVideoElement): () => void {
    const playback = this.playbacks.get(trackId) ?? this.subscribeTrack(trackId);
    let detachPlayer: (() => void) | undefined = ignoreClosure;
    const detachTrack = (): void => {
      if (!detachPlayer) return;
      detachPlayer();
      detachPlayer = undefined;
      if (--playback.attachedCount === 0) this.unsubscribeTrack(trackId);
    };
    playback.attachedCount++;
    try {
      detachPlayer = playback.players.attachPlayer(element, false);
    } catch (error: unknown) {
      detachTrack();
      throw error;
    }
    return detachTrack;
  }

  /** Each element keeps its last picture. */
  close(): void {
    for (const camera of this.cameras.values()) camera.setTrack(undefined);
    this.cameras.clear();
    for (const trackId of this.playbacks.keys()) this.unsubscribeTrack(trackId);
  }

  private subscribeTrack(trackId: number): TrackPlayback & { attachedCount: number } {
    const display = new Display();
    const { writable } = display;
    const players = new PlayerSet(new MediaStream([display.track]), this.worker, trackId);
    const playback = { display, players, attachedCount: 0 };
    this.playbacks.set(trackId, playback);
    void this.worker.subscribeTrack(trackId, writable && transfer(writable, [writable]));
    return playback;
  }

  private unsubscribeTrack(trackId: number): void {
    const playback = this.playbacks.get(trackId);
    playback?.players.close();
    playback?.display.track.stop();
    if (this.playbacks.delete(trackId)) void this.worker.unsubscribeTrack(trackId);
  }
}
