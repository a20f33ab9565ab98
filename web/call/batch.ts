// A batch is the files that move in one direction without a long pause between them.

import type { Transfer } from "../src/index.js";
import { formatSize } from "./file-texts.js";

/** A file that starts this long after a batch has finished begins a new one. */
const BATCH_GAP_MS = 10_000;

export type BatchEntry = Pick<Transfer, "id" | "name" | "size" | "savedBytes" | "state">;

export interface BatchTotals {
  counts: Record<"all" | "completed" | "failed" | "cancelled" | "unfinished", number>;
  /** Both leave out the failed and the cancelled files. */
  size: number;
  savedBytes: number;
}

export function isFinished({ state }: Pick<Transfer, "state">): boolean {
  return state === "completed" || state === "failed" || state === "cancelled";
}

export class Batch {
  private readonly entries = new Map<string, BatchEntry>();
  /** The files that were unfinished before a reload. They count again once the SDK reports them. */
  private readonly awaitedIds = new Set<string>();
  private changedAt: number = -Infinity;

  /** `stored` is `listEntries` of the page before a reload. */
  constructor(stored: BatchEntry[] = []) {
    if (stored.every(isFinished)) return;
    for (const entry of stored) {
      if (isFinished(entry)) this.entries.set(entry.id, entry);
      else this.awaitedIds.add(entry.id);
    }
  }

  /** Returns false for the outcome of an earlier batch. */
  setEntry({ id, name, size, savedBytes, state }: BatchEntry, now: number): boolean {
    if (!this.entries.has(id) && !this.awaitedIds.delete(id)) {
      if (isFinished({ state })) return false;
      if (now - this.changedAt > BATCH_GAP_MS && this.listEntries().every(isFinished)) this.entries.clear();
    }
    this.entries.set(id, { id, name, size, savedBytes, state });
    this.changedAt = now;
    return true;
  }

  deleteEntry(id: string): void {
    this.entries.delete(id);
  }

  listEntries(): BatchEntry[] {
    return [...this.entries.values()];
  }

  computeTotals(): BatchTotals {
    const counts = { all: this.entries.size, completed: 0, failed: 0, cancelled: 0, unfinished: 0 };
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

  describeProgress(isOutgoing: boolean): string {
    const { counts, size, savedBytes } = this.computeTotals();
    const [activity, outcome] = isOutgoing ? ["Sending", "delivered"] : ["Receiving", "received"];
    const bytes = `${formatSize(savedBytes)} of ${formatSize(size)}`;
    const [first] = this.entries.values();
    if (!first) return "";
    if (counts.all === 1) {
      if (counts.unfinished > 0) return `${activity} ${first.name}: ${bytes}`;
      return `${first.name} ${first.state === "failed" ? "failed" : `was ${counts.completed ? outcome : "cancelled"}`}.`;
    }
    return [
      `${counts.completed} of ${counts.all} files ${outcome}`,
      counts.unfinished > 0 ? bytes : counts.completed > 0 && formatSize(size),
      counts.failed > 0 && `${counts.failed} failed`,
      counts.cancelled > 0 && `${counts.cancelled} cancelled`,
    ]
      .filter(Boolean)
      .join(", ");
  }
}
