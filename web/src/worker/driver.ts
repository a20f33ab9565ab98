import { proxy, type ProxyMarked, type Remote } from "comlink";
import { LinkSet } from "../carrier/link-set.js";
import { formatNodeUrl } from "../doctor/endpoints.js";
import type { LinkState } from "../engine-api/paths.js";
import { WorkerAudio } from "../media/audio-worker.js";
import { WorkerVideo } from "../media/worker-video.js";
import type { Engine, EngineConfig, PageApi, RouteFailure, Setting } from "../engine-module.js";
import { ignoreStorageFailure, logFailure } from "../storage/errors.js";
import type { InstanceRecord, VersionedState } from "../storage/state-store.js";
import type { SendFileOptions } from "../storage/types.js";
import type { Statistics, UplinkCost } from "../types.js";
import { formatSubprotocols, selectEarlyUrl } from "./early-hello.js";
import { EngineLoop, loadEngineModule } from "./engine-loop.js";
import { WorkerHost } from "./host.js";
import { MAX_BUFFER_SIZE } from "./recording-buffer.js";
import type { SocketDialer } from "./socket-dialer.js";
import { StateWriter } from "./state-writer.js";
import { StoreSupervisor } from "./store-supervisor.js";

export interface DriverOptions {
  config: EngineConfig;
  storageKey: string;
  fallbackState: VersionedState | undefined;
  /** Whether localStorage is known to have lost no write of `fallbackState`. */
  isFallbackCurrent: boolean;
  storagePort: MessagePort;
  workletPort: MessagePort;
  display: WritableStream<VideoFrame> | undefined;
}

/** What the page's thread calls in the engine's worker. `startEngine` must complete first. */
export class EngineDriver {
  private loop!: EngineLoop;
  readonly links: LinkSet & ProxyMarked;
  video!: WorkerVideo & ProxyMarked;
  audio!: WorkerAudio & ProxyMarked;
  private dialer!: SocketDialer;
  private stateWriter!: StateWriter;
  private hasFallback: boolean = false;
  private readonly enterEngine = (): Engine => this.loop.enterEngine();

  constructor(private readonly page: Remote<PageApi>) {
    this.links = proxy(new LinkSet(this.enterEngine, page.paths));
  }

  /** Returns false if choices may be lost and the instance could not mute, as when another tab has replaced it. */
  async startEngine(options: DriverOptions): Promise<boolean> {
    const storage = new StoreSupervisor(options.storagePort, options.storageKey, this.page.restartStorageWorker);
    let stateVersion = 0;
    this.hasFallback = options.fallbackState !== undefined;
    this.stateWriter = new StateWriter((state: Uint8Array): Promise<boolean> =>
      this.writeState(storage, { state, stateVersion: ++stateVersion }),
    );
    const { enterEngine, page, links } = this;
    this.audio = proxy(new WorkerAudio(enterEngine, options.workletPort));
    const audioReceiver = this.audio.receiver;
    const synchronizePicture = audioReceiver.synchronizePicture.bind(audioReceiver);
    this.video = proxy(new WorkerVideo(enterEngine, options.config, page, options.display, synchronizePicture));
    const host = new WorkerHost(enterEngine, page, this.stateWriter, links, this.video, audioReceiver, storage.files);
    this.dialer = host.dialer;
    const { urls, token } = options.config;
    const firstUrl = selectEarlyUrl(urls);
    const instanceId = crypto.getRandomValues(new Uint8Array(8));
    const rendezvousSecret = crypto.getRandomValues(new Uint8Array(16));
    let chunkNames: string[] | undefined;
    const beginJoin = async (): Promise<InstanceRecord> => {
      const opened = await storage.openSession(options.fallbackState);
      stateVersion = opened.stateVersion ?? 0;
      const subprotocols = formatSubprotocols(token, instanceId, opened, rendezvousSecret);
      if (firstUrl) host.dialEarly(formatNodeUrl(firstUrl, "ws", "/v1/session"), subprotocols);
      if (options.config.role === "field") chunkNames = await host.recording.listChunks();
      return opened;
    };
    const [createEngine, record] = await Promise.all([page.compileEngine().then(loadEngineModule), beginJoin()]);
    const isFallbackUnused = this.hasFallback && options.fallbackState?.stateVersion !== record.stateVersion;
    const mayLackChoices = options.isFallbackCurrent ? isFallbackUnused : await storage.mayLackState();
    const config = { ...options.config, ...record, firstUrl, instanceId, rendezvousSecret, mayLackChoices };
    this.loop = new EngineLoop(await createEngine(config, host, storage.files), links.incoming);
    this.setRecordingUplinks([], false);
    if (chunkNames) this.enterEngine().openRecordingBuffer(chunkNames, MAX_BUFFER_SIZE);
    this.audio.startReceivingBlocks();
    self.addEventListener("rtctransform", (event: Event): void =>
      links.attachTransformer((event as RTCTransformEvent).transformer),
    );
    void storage.waitForTakeover().then((): void => this.enterEngine().storeReplaced());
    storage.onCleared = (): void => this.enterEngine().storeCleared();
    if (storage.isStoreUnknown()) {
      void storage.waitForStore(options.fallbackState, (opened: InstanceRecord): boolean => {
        stateVersion = opened.stateVersion ?? 0;
        return this.enterEngine().openStore(opened) === null;
      });
    }
    this.loop.advanceEngine();
    // The mute and the pause that replace lost choices must be stored before another tab relies on this one.
    const hasChoices = !mayLackChoices || (await this.storeChanges().then((): boolean => true, logFailure("mute")));
    // The page takes an import that the engine has not reported for an interrupted one.
    await host.waitForTransferReports();
    return hasChoices === true && record.storeId !== "";
  }

  refreshStatus(): void {
    this.loop.advanceEngine();
  }

  closeEngine(): void {
    this.enterEngine().close();
  }

  async applyAction(setting: Setting, value: boolean, transferId: string = "0"): Promise<void> {
    await this.enterEngine().applyAction(setting, value, transferId);
    await this.storeChanges();
  }

  async sendFile(transferId: string, file: File, options: SendFileOptions): Promise<void> {
    await this.enterEngine().sendFile(transferId, file, options);
    await this.storeChanges();
  }

  getStatistics(): Statistics {
    return { ...this.enterEngine().getStatistics(), ...this.video.getSize() };
  }

  getLinkState(): LinkState {
    const { estimate, roundTrip } = this.enterEngine().getStatistics();
    return { dialMs: this.dialer.minDialMs, estimate, roundTrip, isFading: this.enterEngine().isLinkFading() };
  }

  sendMessage(topic: string, data: Uint8Array, latestValue: boolean): void {
    const error = this.enterEngine().sendMessage(topic, data, latestValue);
    if (error) throw error;
  }

  setUplinkCost(uplink: string, cost: UplinkCost): void {
    const error = this.enterEngine().setUplinkCost(uplink, cost);
    if (error) throw error;
  }

  setMeteredFilesAllowed(allowed: boolean): void {
    this.enterEngine().setMeteredFilesAllowed(allowed);
  }

  setRecordingUplinks(names: string[], includesMetered: boolean): void {
    this.enterEngine().setRecordingUplinks(names, includesMetered);
  }

  tokenFetched(token: string): void {
    this.enterEngine().tokenFetched(token);
  }

  urlsFetched(urls: string[]): void {
    this.enterEngine().urlsFetched(urls);
  }

  descriptionChanged(pathId: number, payload: string, iceUfrag: string, icePassword: string): void {
    this.enterEngine().descriptionChanged(pathId, payload, iceUfrag, icePassword);
  }

  routeFailed(pathId: number, failure: RouteFailure): void {
    this.enterEngine().routeFailed(pathId, failure);
  }

  pathFailed(pathId: number, cause: string): void {
    this.enterEngine().pathFailed(pathId, cause);
  }

  /** Returns false if IndexedDB has refused `state`. A killed browser can lose the fallback. */
  private async writeState(storage: StoreSupervisor, state: VersionedState): Promise<boolean> {
    // Such a state lacks the stored transfers, so it must not outrank the stored one.
    if (storage.isStoreUnknown()) return false;
    const isStored = await storage.saveState(state).catch(ignoreStorageFailure);
    // An outdated fallback would pass for the newest state of a record that has become unreadable.
    if (!isStored || this.hasFallback) {
      this.hasFallback = !isStored;
      await this.page.saveFallbackState(isStored ? undefined : state);
    }
    return isStored !== undefined;
  }

  private storeChanges(): Promise<void> {
    this.loop.advanceEngine();
    return this.stateWriter.waitUntilStored();
  }
}
