import type { Remote } from "comlink";
import { CAMERA_TRACK, type VideoPageApi } from "../engine-api/video.js";
import type { Settings, Status } from "../types.js";
import { Camera } from "./camera.js";
import { Display } from "./display.js";
import { PageTracks, validateTrackId, type TrackPlayback } from "./page-tracks.js";
import { describePictureFault } from "./picture-mark.js";
import { PlayerSet } from "./player-set.js";
import { Recording, type RecordingSources } from "./recording.js";
import type { FrameSize } from "./resolution.js";
import type { WorkerVideo } from "./worker-video.js";

/** The video pipeline on the page's thread. Its other half is WorkerVideo. */
export class PageVideo {
  readonly display = new Display();
  readonly players: PlayerSet;
  readonly tracks: PageTracks;
  private readonly camera: Camera;
  private readonly recordings = new Set<Recording>();
  private localTracks: { video?: MediaStreamTrack; audio?: MediaStreamTrack } = {};
  private isMuted: boolean = false;
  private isPaused: boolean = false;
  private isClosed: boolean = false;
  /** A phone stops the camera of a hidden page, or suspends the page. */
  private readonly reportVisibility = (): void => void this.worker.setInBackground(document.hidden);

  constructor(
    private readonly worker: Remote<WorkerVideo>,
    private readonly remoteStream: MediaStream,
    private readonly getCameraStatus: () => Status,
  ) {
    this.camera = new Camera(worker.sender);
    this.players = new PlayerSet(remoteStream, worker, CAMERA_TRACK);
    this.tracks = new PageTracks(worker);
  }

  buildPageApi(): VideoPageApi {
    return {
      sampleCamera: (trackId: number): VideoFrame | null =>
        (trackId === CAMERA_TRACK ? this.camera : this.tracks.cameras.get(trackId))?.sampleFrame() ?? null,
      drawPicture: (picture: VideoFrame, trackId: number): void => {
        this.findPlayback(trackId)?.display.drawPicture(picture);
        picture.close();
      },
      pictureChanged: (trackId: number): void => this.findPlayback(trackId)?.players.handlePictureWritten(),
    };
  }

  findPlayback(trackId: number): TrackPlayback | undefined {
    return trackId === CAMERA_TRACK ? this : this.tracks.playbacks.get(trackId);
  }

  attachTrack(trackId: number, element: HTMLVideoElement): () => void {
    validateTrackId(trackId);
    return trackId === CAMERA_TRACK || this.isClosed
      ? this.players.attachPlayer(element, false)
      : this.tracks.attachTrack(trackId, element);
  }

  /** `subscribeToSettings` calls its listener with the current settings, and then with each change. */
  handleEngineStarted(subscribeToSettings: (listener: (settings: Settings) => void) => void): void {
    // Only Chromium, which alone has this stream, is known to apply the colour space of a decoder's configuration.
    void this.worker.announceDecoders(this.display.writable !== undefined);
    document.addEventListener("visibilitychange", this.reportVisibility);
    this.reportVisibility();
    subscribeToSettings(({ local, remote }: Settings): void => {
      this.isMuted = local.muted;
      this.isPaused = local.videoPaused || remote.videoPaused;
      this.updateRecordings();
    });
  }

  publishTracks(video: MediaStreamTrack | undefined, audio: MediaStreamTrack | undefined): void {
    this.localTracks = { video, audio };
    this.camera.setTrack(video);
    // A page that captures may play sound.
    this.players.retrySound();
    this.updateRecordings();
  }

  createRecordingStream({ width = 1280, height = 720 }: Partial<FrameSize> = {}): MediaStream {
    Recording.validateSize({ width, height });
    const recording = new Recording({ width, height }, this.getRecordingSources.bind(this));
    this.recordings.add(recording);
    return recording.stream;
  }

  close(): void {
    this.isClosed = true;
    document.removeEventListener("visibilitychange", this.reportVisibility);
    this.players.close();
    this.tracks.close();
    this.publishTracks(undefined, undefined);
    this.display.track.stop();
  }

  private updateRecordings(): void {
    for (const recording of this.recordings) if (!recording.updateSources()) this.recordings.delete(recording);
  }

  private getRecordingSources(): RecordingSources | undefined {
    if (this.isClosed) return undefined;
    const { video, audio } = this.localTracks;
    return {
      video: this.remoteStream.getVideoTracks()[0] ?? (this.isPaused ? undefined : video),
      audio: [...this.remoteStream.getAudioTracks(), ...(audio && !this.isMuted ? [audio] : [])],
      mark: describePictureFault(this.getCameraStatus(), this.isPaused, this.players.getWrittenPictureAge()),
    };
  }
}
