// Further cameras and shared screens: a tile for each picture, the choice of the main one, and the buttons that add one.

import type { DeviceChoice, Devices, LocalTrack, Session, Settings, Status, Track } from "../src/index.js";
import { createElement, findElement, handleClick, setText } from "./dom.js";
import { PointerLayer } from "./pointer-view.js";
import { isInCall } from "./status-texts.js";
import { describeTrack, formatTrackName } from "./track-texts.js";

const CAMERA_TRACK = 0;
const RENDER_INTERVAL_MS = 200;
const CAMERA_CONSTRAINTS: MediaTrackConstraints = { width: 1280, height: 720, frameRate: 15 };
const SCREEN_CONSTRAINTS: MediaTrackConstraints = { width: { max: 1920 }, height: { max: 1920 }, frameRate: 15 };

interface Source {
  label: string;
  media: MediaStreamTrack;
  published: LocalTrack;
}

function createVideo(): HTMLVideoElement {
  return Object.assign(document.createElement("video"), { muted: true, autoplay: true, playsInline: true });
}

/** Plays one track at a time in `video`, and hides it without one. */
class TrackPlayer {
  private shown: number | MediaStreamTrack | undefined;
  private detachTrack: (() => void) | undefined;

  constructor(
    private readonly session: Session,
    readonly video: HTMLVideoElement = createVideo(),
  ) {
    video.hidden = true;
  }

  /** A local source keeps its picture during a pause, as the other user's copy does. */
  setPaused(isPaused: boolean): void {
    if (isPaused) this.video.pause();
    else if (this.video.paused) this.video.play().catch(console.warn);
  }

  /** `track` is the ID of a remote track, or a local source. */
  showTrack(track: number | MediaStreamTrack | undefined): void {
    if (track === this.shown) return;
    const { video } = this;
    this.detachTrack?.();
    this.shown = track;
    video.hidden = track === undefined;
    video.srcObject = typeof track === "object" ? new MediaStream([track]) : null;
    this.detachTrack = typeof track === "number" ? this.session.attachTrack(track, video) : undefined;
  }
}

/** A button with a small picture, its name and its health. */
class Tile {
  readonly element: HTMLElement = createElement("li", "");
  readonly button: HTMLElement = createElement("button", "");
  readonly player: TrackPlayer;

  constructor(session: Session, trackId: number) {
    this.player = new TrackPlayer(session);
    this.button.append(this.player.video, createElement("span", "", "name"), createElement("span", "", "health"));
    this.element.append(this.button);
    this.element.dataset.track = String(trackId);
  }
}

class TracksView {
  private readonly list: HTMLElement = Object.assign(createElement("ul", ""), { id: "tiles", ariaLabel: "Pictures" });
  private readonly tiles = new Map<number, Tile>();
  private readonly sources = new Map<number, Source>();
  /** Covers the camera's element, which keeps playing the sound. */
  private readonly stagePlayer: TrackPlayer;
  private readonly pointers: PointerLayer;
  /** The expert's main picture, while the technician has asked for their first camera instead. */
  private dismissedId: number | undefined;

  constructor(
    private readonly session: Session,
    private readonly devices: Devices,
  ) {
    this.stagePlayer = new TrackPlayer(session, Object.assign(createVideo(), { id: "main-track" }));
    const createRing = (className: string): HTMLElement =>
      Object.assign(createElement("div", "", className), { hidden: true });
    const [localRing, remoteRing] = [createRing("pointer on-track local"), createRing("pointer on-track")];
    findElement("#overlay").before(this.stagePlayer.video, localRing, remoteRing);
    this.pointers = new PointerLayer(session, this.stagePlayer.video, localRing, remoteRing);
    findElement("#results").after(this.list);
    session.on("tracks", (): void => this.renderTracks());
    setInterval((): void => this.renderTracks(), RENDER_INTERVAL_MS);
    const stopSources = (): void => [...this.sources.keys()].forEach(this.stopSource.bind(this));
    session.on("status", ({ status }: Status): void => {
      if (status === "ended") stopSources();
    });
    session.on("settings", ({ local }: Settings): void => {
      if (local.finishesUploads) stopSources();
    });
  }

  async shareScreen(): Promise<void> {
    const stream = await navigator.mediaDevices
      .getDisplayMedia({ video: SCREEN_CONSTRAINTS })
      .catch((error: unknown): undefined => {
        // The user has closed the browser's dialog.
        if ((error as Error).name !== "NotAllowedError") throw error;
      });
    if (stream) await this.publishSource(stream, "Screen", true);
  }

  async addCamera(): Promise<void> {
    const usedIds = [...this.sources.values()].map(({ media }: Source): unknown => media.getSettings().deviceId);
    const { cameras } = await this.devices.listDevices();
    const unused = cameras.filter(({ id, isSelected }: DeviceChoice): boolean => !isSelected && !usedIds.includes(id));
    // Until an expert has permitted a camera, the browser lists none.
    const choices =
      cameras.length > 0 ? unused.map(({ id }: DeviceChoice): object => ({ deviceId: { exact: id } })) : [{}];
    let failure: unknown = new DOMException("every camera is in use", "NotFoundError");
    for (const choice of choices) {
      const video = { ...CAMERA_CONSTRAINTS, ...choice };
      const stream = await navigator.mediaDevices
        .getUserMedia({ video })
        .catch((error: unknown): void => void (failure = error));
      if (stream) return this.publishSource(stream, "Camera", false);
    }
    throw failure;
  }

  private async publishSource(stream: MediaStream, kind: string, isScreen: boolean): Promise<void> {
    const media = stream.getVideoTracks()[0] as MediaStreamTrack;
    const usedLabels = [...this.sources.values()].map(({ label }: Source): string => label);
    if (this.session.role === "field") usedLabels.push("Camera");
    let label = kind;
    for (let number = 2; usedLabels.includes(label); number++) label = `${kind} ${number}`;
    const published = await this.session.publishTrack(media, { label, isScreen }).catch((error: unknown): never => {
      media.stop();
      throw error;
    });
    this.sources.set(published.id, { label, media, published });
    media.addEventListener("ended", (): void => void this.sources.delete(published.id));
    // The call may have ended while the browser's dialog was open.
    if (!isInCall(this.session)) this.stopSource(published.id);
    this.renderTracks();
  }

  private stopSource(trackId: number): void {
    this.sources.get(trackId)?.published.unpublish();
    this.sources.get(trackId)?.media.stop();
    this.sources.delete(trackId);
  }

  /** A technician who has chosen no picture of an expert sees the camera that the expert watches, to aim it. */
  private selectStageTrack(tracks: Track[]): number {
    const chosen = tracks.find(({ isMain, isLocal }: Track): boolean => isMain && !isLocal);
    const watched = tracks.find(({ isMain, isLocal, isScreen }: Track): boolean => isMain && isLocal && !isScreen);
    if (watched?.id !== this.dismissedId) this.dismissedId = undefined;
    const isWatchedShown = watched && this.sources.has(watched.id) && this.dismissedId === undefined;
    return chosen?.id ?? (isWatchedShown ? watched.id : CAMERA_TRACK);
  }

  private chooseTrack(trackId: number): Promise<void> {
    const watched = this.session.tracks.find(({ isLocal, isMain }: Track): boolean => isLocal && isMain);
    if (trackId === CAMERA_TRACK) this.dismissedId = watched?.id;
    return this.session.setMainTrack(trackId);
  }

  private renderTracks(): void {
    const tracks = this.session.tracks.length > 1 ? this.session.tracks : [];
    if (tracks.length === 0 && this.tiles.size === 0) return;
    const mainId = this.selectStageTrack(tracks);
    // A track stays subscribed only if its next element is attached before its previous one is detached.
    for (const track of tracks) if (track.id !== mainId) this.renderTile(track, false);
    const coveringId = mainId === CAMERA_TRACK ? undefined : mainId;
    this.stagePlayer.showTrack(this.sources.get(mainId)?.media ?? coveringId);
    this.pointers.setTrack(coveringId);
    const { local, remote } = this.session.settings;
    if (this.sources.has(mainId)) this.stagePlayer.setPaused(local.videoPaused || remote.videoPaused);
    for (const track of tracks) if (track.id === mainId) this.renderTile(track, true);
    for (const [trackId, tile] of this.tiles) {
      if (tracks.some(({ id }: Track): boolean => id === trackId)) continue;
      tile.player.showTrack(undefined);
      tile.element.remove();
      this.tiles.delete(trackId);
    }
  }

  private renderTile(track: Track, isOnStage: boolean): void {
    const { session } = this;
    const { element, button, player } = this.tiles.get(track.id) ?? this.addTile(track);
    const source =
      track.id === CAMERA_TRACK ? this.devices.stream.getVideoTracks()[0] : this.sources.get(track.id)?.media;
    // A second element of the main picture would hide a stall of the large one.
    player.showTrack(isOnStage ? undefined : track.isLocal ? source : track.id);
    const fault = describeTrack(track, track.isLocal ? null : session.getPictureAge(track.id));
    const isOwnSource = track.isLocal && track.id !== CAMERA_TRACK;
    setText(".name", formatTrackName(session, track), element);
    setText(".health", fault || (track.isLocal && track.isMain ? "Live, enlarged" : "Live"), element);
    element.toggleAttribute("data-live", fault === "");
    button.ariaLabel = `${isOwnSource ? "Stop" : "Show"} ${formatTrackName(session, track)}, ${fault || "Live"}`;
    button.ariaPressed = isOwnSource ? null : String(isOnStage);
  }

  private addTile({ id, isLocal }: Track): Tile {
    const tile = new Tile(this.session, id);
    const isOwnSource = isLocal && id !== CAMERA_TRACK;
    const activateTile = isOwnSource ? this.stopSource.bind(this, id) : this.chooseTrack.bind(this, id);
    handleClick(tile.button, activateTile, (): string => "The call has ended.");
    if (isOwnSource) tile.button.append(createElement("span", "Stop", "stop"));
    this.tiles.set(id, tile);
    if (id === CAMERA_TRACK) this.list.prepend(tile.element);
    else this.list.append(tile.element);
    return tile;
  }
}

function describeSharingError(error: unknown, otherwise: string): string {
  return String(error).includes("too many tracks") ? "You already send four pictures. Stop one first." : otherwise;
}

export function showTracks(session: Session, devices: Devices): void {
  const view = new TracksView(session, devices);
  // A cached index.html of an earlier release would lack these elements.
  const controls = Object.assign(document.createElement("fieldset"), {
    id: "track-controls",
    ariaLabel: "More pictures",
  });
  const [addCamera, shareScreen] = [createElement("button", "Add camera"), createElement("button", "Share screen")];
  controls.append(addCamera, shareScreen);
  findElement("#devices").after(controls);
  // A page that is not served securely has no mediaDevices, and a phone's browser cannot share its screen.
  addCamera.hidden = !("mediaDevices" in navigator);
  shareScreen.hidden = addCamera.hidden || !("getDisplayMedia" in navigator.mediaDevices);
  handleClick(addCamera, view.addCamera.bind(view), (error: unknown): string =>
    describeSharingError(error, "No further camera can be opened. Many phones allow only one at a time."),
  );
  handleClick(shareScreen, view.shareScreen.bind(view), (error: unknown): string =>
    describeSharingError(error, "The screen cannot be shared."),
  );
  session.on("status", ({ status }: Status): void => void (controls.disabled = status === "ended"));
}
