import { expose, proxy, transfer, wrap, type Remote } from "comlink";
import type { EngineConfig, PageApi, Setting } from "../engine-module.js";
import { retryLoad, sleep, waitForWorker } from "../loading.js";
import {
  announceStart,
  isFallbackCurrent,
  loadFallbackState,
  recordClosure,
  saveFallbackState,
} from "../storage/fallback-state.js";
import { SessionFiles } from "../storage/session-files.js";
import type { SendFileOptions } from "../storage/types.js";
import type {
  ConnectOptions,
  LocalTrack,
  MessageOptions,
  Participant,
  PublishOptions,
  Role,
  SessionEvents,
  Settings,
  Statistics,
  Status,
  Track,
  TrackOptions,
  UplinkCost,
} from "../types.js";
import type { EngineDriver } from "../worker/driver.js";
import { AudioGraph } from "../media/audio-graph.js";
import { validateTrackId } from "../media/page-tracks.js";
import { PageVideo } from "../media/page-video.js";
import { createLaneSource, type LaneSource } from "../paths/lane-source.js";
import { RecordingUplinks } from "../paths/metering.js";
import { PathSet } from "../paths/path-set.js";
import { detectUnilateralRestart } from "../paths/restart.js";
import { compileEngine } from "./engine-download.js";
import { buildLocalStatus, SessionState, type Listener } from "./session-state.js";
import type { Session } from "./session.js";
import { WorkerWatchdog } from "./worker-watchdog.js";

function createStorageWorker(): Worker {
  return new Worker(new URL("./storage-worker.js", import.meta.url), { type: "module" });
}

/** Implements Session with one worker for the engine and one for storage. */
export class WorkerSession implements Session {
  // Bundlers recognize a worker only in exactly this form.
  private readonly engineWorker = new Worker(new URL("./engine-worker.js", import.meta.url), { type: "module" });
  private storageWorker: Worker = createStorageWorker();
  private readonly driver: Remote<EngineDriver> = wrap(this.engineWorker);
  private readonly state = new SessionState();
  private readonly watchdog = new WorkerWatchdog(this.driver.refreshStatus, this.state.setStatus.bind(this.state));
  private readonly files: SessionFiles;
  private readonly audio = new AudioGraph();
  private readonly paths: PathSet;
  private readonly recordingUplinks = new RecordingUplinks(this.driver.setRecordingUplinks);
  readonly remoteStream = new MediaStream([this.audio.getRemoteTrack()]);
  private readonly video = new PageVideo(this.driver.video, this.remoteStream, (): Status =>
    this.state.getCameraStatus(),
  );
  private readonly closure: PromiseWithResolvers<void> = Promise.withResolvers();
  /** Rejects the calls that a terminated worker will never answer. */
  private readonly pendingCalls = new Set<(error: Error) => void>();
  private closeError: Error | undefined;
  /** Is set once the engine has started. */
  private recordClosure: (() => void) | undefined;

  constructor(
    readonly role: Role,
    private readonly storageKey: string,
    private readonly options: ConnectOptions,
  ) {
    this.files = new SessionFiles(
      storageKey,
      this.state,
      (...offer: Parameters<EngineDriver["sendFile"]>): Promise<void> => this.awaitCall(this.driver.sendFile(...offer)),
    );
    const isStandardsOnly = options.standardsOnly ?? false;
    this.paths = new PathSet({
      role,
      worker: this.engineWorker,
      driver: this.driver,
      isStandardsOnly,
      acceptsUnilateralRestart: isStandardsOnly ? Promise.resolve(false) : detectUnilateralRestart(),
      createLaneSource: (): LaneSource => createLaneSource(this.audio, isStandardsOnly),
      recordingUplinks: this.recordingUplinks,
    });
    if (role === "expert" && !options.video?.disabled) this.remoteStream.addTrack(this.video.display.track);
    expose(this.buildPageApi(), this.engineWorker);
  }

  /** Rejects with a LoadError if a worker has not loaded `loadTimeoutMs` after the engine, which is far larger. */
  async startEngine(config: EngineConfig, loadTimeoutMs: number): Promise<void> {
    const storagePort = this.connectStorageWorker();
    const { port1: workerPort, port2: workletPort } = new MessageChannel();
    this.audio.startWorklet(workerPort, config.maxAudioDelay).catch((error: unknown): void => {
      if (!this.closeError) this.failSession(`cannot load audio-worklet.js: ${String(error)}`);
    });
    const display = this.video.display.writable;
    const options = {
      config,
      storageKey: this.storageKey,
      storagePort,
      workletPort,
      display,
    };
    const transferred = [storagePort, workletPort, ...(display ? [display] : [])];
    const startDriver = async (isCurrent: boolean): Promise<void> => {
      const fallback = { isFallbackCurrent: isCurrent, fallbackState: loadFallbackState(this.storageKey) };
      if (!(await this.driver.startEngine(transfer({ ...options, ...fallback }, transferred)))) return;
      announceStart(this.storageKey, this.closed);
      addEventListener("pagehide", (this.recordClosure = recordClosure.bind(undefined, this.storageKey)));
    };
    const timeout = compileEngine(this.options.onLoadProgress).then((): Promise<void> => sleep(loadTimeoutMs));
    try {
      await Promise.all([
        this.watchWorker(this.engineWorker, "engine-worker.js", timeout),
        this.watchWorker(this.storageWorker, "storage-worker.js", timeout),
        this.awaitCall(isFallbackCurrent(this.storageKey).then(startDriver)),
      ]);
    } catch (error: unknown) {
      this.releaseResources("the engine did not start");
      throw error;
    }
    this.video.handleEngineStarted((listener: Listener<"settings">): void => void this.on("settings", listener));
    this.on("settings", this.audio.applySettings.bind(this.audio));
    this.audio.startChecks(this.video.players, this.driver.audio.setDeviceState);
    await this.files.reportInterruptedImports();
  }

  get sessionId(): string {
    return this.files.sessionId;
  }

  get status(): Status {
    return this.state.status;
  }

  get participants(): Participant[] {
    return this.state.participants;
  }

  get tracks(): Track[] {
    return this.state.tracks;
  }

  get settings(): Settings {
    return this.state.settings;
  }

  get closed(): Promise<void> {
    return this.closure.promise;
  }

  on<Name extends keyof SessionEvents>(name: Name, listener: Listener<Name>): () => void {
    return this.state.addListener(name, listener);
  }

  publishStream(stream: MediaStream, { expectsAudio = false }: PublishOptions = {}): void {
    const [videoTrack] = stream.getVideoTracks();
    if (this.closeError) return;
    this.audio.setMicrophone(stream.getAudioTracks()[0], expectsAudio);
    this.paths.uplinks.requestProbe();
    const isVideoSent = this.role === "field" && !this.options.video?.disabled;
    this.video.publishTracks(isVideoSent ? videoTrack : undefined, stream.getAudioTracks()[0]);
    if (videoTrack && this.role === "expert") {
      throw new TypeError("galewright: an expert cannot send a video track; only the stream's audio track is sent");
    }
  }

  attachPlayer(element: HTMLMediaElement): () => void {
    return this.video.players.attachPlayer(element);
  }

  publishTrack(source: MediaStreamTrack, options: TrackOptions): Promise<LocalTrack> {
    if (this.closeError) return Promise.reject(this.closeError);
    return this.awaitCall(this.video.tracks.publishTrack(source, options));
  }

  attachTrack(trackId: number, element: HTMLVideoElement): () => void {
    return this.video.attachTrack(trackId, element);
  }

  async setMainTrack(trackId: number): Promise<void> {
    validateTrackId(trackId);
    return this.awaitCall(this.driver.video.setMainTrack(trackId));
  }

  createRecordingStream(size?: { width: number; height: number }): MediaStream {
    return this.video.createRecordingStream(size);
  }

  setSpeaker(deviceId: string): Promise<void> {
    return this.video.players.setSpeaker(deviceId);
  }

  setStillContent(isStill: boolean): Promise<void> {
    return this.awaitCall(this.driver.video.sender.setStillContent(isStill));
  }

  async sendMessage(topic: string, data: string | Uint8Array, options: MessageOptions = {}): Promise<void> {
    const bytes: unknown = typeof data === "string" ? new TextEncoder().encode(data) : data;
    if (typeof topic !== "string" || !(bytes instanceof Uint8Array)) {
      throw new TypeError("galewright: topic must be a string, and data a string or a Uint8Array");
    }
    return this.awaitCall(this.driver.sendMessage(topic, bytes.slice(), options.latestValue ?? false));
  }

  setUplinkCost(uplink: string, cost: UplinkCost): Promise<void> {
    return this.awaitCall(this.driver.setUplinkCost(uplink, cost));
  }

  setMeteredFilesAllowed(allowed: boolean): Promise<void> {
    return this.awaitCall(this.driver.setMeteredFilesAllowed(allowed));
  }

  setMeteredRecordingAllowed(allowed: boolean): Promise<void> {
    return this.awaitCall(this.recordingUplinks.setMeteredAllowed(allowed));
  }

  getPictureAge(trackId: number = this.state.getMainTrackId()): number | null {
    return this.video.findPlayback(trackId)?.players.getPictureAge() ?? null;
  }

  async getStatistics(): Promise<Statistics> {
    const statistics = await this.awaitCall(this.driver.getStatistics());
    statistics.routes.push(...this.paths.uplinks.listUnusableRoutes(statistics.routes));
    return statistics;
  }

  setMuted(muted: boolean): Promise<void> {
    return this.awaitCall(this.driver.applyAction("mute", muted));
  }

  setVideoPaused(paused: boolean): Promise<void> {
    return this.awaitCall(this.driver.applyAction("pause_video", paused));
  }

  sendFile(file: File, options: SendFileOptions = {}): Promise<string> {
    return this.files.sendFile(file, options);
  }

  setTransferPaused(transferId: string, paused: boolean): Promise<void> {
    return this.applyTransferAction("pause_transfer", paused, transferId);
  }

  cancelTransfer(transferId: string): Promise<void> {
    return this.applyTransferAction("cancel_transfer", true, transferId);
  }

  openReceivedFile(transferId: string): Promise<File> {
    return this.files.openReceivedFile(transferId);
  }

  leave(): Promise<void> {
    return this.awaitCall(this.driver.applyAction("leave", true));
  }

  close(): Promise<void> {
    void this.driver.closeEngine();
    return this.closed;
  }

  deleteStoredData(): Promise<void> {
    return this.files.deleteStoredData();
  }

  private connectStorageWorker(): MessagePort {
    const { port1, port2 } = new MessageChannel();
    this.storageWorker.postMessage(port1, [port1]);
    return port2;
  }

  private async restartStorageWorker(loadTimeoutMs: number): Promise<MessagePort> {
    this.storageWorker.terminate();
    if (this.closeError) throw this.closeError;
    this.storageWorker = createStorageWorker();
    await this.watchWorker(this.storageWorker, "storage-worker.js", sleep(loadTimeoutMs));
    const port = this.connectStorageWorker();
    return transfer(port, [port]);
  }

  /** Posts the action before it returns, unless its file is still being recorded, so that no later call overtakes it. */
  private applyTransferAction(setting: Setting, value: boolean, transferId: string): Promise<void> {
    const applyAction = (): Promise<void> => this.awaitCall(this.driver.applyAction(setting, value, transferId));
    return this.files.getImportStart(transferId)?.then(applyAction) ?? applyAction();
  }

  private async watchWorker(worker: Worker, fileName: string, loadTimeout: Promise<void>): Promise<void> {
    await waitForWorker(worker, fileName, loadTimeout);
    worker.onerror = ({ message }: ErrorEvent): void => this.failSession(message);
  }

  private awaitCall<Result>(call: Promise<Result>): Promise<Result> {
    if (this.closeError) return Promise.reject(this.closeError);
    const { promise, resolve, reject } = Promise.withResolvers<Result>();
    this.pendingCalls.add(reject);
    call.then(resolve, reject);
    return promise.finally((): void => void this.pendingCalls.delete(reject));
  }

  private failSession(detail: string): void {
    this.state.setStatus(buildLocalStatus("ended", "internal_error", detail));
    this.releaseResources(detail);
  }

  private releaseResources(cause: string): void {
    this.closeError = new Error(`galewright: ${cause}`);
    for (const reject of this.pendingCalls) reject(this.closeError);
    if (this.recordClosure) removeEventListener("pagehide", this.recordClosure);
    this.recordClosure?.();
    this.watchdog.close();
    this.paths.close();
    this.recordingUplinks.close();
    this.video.close();
    this.audio.close();
    this.audio.getRemoteTrack().stop();
    this.engineWorker.terminate();
    this.storageWorker.terminate();
    this.closure.resolve();
  }

  /** After a failure the engine asks again. */
  private async fetchToken(): Promise<void> {
    try {
      await this.driver.tokenFetched(await this.options.getToken());
    } catch (error: unknown) {
      console.warn("galewright: getToken failed:", error);
    }
  }

  private async fetchUrls(): Promise<void> {
    try {
      await this.driver.urlsFetched((await this.options.getUrls?.()) ?? []);
    } catch (error: unknown) {
      console.warn("galewright: getUrls failed:", error);
    }
  }

  private buildPageApi(): PageApi {
    const { state } = this;
    return {
      paths: proxy(this.paths),
      compileEngine: (): Promise<WebAssembly.Module> => compileEngine(this.options.onLoadProgress),
      ...this.video.buildPageApi(),
      deliverMessage: state.deliverMessage.bind(state),
      statusChanged: this.watchdog.statusChanged.bind(this.watchdog),
      settingsChanged: state.setSettings.bind(state),
      tracksChanged: state.setTracks.bind(state),
      attemptChanged: state.setAttempt.bind(state),
      transferProgressed: state.setTransfer.bind(state),
      fetchToken: (): void => void this.fetchToken(),
      fetchUrls: (): void => void this.fetchUrls(),
      restartStorageWorker: (): Promise<MessagePort> => retryLoad(this.restartStorageWorker.bind(this), Infinity),
      saveFallbackState: saveFallbackState.bind(undefined, this.storageKey),
      engineStopped: (): void => this.releaseResources("the session has ended"),
    };
  }
}
