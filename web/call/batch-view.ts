import type { Message, Session, Status } from "../src/index.js";
import { Batch, isFinished, type BatchEntry, type UnofferedCounts } from "./batch.js";
import { hasStorage } from "./call-files-view.js";
import { cacheRecord, loadRecord, restoreRecord, updateRecord } from "./call-records.js";
import { createElement, findElement } from "./dom.js";
import { createFileRow, renderFileRow, type Actions } from "./file-row.js";
import { describePause } from "./file-texts.js";
import { openPanel } from "./panel-view.js";
import { askQuestion } from "./question.js";
import { describeActionError } from "./status-texts.js";
import { throttleRendering } from "./throttle.js";

/** Limits the cost of a batch of thousands of files. */
const RENDER_DELAY_MS = 200;
/** How long a result stays over the picture. One with a failure stays until it is clicked. */
const RESULT_DURATION_MS = 20_000;
/** The sender's page announces its unoffered files as "PENDING,FAILED", or with an empty text that it has no batch. */
const UNOFFERED_TOPIC = "unoffered-files";

function parseUnoffered(text: string): UnofferedCounts | undefined {
  const match = /^(\d{1,9}),(\d{1,9})$/.exec(text);
  return match ? { pending: Number(match[1]), failed: Number(match[2]) } : undefined;
}

function getRecordName(isOutgoing: boolean): string {
  return isOutgoing ? "outgoing-batch" : "incoming-batch";
}

/** Must precede the BatchViews of `session`. */
export function restoreBatches(session: Session): Promise<unknown> {
  return Promise.allSettled(
    [true, false].map((isOutgoing: boolean): Promise<void> => restoreRecord(session, getRecordName(isOutgoing))),
  );
}

/** Shows the progress of one direction's batch, above the list of files and over the picture. */
export class BatchView {
  /** The files that the SDK has not accepted yet, and whether the user has paused each. */
  private readonly imports = new Map<string, boolean>();
  /** The IDs in the durable record and which of them have finished, or "" once all have. */
  private durableSummary: string = "";
  private readonly batch: Batch;
  private readonly recordName: string;
  private readonly row: HTMLElement = createFileRow({});
  private readonly toast: HTMLElement = createElement("button", "");
  private announcement: string | undefined;
  private isRenderDue: boolean = false;
  private toastTimer: ReturnType<typeof setTimeout> | undefined;

  constructor(
    private readonly session: Session,
    private readonly isOutgoing: boolean,
  ) {
    this.recordName = getRecordName(isOutgoing);
    this.batch = new Batch(loadRecord(session, this.recordName) as BatchEntry[] | undefined);
    this.row.hidden = this.toast.hidden = true;
    findElement("#batches").append(this.row);
    findElement("#toasts").append(this.toast);
    this.toast.onclick = (): void => {
      this.toast.hidden = this.batch.computeTotals().counts.unfinished === 0;
      openPanel();
    };
    session.on(
      "settings",
      throttleRendering((): void => {
        if (!this.row.hidden) this.renderRow();
        if (!this.toast.hidden) this.toast.textContent = this.describeProgress();
      }),
    );
    session.on("status", ({ status }: Status): void => {
      if (status !== "ended") return;
      // The files that the sender was still preparing will not arrive.
      if (this.batch.setUnoffered(undefined, performance.now())) this.scheduleRendering();
      this.renderRow();
    });
    addEventListener("pagehide", (): void => {
      if (this.isRenderDue) this.saveBatch();
    });
    if (isOutgoing) this.scheduleRendering();
    else session.on("message", (message: Message): void => this.handleMessage(message));
  }

  setEntry(entry: BatchEntry): void {
    if (this.batch.setEntry(entry, performance.now())) this.scheduleRendering();
  }

  deleteEntry(id: string): void {
    this.batch.deleteEntry(id);
  }

  setImporting(id: string, isImporting: boolean): void {
    if (isImporting) this.imports.set(id, false);
    else this.imports.delete(id);
  }

  /** Progress is not made durable, because the SDK reports it again. Of the outcomes, it repeats only the newest. */
  saveBatch(): void {
    const entries = this.batch.listEntries();
    // The record still lists the files that the SDK has yet to report.
    if (entries.length === 0) return;
    // Only a batch of one file shows a name.
    const omitName = (entry: BatchEntry): BatchEntry => ({ ...entry, name: entries.length > 1 ? "" : entry.name });
    const stored = entries.map(omitName);
    const summarizeEntry = (entry: BatchEntry): string => `${entry.id}:${isFinished(entry)}`;
    const summary = entries.every(isFinished) ? "" : entries.map(summarizeEntry).join();
    if (summary === this.durableSummary) cacheRecord(this.session, this.recordName, stored);
    else updateRecord(this.session, this.recordName, (): BatchEntry[] => stored).catch(console.warn);
    this.durableSummary = summary;
  }

  private handleMessage({ topic, text }: Message): void {
    const isChanged = topic === UNOFFERED_TOPIC && this.batch.setUnoffered(parseUnoffered(text), performance.now());
    if (isChanged) this.scheduleRendering();
  }

  private announceUnoffered(): void {
    const counts = this.batch.countUnoffered();
    const text = counts ? `${counts.pending},${counts.failed}` : "";
    if (text === this.announcement) return;
    this.announcement = text;
    this.session.sendMessage(UNOFFERED_TOPIC, text, { latestValue: true }).catch(console.warn);
  }

  private scheduleRendering(): void {
    if (this.isRenderDue) return;
    this.isRenderDue = true;
    setTimeout((): void => {
      this.isRenderDue = false;
      if (this.isOutgoing) this.announceUnoffered();
      this.saveBatch();
      this.renderRow();
      this.renderToast();
    }, RENDER_DELAY_MS);
  }

  private listUnfinishedIds(): string[] {
    return this.batch
      .listEntries()
      .filter((entry: BatchEntry): boolean => ["offered", "active"].includes(entry.state))
      .map(({ id }: BatchEntry): string => id);
  }

  private buildActions(): Actions {
    const { session } = this;
    const isOpen = (): boolean => session.status.status !== "ended";
    const ids = isOpen() ? this.listUnfinishedIds() : [];
    const pausedIds = new Set(session.settings.local.pausedTransfers);
    for (const [id, isPaused] of this.imports) if (isPaused) pausedIds.add(id);
    const setPaused = (isPaused: boolean): Promise<unknown> => {
      for (const id of this.imports.keys()) this.imports.set(id, isPaused);
      this.renderRow();
      return Promise.all(
        this.listUnfinishedIds().map((id: string): Promise<void> => session.setTransferPaused(id, isPaused)),
      );
    };
    const actions: Actions = {};
    if (ids.some((id: string): boolean => !pausedIds.has(id))) actions["Pause all"] = setPaused.bind(undefined, true);
    if (ids.some((id: string): boolean => pausedIds.has(id))) actions["Resume all"] = setPaused.bind(undefined, false);
    if (ids.length === 0) return actions;
    actions["Cancel all"] = async (): Promise<void> => {
      const askedIds = this.listUnfinishedIds();
      if (!(await askQuestion(`Cancel ${askedIds.length} unfinished files?`, isOpen))) return;
      const unfinishedIds = new Set(this.listUnfinishedIds());
      await Promise.all(
        askedIds.filter((id: string): boolean => unfinishedIds.has(id)).map(session.cancelTransfer.bind(session)),
      );
    };
    return actions;
  }

  private describeProgress(): string {
    return this.batch.describeProgress(this.isOutgoing, (id: string): string =>
      describePause(this.session, id, hasStorage()),
    );
  }

  private renderRow(): void {
    const { counts, size, savedBytes } = this.batch.computeTotals();
    this.row.hidden = counts.all + counts.pending < 2;
    this.row.dataset.state = counts.failed > 0 ? "failed" : "";
    const progress = { max: size || 1, value: savedBytes, hidden: counts.unfinished === 0 };
    Object.assign(findElement("progress", this.row), progress);
    renderFileRow(this.row, this.describeProgress(), this.buildActions(), describeActionError);
  }

  private renderToast(): void {
    const { all, failed, unfinished, pending } = this.batch.computeTotals().counts;
    const textContent = this.describeProgress();
    Object.assign(this.toast, { textContent, hidden: all === 0, className: failed > 0 ? "danger" : "" });
    clearTimeout(this.toastTimer);
    if (failed + unfinished + pending > 0) return;
    this.toastTimer = setTimeout((): void => void (this.toast.hidden = true), RESULT_DURATION_MS);
  }
}
