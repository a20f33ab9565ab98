import type { PathConfig } from "../engine-module.js";
import { Path, reportPathFailure, type MediaKind, type PathContext } from "./path.js";

/** Holds the open paths, and connects the local and remote tracks to those that the engine selects. */
export class MediaRouter {
  readonly remoteStream = new MediaStream();
  private readonly paths = new Map<number, Path>();
  private readonly localTracks: Record<MediaKind, MediaStreamTrack | null> = { video: null, audio: null };
  private readonly selectedPathIds: Record<MediaKind, number> = { video: 0, audio: 0 };
  private capturedFrameCount: number | undefined;

  constructor(private readonly context: PathContext) {}

  findPath(pathId: number): Path | undefined {
    return this.paths.get(pathId);
  }

  openPath(config: PathConfig): void {
    try {
      this.paths.set(config.id, new Path(this.context, config));
    } catch (error: unknown) {
      reportPathFailure(this.context, config.id, error);
    }
  }

  closePath(pathId: number): void {
    this.paths.get(pathId)?.close();
    this.paths.delete(pathId);
  }

  close(): void {
    for (const pathId of this.paths.keys()) this.closePath(pathId);
    for (const track of this.remoteStream.getTracks()) track.stop();
  }

  publishTrack(kind: MediaKind, track: MediaStreamTrack | null): void {
    this.localTracks[kind] = track;
    this.selectPath(kind, this.selectedPathIds[kind]);
  }

  selectPath(kind: MediaKind, selectedId: number): void {
    this.selectedPathIds[kind] = selectedId;
    for (const [pathId, path] of this.paths) path.sendTrack(kind, pathId === selectedId ? this.localTracks[kind] : null);
  }

  /** The browser's own audio track is used, because echo cancellation depends on it. */
  playAudio(pathId: number): void {
    const track = this.paths.get(pathId)?.getRemoteAudio();
    if (!track) return;
    // Tracks of different paths can have one ID, and Chromium ignores a track whose ID the stream already has.
    for (const previous of this.remoteStream.getAudioTracks()) this.remoteStream.removeTrack(previous);
    this.remoteStream.addTrack(track);
  }

  /** Returns whether the camera has delivered since the previous call. A live track without a frame counter always has. */
  pollCamera(): boolean {
    const track = this.localTracks.video;
    const previousCount = this.capturedFrameCount;
    this.capturedFrameCount = track?.stats?.totalFrames;
    return (
      track?.readyState === "live" && !track.muted && (previousCount === undefined || previousCount !== this.capturedFrameCount)
    );
  }
}
