// The two ends of a trial's call: a page in a browser, or a program with the Go SDK.

import type { Page } from "puppeteer-core";
import type { Role } from "../../src/index.js";
import { createRandomFile } from "../support/call.js";
import { BLANK_URL, bundlePageScript, type Environment, type FurtherBrowser } from "../support/environment.js";
import { startGoPeer } from "../support/go-peer.js";
import type { NamespaceProcess } from "../support/process.js";
import type { ClientOptions, SoundSource } from "./pages/client.js";
import { createPageLog, type PageLog } from "./trial-log.js";

/** More than any case sends in its time. */
const FILE_SIZE: number = 2000 * 65536;

export interface Peer {
  joinCall(): Promise<void> | void;
  startCounters(): Promise<void> | void;
  sendFile(): Promise<void> | void;
  readLog(): Promise<PageLog> | PageLog;
}

/** Runs in each worker. Video that WebCodecs decodes does not appear in getStats. */
function countDecodedBytes(): void {
  const channel = new BroadcastChannel("decoded-bytes");
  const decode = Reflect.get(VideoDecoder.prototype, "decode");
  let totalSize = 0;
  VideoDecoder.prototype.decode = function (this: VideoDecoder, chunk: EncodedVideoChunk): void {
    totalSize += chunk.byteLength;
    decode.call(this, chunk);
  };
  setInterval((): void => {
    if (totalSize > 0) channel.postMessage(totalSize);
  }, 250);
}

export class BrowserPeer implements Peer {
  private constructor(
    readonly page: Page,
    private readonly options: ClientOptions,
  ) {}

  static async open(
    environment: Environment,
    options: ClientOptions,
    photoBase64: string,
    soundSource: SoundSource,
    libraryScript: string = "",
    further?: FurtherBrowser,
  ): Promise<BrowserPeer> {
    const page = await environment.openTab(options.role, BLANK_URL, further);
    if (soundSource === "script") {
      // The recorder's worklet is a blob.
      await page.setBypassCSP(true);
      await page.reload();
    }
    await page.setViewport({ width: 340, height: 200 });
    await page.evaluate(`${libraryScript}\n;${bundlePageScript("../bench/pages/main")}`);
    await page.evaluate(
      (...values: [ClientOptions, string, SoundSource]): Promise<void> => trialPeer.prepareMedia(...values),
      options,
      photoBase64,
      soundSource,
    );
    return new BrowserPeer(page, options);
  }

  encodeScene(): Promise<unknown> {
    return this.page.evaluate((): Promise<unknown> => trialPeer.encodeScene());
  }

  joinCall(): Promise<void> {
    return this.page.evaluate((options: ClientOptions): void => void trialPeer.joinCall(options), this.options);
  }

  async startCounters(): Promise<void> {
    // Firefox cannot evaluate a script in a worker.
    if ((await this.page.browser().version()).startsWith("firefox")) return;
    const script = `globalThis.VideoDecoder && (${countDecodedBytes.toString()})()`;
    for (const scope of [this.page, ...this.page.workers()]) await scope.evaluate(script);
  }

  sendFile(): Promise<void> {
    return this.page.evaluate((size: number): void => trialPeer.sendFile(size), FILE_SIZE);
  }

  async readLog(): Promise<PageLog> {
    return JSON.parse(await this.page.evaluate((): string => JSON.stringify(trialPeer.log))) as PageLog;
  }
}

/** Sends a recording of the scene and presents no pictures, so only the byte counts of its trial are valid. */
export class GoPeer implements Peer {
  private readonly log: PageLog = createPageLog();
  private readonly filePath: string;
  private program!: NamespaceProcess;

  constructor(
    private readonly environment: Environment,
    private readonly role: Role,
    private readonly clip: unknown,
  ) {
    this.filePath = createRandomFile(environment, "scan.bin", role === "field" ? FILE_SIZE : 0);
  }

  joinCall(): void {
    this.program = startGoPeer(this.environment, this.role, "vp8", this.clip);
  }

  startCounters(): void {
    setInterval((): void => {
      const time = Date.now();
      const frameSizes = this.program.listEvents("frame").map(Number);
      this.log.videoBytes.push({
        time,
        value: frameSizes.reduce((sum: number, size: number): number => sum + size, 0),
      });
      this.log.fileBytes.push({ time, value: Number(this.program.listEvents("receivedBytes").at(-1)) });
    }, 1000).unref();
  }

  sendFile(): void {
    this.program.sendCommand(this.filePath);
  }

  readLog(): PageLog {
    return this.log;
  }
}
