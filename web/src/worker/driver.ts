import { wrap, type Remote } from "comlink";
import type { Engine, EngineConfig, PageApi, Setting } from "../engine-module.js";
import type { SessionStore } from "../storage/session-store.js";
import type { SendFileOptions } from "../storage/types.js";
import type { Statistics } from "../types.js";
import { EngineLoop, loadEngineModule } from "./engine-loop.js";
import { WorkerHost } from "./host.js";
import { MediaPipeline } from "./media-pipeline.js";
import { StateWriter } from "./state-writer.js";

/** The period at which the camera is observed. Three fit in the engine's capture timeout. */
const CAMERA_POLL_INTERVAL_MS = 200;

export interface DriverOptions {
  config: EngineConfig;
  moduleUrl: string;
  storageKey: string;
  storagePort: MessagePort;
  display: WritableStream<VideoFrame>;
}

/** What the page's thread calls in the engine's worker. `startEngine` must complete first. */
export class EngineDriver {
  private loop!: EngineLoop;
  private host!: WorkerHost;
  private media!: MediaPipeline;
  private stateWriter!: StateWriter;
  private readonly enterEngine = (): Engine => this.loop.enterEngine();

  constructor(private readonly page: Remote<PageApi>) {}

  async startEngine(options: DriverOptions): Promise<void> {
    const store = wrap<SessionStore>(options.storagePort);
    const createEngine = await loadEngineModule(options.moduleUrl);
    const record = await store.openSession(options.storageKey);
    this.stateWriter = new StateWriter((state: Uint8Array): Promise<void> => store.saveState(state));
    this.host = new WorkerHost(this.enterEngine, this.page, this.stateWriter);
    this.media = new MediaPipeline(this.enterEngine, this.page, options.display);
    this.loop = new EngineLoop(await createEngine({ ...options.config, ...record }, this.host, store));
    self.addEventListener("rtctransform", (event: Event): void =>
      this.media.attachTransformer((event as RTCTransformEvent).transformer),
    );
    void store.waitForReplacement().then((): void => this.enterEngine().storeReplaced());
    if (options.config.role === "field") void this.pollCamera();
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
    return this.enterEngine().getStatistics();
  }

  tokenFetched(token: string): void {
    this.enterEngine().tokenFetched(token);
  }

  descriptionChanged(pathId: number, sdp: string): void {
    const findAttribute = (name: string): string => new RegExp(`^a=${name}:(\\S+)`, "m").exec(sdp)?.[1] ?? "";
    this.enterEngine().descriptionChanged(pathId, sdp, findAttribute("ice-ufrag"), findAttribute("ice-pwd"));
  }

  routeChanged(pathId: number): void {
    this.enterEngine().routeChanged(pathId);
  }

  pathFailed(pathId: number): void {
    this.enterEngine().pathFailed(pathId);
  }

  attachChannel(pathId: number, channel: RTCDataChannel): void {
    this.host.attachChannel(pathId, channel);
  }

  attachStripe(pathId: number, channel: RTCDataChannel): void {
    this.host.attachStripe(pathId, channel);
  }

  attachPictures(pathId: number, pictures: ReadableStream<VideoFrame>): void {
    void this.media.displayPictures(pathId, pictures);
  }

  private storeChanges(): Promise<void> {
    this.loop.advanceEngine();
    return this.stateWriter.waitUntilStored();
  }

  private async pollCamera(): Promise<void> {
    if (await this.page.pollCamera()) this.enterEngine().cameraDelivered();
    setTimeout((): void => void this.pollCamera(), CAMERA_POLL_INTERVAL_MS);
  }
}
