// A batch is the files that move in one direction without a long pause between them.

import type { Transfer } from "../src/index.js";
import { formatSize } from "./file-texts.js";

/** A file that starts this long after a batch has finished begins a new one. */
const BATCH_GAP_MS = 10_000;

export interface BatchEntry extends Pick<Transfer, "id" | "name" | "size" | "savedBytes" | "state"> {
  /** The file failed in its preparation, so the receiver has no transfer for it. */
  isUnoffered?: boolean;
}

/** The files of the sender's batch for which the receiver has no transfer. */
export interface UnofferedCounts {
  pending: number;
  failed: number;
}

export interface BatchTotals {
  /** `pending` is not part of `all`, because a file's announcement and its transfer arrive at different times. */
  counts: Record<"all" | "completed" | "failed" | "cancelled" | "unfinished" | "pending", number>;
  /** Both leave out the failed and the cancelled files. */
  size: number;
  savedBytes: number;
}

export function isFinished({ state }: Pick<Transfer, "state">): boolean {
  return state === "completed" || state === "failed" || state === "cancelled";
}

function formatFileCount(count: number): string {
  return count === 1 ? "1 file" : `${count} files`;
}

export class Batch {
  private readonly entries = new Map<string, BatchEntry>();
  /** The files that were unfinished before a reload. They count again once the SDK reports them. */
  private readonly awaitedIds = new Set<string>();
  private changedAt: number = -Infinity;
  /** What the sender has announced, in an incoming batch. */
  private unoffered: UnofferedCounts = { pending: 0, failed: 0 };

  /** `stored` is `listEntries` of the page before a reload. */
  constructor(stored: BatchEntry[] = []) {
    if (stored.every(isFinished)) return;
    for (const entry of stored) {
      if (isFinished(entry)) this.entries.set(entry.id, entry);
      else this.awaitedIds.add(entry.id);
    }
  }

  /** Returns false for the outcome of an earlier batch. */
  setEntry({ id, name, size, savedBytes, state, isUnoffered }: BatchEntry, now: number): boolean {
    if (!this.entries.has(id) && !this.awaitedIds.delete(id)) {
      if (isFinished({ state })) return false;
      this.clearIfOver(now);
    }
    this.entries.set(id, { id, name, size, savedBytes, state, isUnoffered });
    this.changedAt = now;
    return true;
  }

  /** Returns the announcement for the receiver, or undefined if this page has had no batch. */
  countUnoffered(): UnofferedCounts | undefined {
    const entries = this.listEntries();
    if (entries.length === 0) return undefined;
    return {
      pending: entries.filter(({ state }: BatchEntry): boolean => state === "offered").length,
      failed: entries.filter(({ isUnoffered = false }: BatchEntry): boolean => isUnoffered).length,
    };
  }

  /** Takes the sender's `countUnoffered`, and reports whether that changes the batch. */
  setUnoffered(announced: UnofferedCounts | undefined, now: number): boolean {
    // A page without a batch prepares no file, but what has failed before it stays failed.
    const counts = announced ?? { ...this.unoffered, pending: 0 };
    if (counts.pending === this.unoffered.pending && counts.failed === this.unoffered.failed) return false;
    this.clearIfOver(now);
    [this.unoffered, this.changedAt] = [counts, now];
    return true;
  }

  deleteEntry(id: string): void {
    this.entries.delete(id);
  }

  listEntries(): BatchEntry[] {
    return [...this.entries.values()];
  }

  computeTotals(): BatchTotals {
    const { failed, pending } = this.unoffered;
    const counts = { all: this.entries.size + failed, completed: 0, failed, cancelled: 0, unfinished: 0, pending };
    let [size, savedBytes] = [0, 0];
    for (const entry of this.entries.values()) {
      const { state } = entry;
      counts[state === "completed" || state === "failed" || state === "cancelled" ? state : "unfinished"]++;
      if (state === "failed" || state === "cancelled") continue;
      size += entry.size;
      savedBytes += entry.savedBytes;
    }
    return { counts, size, savedBytes };
  }

  /** `describePause` returns who has paused a file, such as "Paused by the expert", or "". */
  describeProgress(isOutgoing: boolean, describePause: (id: string) => string = (): string => ""): string {
    const { counts, size, savedBytes } = this.computeTotals();
    const [activity, outcome] = isOutgoing ? ["Sending", "delivered"] : ["Receiving", "received"];
    const bytes = `${formatSize(savedBytes)} of ${formatSize(size)}`;
    const [first] = this.entries.values();
    // This page may have been loaded after the other files of the batch had arrived.
    if (!first) {
      const unsent = counts.failed > 0 && `${formatFileCount(counts.failed)} could not be sent`;
      return [unsent, counts.pending > 0 && `${formatFileCount(counts.pending)} expected`].filter(Boolean).join(", ");
    }
    if (counts.all + counts.pending === 1) {
      const pause = describePause(first.id);
      if (counts.unfinished > 0)
        return pause ? `${pause}: ${first.name}, ${bytes}` : `${activity} ${first.name}: ${bytes}`;
      return `${first.name} ${first.state === "failed" ? "failed" : `was ${counts.completed ? outcome : "cancelled"}`}.`;
    }
    // The sender may have further files, which only a call page that reaches this one announces.
    const part = isOutgoing || counts.completed < counts.all ? `${counts.completed} of ` : "";
    return [
      `${part}${formatFileCount(counts.all)} ${outcome}`,
      counts.unfinished > 0 ? bytes : counts.completed > 0 && formatSize(size),
      ...this.describePauses(describePause),
      counts.failed > 0 && `${counts.failed} failed`,
      counts.cancelled > 0 && `${counts.cancelled} cancelled`,
      counts.pending > 0 && `${counts.pending} more expected`,
    ]
      .filter(Boolean)
      .join(", ");
  }

  private describePauses(describePause: (id: string) => string): string[] {
    const counts = new Map<string, number>();
    for (const entry of this.entries.values()) {
      const pause = isFinished(entry) ? "" : describePause(entry.id).toLowerCase();
      if (pause) counts.set(pause, (counts.get(pause) ?? 0) + 1);
    }
    return [...counts].map(([pause, count]: [string, number]): string => `${count} ${pause}`);
  }

  private clearIfOver(now: number): void {
    const isOver = this.unoffered.pending === 0 && this.listEntries().every(isFinished);
    if (!isOver || now - this.changedAt <= BATCH_GAP_MS) return;
    this.entries.clear();
    this.unoffered = { pending: 0, failed: 0 };
  }
}
