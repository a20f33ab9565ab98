// The page's half of a download.

import { openStoredFile, setStoredFileEvictable, type StoredFile } from "../src/index.js";
import { sleep } from "../src/loading.js";
import { logFailure } from "../src/storage/errors.js";
import {
  formatFileKey,
  makePathsUnique,
  openContent,
  runAsDownload,
  type DownloadEntry,
  type DownloadRequest,
  type DownloadState,
} from "./download-request.js";
import { buildMarkedCopies, type DerivedFile } from "./marked-copies.js";

/** A service worker that is silent for this long has been stopped, or does not serve downloads. */
const WORKER_TIMEOUT_MS = 15_000;
/** Safari reads an object URL only after its user has confirmed the download. */
const OBJECT_URL_LIFETIME_MS = 60_000;
/** Removing its frame early can cancel a download whose last bytes the browser has yet to write. */
const FRAME_LIFETIME_MS = 60_000;

/** How long a browser gets to open a stored file, after which a deletion no longer affects its download. */
const FILE_OPEN_DELAY_MS = 2000;
/** How many files it gets to open in that time. */
const FILE_GROUP_SIZE = 10;

/** After "started", the download no longer needs the stored files. A page cannot see whether it is then saved. */
export type DownloadOutcome = "started" | "interrupted";

/** Resolves with undefined if `worker` did not begin to serve the download. */
function streamThroughWorker(worker: ServiceWorker, request: DownloadRequest): Promise<DownloadOutcome | undefined> {
  const { promise, resolve } = Promise.withResolvers<DownloadOutcome | undefined>();
  const { port1, port2 } = new MessageChannel();
  const frame = Object.assign(document.createElement("iframe"), { hidden: true, src: request.url });
  // A frame loads a document only if the browser has bypassed the worker.
  frame.onload = (): void => resolve(undefined);
  let timer = setTimeout(resolve, WORKER_TIMEOUT_MS, undefined);
  port1.onmessage = ({ data: state }: MessageEvent<DownloadState>): void => {
    if (state === "ready") return document.body.append(frame);
    if (state !== "running") return resolve(state === "finished" ? "started" : state);
    frame.onload = null;
    clearTimeout(timer);
    timer = setTimeout(resolve, WORKER_TIMEOUT_MS, "interrupted");
    // A browser stops a worker that gets no events.
    worker.postMessage(null);
  };
  worker.postMessage(request, [port2]);
  return promise.finally((): void => {
    clearTimeout(timer);
    port1.close();
    setTimeout((): void => frame.remove(), FRAME_LIFETIME_MS);
  });
}

/** The copy is independent of browser storage, so deleting the stored files cannot damage its download. */
async function downloadCopy(request: DownloadRequest): Promise<DownloadOutcome> {
  const headers = { "Content-Type": "application/octet-stream" };
  const { stream, size } = openContent(request);
  const copy = await new Response(stream, { headers }).blob();
  if (BigInt(copy.size) !== size) throw new Error(`the copy of ${request.fileName} has ${copy.size} of ${size} bytes`);
  return downloadBlob(copy, request.fileName);
}

export function downloadBlob(content: Blob, fileName: string): DownloadOutcome {
  const href = URL.createObjectURL(content);
  Object.assign(document.createElement("a"), { href, download: fileName }).click();
  setTimeout((): void => URL.revokeObjectURL(href), OBJECT_URL_LIFETIME_MS);
  return "started";
}

async function downloadWithoutWorker(request: DownloadRequest): Promise<DownloadOutcome> {
  const outcome = await downloadCopy(request).catch(logFailure(`copy ${request.fileName}`));
  if (outcome) return outcome;
  // The user must still be able to move files off a full disk.
  for (let index = 0; index < request.entries.length; index += FILE_GROUP_SIZE) {
    for (const { input, name } of request.entries.slice(index, index + FILE_GROUP_SIZE))
      downloadBlob(input, request.entries.length > 1 ? name : request.fileName);
    await sleep(FILE_OPEN_DELAY_MS);
  }
  return "started";
}

async function findWorker(): Promise<ServiceWorker | null | undefined> {
  // A private window may have no service workers, and Chromium disables them for a while after a power loss.
  if (!("serviceWorker" in navigator)) return undefined;
  return (await navigator.serviceWorker.getRegistration().catch((): undefined => undefined))?.active;
}

async function buildRequest(files: StoredFile[]): Promise<DownloadRequest> {
  const openOriginal = async (source: StoredFile): Promise<DerivedFile> => ({
    source,
    content: await openStoredFile(source),
  });
  const sources = await Promise.all(files.map(openOriginal));
  // A failure to draw the marks must not keep the user from the originals.
  if (files.length > 1) sources.push(...((await buildMarkedCopies(files).catch(logFailure("copy the marks"))) ?? []));
  const paths = makePathsUnique(
    sources.map(({ source, content }: DerivedFile): string =>
      [source.directory, content.name].filter(Boolean).join("/"),
    ),
  );
  const entries = sources.map(({ source, content }: DerivedFile, index: number): DownloadEntry => ({
    transferId: formatFileKey(source),
    name: paths[index] ?? "",
    input: content,
  }));
  const fileName = files.length === 1 ? (entries[0]?.input.name ?? "") : `call-${files[0]?.sessionId ?? ""}.zip`;
  return { url: new URL(`download-${crypto.randomUUID()}`, location.href).href, fileName, entries };
}

/** Downloads one file, or several as a ZIP archive. */
export function downloadFiles(files: StoredFile[]): Promise<DownloadOutcome> {
  return runAsDownload(files.map(formatFileKey), async (): Promise<DownloadOutcome> => {
    for (const file of files) setStoredFileEvictable(file, false).catch(console.warn);
    const [request, worker] = await Promise.all([buildRequest(files), findWorker()]);
    // When a page closes, Firefox ends its service worker's response and a Blob of several parts, and saves the
    // truncated download as a whole file. It reads a copy without the page.
    const canStream = worker && !navigator.userAgent.includes("Firefox/");
    return (canStream ? await streamThroughWorker(worker, request) : undefined) ?? downloadWithoutWorker(request);
  });
}
