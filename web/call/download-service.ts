// The service worker's half of a download. A page cannot observe the download of a link, but the worker sees the
// browser read its response, and so knows when the stored files are no longer being read.

import { watchBlobDeletions } from "../src/storage/blob-release.js";
import {
  openContent,
  runAsDownload,
  type DownloadEntry,
  type DownloadRequest,
  type DownloadState,
} from "./download-request.js";

/** A download that reads nothing for this long is given up, because a browser may not report its cancellation. */
const IDLE_TIMEOUT_MS = 60_000;
const REPORT_INTERVAL_MS = 5000;

const pendingDownloads = new Map<string, Download>();

function formatDisposition(fileName: string): string {
  const escapeCharacter = (character: string): string => `%${character.charCodeAt(0).toString(16)}`;
  return `attachment; filename*=UTF-8''${encodeURIComponent(fileName).replace(/['()*]/g, escapeCharacter)}`;
}

class Download {
  private readonly outcome: PromiseWithResolvers<DownloadState> = Promise.withResolvers();
  private readAt: number = performance.now();
  /** Is set once the browser has requested the download. */
  private controller: ReadableStreamDefaultController<Uint8Array> | undefined;

  constructor(
    private readonly request: DownloadRequest,
    private readonly port: MessagePort,
  ) {}

  async waitForEnd(): Promise<void> {
    pendingDownloads.set(this.request.url, this);
    const timer = setInterval((): void => this.checkProgress(), REPORT_INTERVAL_MS);
    this.reportState("ready");
    this.reportState(await this.outcome.promise);
    clearInterval(timer);
    pendingDownloads.delete(this.request.url);
  }

  buildResponse(): Response {
    const { stream, size } = openContent(this.request);
    const reader = stream.getReader();
    const source: UnderlyingDefaultSource<Uint8Array> = {
      start: (controller: ReadableStreamDefaultController<Uint8Array>): void => void (this.controller = controller),
      pull: (): Promise<void> => this.copyBlock(reader).catch((error: unknown): void => this.interruptDownload(error)),
      cancel: (): void => this.outcome.resolve("interrupted"),
    };
    const headers = {
      "Content-Type": "application/octet-stream",
      "Content-Disposition": formatDisposition(this.request.fileName),
      "Content-Length": String(size),
      "X-Content-Type-Options": "nosniff",
    };
    this.reportState("running");
    return new Response(new ReadableStream(source, { highWaterMark: 0 }), { headers });
  }

  private async copyBlock(reader: ReadableStreamDefaultReader<Uint8Array>): Promise<void> {
    const { value } = await reader.read();
    this.readAt = performance.now();
    if (value) return this.controller?.enqueue(value);
    this.controller?.close();
    this.outcome.resolve("finished");
  }

  private checkProgress(): void {
    if (performance.now() - this.readAt > IDLE_TIMEOUT_MS) {
      this.interruptDownload(new Error(`the browser has read nothing for ${IDLE_TIMEOUT_MS} ms`));
    } else if (this.controller) {
      this.reportState("running");
    }
  }

  private interruptDownload(cause: unknown): void {
    this.controller?.error(cause);
    this.outcome.resolve("interrupted");
  }

  private reportState(state: DownloadState): void {
    this.port.postMessage(state);
  }
}

/** Resolves when the download has ended. Its lock outlasts a reload of the page. */
export function prepareDownload(request: DownloadRequest, port: MessagePort): Promise<void> {
  watchBlobDeletions();
  const transferIds = request.entries.map(({ transferId }: DownloadEntry): string => transferId);
  return runAsDownload(transferIds, (): Promise<void> => new Download(request, port).waitForEnd());
}

/** Returns the response of the prepared download at `url`, if there is one. */
export function takeDownloadResponse(url: string): Response | undefined {
  const download = pendingDownloads.get(url);
  pendingDownloads.delete(url);
  return download?.buildResponse();
}
