// What the page and its service worker share about a download.

import { makeZip, predictLength } from "client-zip";
import type { StoredFileId } from "../src/index.js";

const LOCK_PREFIX = "galewright-download:";

export interface DownloadEntry {
  /** The result of `formatFileKey`. */
  transferId: string;
  /** The path inside a ZIP archive. */
  name: string;
  input: File;
}

export interface DownloadRequest {
  /** The address at which the service worker serves this download, once. */
  url: string;
  fileName: string;
  /** Several entries become a ZIP archive. */
  entries: DownloadEntry[];
}

/** What the service worker reports. It repeats "running" until the browser has taken the last byte or stopped. */
export type DownloadState = "ready" | "running" | "finished" | "interrupted";

/** A transfer ID alone is not unique, because `galewright send` gives a file the same one in every call. */
export function formatFileKey({ role, sessionId, transferId }: StoredFileId): string {
  return `${role}.${encodeURIComponent(sessionId)}/${transferId}`;
}

export function openContent({ entries }: DownloadRequest): { stream: ReadableStream<Uint8Array>; size: bigint } {
  const [first] = entries;
  return first && entries.length === 1
    ? { stream: first.input.stream(), size: BigInt(first.input.size) }
    : { stream: makeZip(entries), size: predictLength(entries) };
}

/** Runs `download` under a Web Lock whose name tells every tab which files are being read. */
export async function runAsDownload<Result>(transferIds: string[], download: () => Promise<Result>): Promise<Result> {
  return navigator.locks.request(LOCK_PREFIX + transferIds.join(), { mode: "shared" }, download);
}

export async function listDownloadingIds(): Promise<Set<string>> {
  const { held = [], pending = [] } = await navigator.locks.query();
  return new Set(
    [...held, ...pending].flatMap(({ name = "" }: LockInfo): string[] =>
      name.startsWith(LOCK_PREFIX) ? name.slice(LOCK_PREFIX.length).split(",") : [],
    ),
  );
}

function listAncestors(path: string): string[] {
  return [...path.matchAll(/\//g)].map(({ index }: RegExpExecArray): string => path.slice(0, index));
}

/** Numbers equal paths as "name (1).ext", ignoring case as some file systems do. A directory keeps its name. */
export function makePathsUnique(paths: string[]): string[] {
  const usedPaths = new Set(paths.flatMap((path: string): string[] => listAncestors(path.toLowerCase())));
  const nextSuffixes = new Map<string, number>();
  return paths.map((path: string): string => {
    let candidate = path;
    for (let suffix = nextSuffixes.get(path) ?? 1; usedPaths.has(candidate.toLowerCase()); suffix++) {
      candidate = path.replace(/(\.[^./]*)?$/, ` (${suffix})$1`);
      nextSuffixes.set(path, suffix + 1);
    }
    usedPaths.add(candidate.toLowerCase());
    return candidate;
  });
}
