import { expose, transfer, wrap, type Remote } from "comlink";
import type { EngineConfig, PageApi } from "../engine-module.js";
import { SessionFiles } from "../storage/session-files.js";
import type { SendFileOptions } from "../storage/types.js";
import type { ConnectOptions, Role, SessionEvents, Settings, Statistics, Status } from "../types.js";
import type { EngineDriver } from "../worker/driver.js";
import { MediaRouter } from "./media-router.js";
import { SessionState, type Listener } from "./session-state.js";
import type { Session } from "./session.js";
import { DEFAULT_STRIPE_COUNT } from "./stripes.js";

/** Implements Session with one worker for the engine and one for storage. */
export class WorkerSession implements Session {
  // Bundlers recognize a worker only in exactly this form.
  private readonly engineWorker = new Worker(new URL("./engine-worker.js", import.meta.url), { type: "module" });
  private readonly storageWorker = new Worker(new URL("./storage-worker.js", import.meta.url), { type: "module" });
  private readonly driver: Remote<EngineDriver> = wrap(this.engineWorker);
  private readonly state = new SessionState();
  private readonly files: SessionFiles;
  private readonly router: MediaRouter;
  private readonly closure: PromiseWithResolvers<void> = Promise.withResolvers();
  /** Rejects the calls that a terminated worker will never answer. */
  private readonly pendingCalls = new Set<(error: Error) => void>();
  private closeError: Error | undefined;
  private pictureDecodedAt: number | undefined;

  constructor(
    readonly role: Role,
    private readonly storageKey: string,
    private readonly options: ConnectOptions,
  ) {
    this.files = new SessionFiles(storageKey, this.state, (...offer: Parameters<EngineDriver["sendFile"]>): Promise<void> =>
      this.awaitCall(this.driver.sendFile(...offer)),
    );
    this.router = new MediaRouter({
      role,
      worker: this.engineWorker,
      driver: this.driver,
      stripeCount: options.stripeCount ?? DEFAULT_STRIPE_COUNT,
    });
    expose(this.buildPageApi(), this.engineWorker);
    this.engineWorker.onerror = this.storageWorker.onerror = (event: Event): void => {
      const detail = event instanceof ErrorEvent ? event.message : "cannot load engine-worker.js or storage-worker.js";
      this.state.setStatus({ status: "ended", reason: "internal_error", path: null, detail });
      this.releaseResources(detail);
    };
  }

  async startEngine(config: EngineConfig): Promise<void> {
    const { port1, port2: storagePort } = new MessageChannel();
    this.storageWorker.postMessage(port1, [port1]);
    const video = new MediaStreamTrackGenerator({ kind: "video" });
    if (this.role === "expert" && !config.video.disabled) this.remoteStream.addTrack(video);
    const moduleUrl = new URL("./engine.wasm", import.meta.url).href;
    const options = { config, moduleUrl, storageKey: this.storageKey, storagePort, display: video.writable };
    try {
      await this.awaitCall(this.driver.startEngine(transfer(options, [storagePort, options.display])));
    } catch (error: unknown) {
      this.releaseResources("the engine did not start");
      throw error;
    }
    this.files.reportInterruptedImports();
  }

  get sessionId(): string {
    return this.files.sessionId;
  }

  get remoteStream(): MediaStream {
    return this.router.remoteStream;
  }

  get status(): Status {
    return this.state.status;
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

  publishStream(stream: MediaStream): void {
    this.router.publishTrack("audio", stream.getAudioTracks()[0] ?? null);
    if (this.role === "field") this.router.publishTrack("video", stream.getVideoTracks()[0] ?? null);
  }

  getPictureAge(): number | null {
    return this.pictureDecodedAt === undefined ? null : performance.now() - this.pictureDecodedAt;
  }

  getStatistics(): Promise<Statistics> {
    return this.awaitCall(this.driver.getStatistics());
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
    return this.awaitCall(this.driver.applyAction("pause_transfer", paused, transferId));
  }

  cancelTransfer(transferId: string): Promise<void> {
    return this.awaitCall(this.driver.applyAction("cancel_transfer", true, transferId));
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

  private awaitCall<Result>(call: Promise<Result>): Promise<Result> {
    if (this.closeError) return Promise.reject(this.closeError);
    const { promise, resolve, reject } = Promise.withResolvers<Result>();
    this.pendingCalls.add(reject);
    call.then(resolve, reject);
    return promise.finally((): void => void this.pendingCalls.delete(reject));
  }

  private releaseResources(cause: string): void {
    this.closeError = new Error(`galewright: ${cause}`);
    for (const reject of this.pendingCalls) reject(this.closeError);
    this.router.close();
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

  private buildPageApi(): PageApi {
    const { router, state } = this;
    return {
      openPath: router.openPath.bind(router),
      closePath: router.closePath.bind(router),
      pollCamera: router.pollCamera.bind(router),
      playAudio: router.playAudio.bind(router),
      selectVideoPath: router.selectPath.bind(router, "video"),
      selectAudioPath: router.selectPath.bind(router, "audio"),
      setRemoteDescription: (pathId: number, sdp: string): void => router.findPath(pathId)?.setRemoteDescription(sdp),
      configureEncoder: (pathId: number, maxBitrate: number, keyframe: boolean): void =>
        router.findPath(pathId)?.configureEncoder(maxBitrate, keyframe),
      openStripes: (pathId: number): void => router.findPath(pathId)?.openStripes(),
      statusChanged: state.setStatus.bind(state),
      settingsChanged: state.setSettings.bind(state),
      attemptChanged: state.setAttempt.bind(state),
      transferProgressed: state.setTransfer.bind(state),
      fetchToken: (): void => void this.fetchToken(),
      pictureChanged: (): void => void (this.pictureDecodedAt = performance.now()),
      engineStopped: (): void => this.releaseResources("the session has ended"),
    };
  }
}
