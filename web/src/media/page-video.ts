import type { Remote } from "comlink";
import type { VideoPageApi } from "../engine-api/video.js";
import type { Settings } from "../types.js";
import { Camera } from "./camera.js";
import { Display } from "./display.js";
import { PlayerSet } from "./player-set.js";
import type { WorkerVideo } from "./worker-video.js";

/** The video pipeline on the page's thread. Its other half is WorkerVideo. */
export class PageVideo {
  readonly camera: Camera;
  readonly display = new Display();
  readonly players: PlayerSet;

  constructor(
    private readonly worker: Remote<WorkerVideo>,
    remoteStream: MediaStream,
  ) {
    this.camera = new Camera(worker.sender);
    this.players = new PlayerSet(remoteStream, worker);
  }

  buildPageApi(): VideoPageApi {
    const { camera, display, players } = this;
    return {
      sampleCamera: camera.sampleFrame.bind(camera),
      drawPicture: display.drawPicture.bind(display),
      pictureChanged: players.handlePictureWritten.bind(players),
    };
  }

  applySettings({ local, remote }: Settings): void {
    void this.worker.sender.setPaused(local.videoPaused || remote.videoPaused);
  }

  close(): void {
    this.players.close();
    this.camera.setTrack(undefined);
    this.display.track.stop();
  }
}
