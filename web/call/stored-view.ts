import {
  deleteUnfinishedTransfers,
  listStoredSessions,
  watchStorage,
  type FileDescription,
  type StorageChange,
  type StoredFile,
  type StoredFileId,
  type StoredSession,
  type StoredSessionId,
} from "../src/index.js";
import { findElement, setText, showError } from "./dom.js";
import { formatFileKey } from "./download-request.js";
import { createFileRow, renderFileRow, setRowName } from "./file-row.js";
import { describeStoredFileError, formatSize } from "./file-texts.js";
import { askQuestion } from "./question.js";
import { StoredActions } from "./stored-actions.js";
import type { TransferLog } from "./transfer-log.js";

/** The least pause between two listings, which limits their cost while a batch of files arrives. */
const REFRESH_INTERVAL_MS = 500;
/** The used space also changes while files are copied or partly received, which no event reports. */
const SPACE_INTERVAL_MS = 2000;
const UNREADABLE_RETRY_DELAY_MS = 2000;
const WITHHELD_TEXT = "Not received: the sender may have cancelled this file. Ask them before you use it. It has";
const DELETED_TEXT = "Deleted from this browser.";
const ABSENT_TEXT =
  "Not in this browser: it was deleted here, or another device received it. Open this page on that device.";
const UNREADABLE_TEXT = "This device's storage is full. Free some space to see the files kept here.";

/** A browser that denies storage has no estimate. Its quota ignores the disk, so the free space is unknown. */
async function renderSpace(): Promise<void> {
  const { usage } = await navigator.storage.estimate();
  if (usage !== undefined) setText("#space", `Storage: ${formatSize(usage)} used`);
}

function hideUnreadableError(): void {
  const element = findElement("#error");
  if (element.textContent === UNREADABLE_TEXT) element.hidden = true;
}

function renderUnfinishedFiles(row: HTMLElement, session: StoredSession): void {
  const deleteFiles = async (): Promise<void> => {
    if (await askQuestion("Delete them? They can then no longer finish.")) await deleteUnfinishedTransfers(session);
  };
  const summary = `${formatSize(session.unfinishedBytes)}. They continue if you open that call's link again.`;
  renderFileRow(row, summary, { Delete: deleteFiles }, describeStoredFileError);
}

/** Shows the received files in browser storage. It needs no session and no network. */
export class StoredView {
  /** The rows in the call's own list, by file key. */
  private readonly adoptedRows = new Map<string, { row: HTMLElement; transferId: string }>();
  /** The other rows. They are reused, so that a refresh does not interrupt a click. */
  private ownRows = new Map<string, HTMLElement>();
  private readonly actions = new StoredActions((): void => this.scheduleRefresh());
  private currentCall: StoredSessionId | undefined;
  private currentLog: TransferLog | undefined;
  private isRefreshDue: boolean = false;
  private newestRefresh: Promise<unknown> = Promise.resolve();

  constructor() {
    watchStorage((change: StorageChange): void => {
      if (change === "changed") this.scheduleRefresh();
    });
    const timer = setInterval(
      (): void => void renderSpace().catch((): void => clearInterval(timer)),
      SPACE_INTERVAL_MS,
    );
  }

  /** Puts the actions on all received files of `call` above the call's own list. */
  setCurrentCall(call: StoredSessionId, log: TransferLog): void {
    this.currentCall = call;
    this.currentLog = log;
  }

  /** Renders a completed incoming transfer in `row`, and not a second time among the stored files. */
  adoptRow(id: StoredFileId, row: HTMLElement): void {
    this.adoptedRows.set(formatFileKey(id), { row, transferId: id.transferId });
    this.scheduleRefresh();
  }

  scheduleRefresh(): void {
    if (this.isRefreshDue) return;
    this.isRefreshDue = true;
    this.newestRefresh = this.newestRefresh.then(async (): Promise<void> => {
      this.isRefreshDue = false;
      const startTime = performance.now();
      await this.renderFiles().then(hideUnreadableError, (error: unknown): void => this.handleListingFailure(error));
      const pauseMs = Math.max(REFRESH_INTERVAL_MS, performance.now() - startTime);
      await new Promise((resolve: (value: unknown) => void): void => void setTimeout(resolve, pauseMs));
    });
  }

  private handleListingFailure(error: unknown): void {
    if (!String(error).includes("storage is unreadable"))
      return showError("Files cannot be kept in this browser. Allow this site to store data.", error);
    if (findElement("#error").hidden) showError(UNREADABLE_TEXT, error);
    setTimeout((): void => this.scheduleRefresh(), UNREADABLE_RETRY_DELAY_MS);
  }

  private renderReceivedFiles(row: HTMLElement, summary: string, files: StoredFile[]): void {
    const text = `${summary} ${this.actions.describeDownload(files)}`.trim();
    const renderRow = (): void => this.renderReceivedFiles(row, summary, files);
    renderFileRow(row, text, this.actions.buildActions(files, renderRow), describeStoredFileError);
  }

  private async renderFiles(): Promise<void> {
    const unmatchedRows = new Map(this.adoptedRows);
    const rows = new Map<string, HTMLElement>();
    const getRow = (
      key: string,
      description: Partial<FileDescription>,
      list: string = "#stored-files",
    ): HTMLElement => {
      const row = this.ownRows.get(key) ?? findElement(list).appendChild(createFileRow(description));
      setRowName(row, description);
      rows.set(key, row);
      return row;
    };
    const sessions = await listStoredSessions();
    if (sessions.length > 0 && (await this.actions.updateDownloads())) this.scheduleRefresh();
    for (const session of sessions) {
      const { role, sessionId, isOpen, unfinishedBytes, files } = session;
      const isCurrent = role === this.currentCall?.role && sessionId === this.currentCall.sessionId;
      if (!isOpen && unfinishedBytes > 0) {
        renderUnfinishedFiles(getRow(role + sessionId, { name: `Unfinished files of call ${sessionId}` }), session);
      }
      if (files.length > 1) {
        const row = isCurrent
          ? getRow("current", { name: "All received files" }, "#batches")
          : getRow(`all ${role}${sessionId}`, { name: `All files of call ${sessionId}` });
        const size = files.reduce((sum: number, file: StoredFile): number => sum + file.size, 0);
        this.renderReceivedFiles(row, `${files.length} files, ${formatSize(size)}.`, files);
      }
      for (const file of files) {
        const key = formatFileKey(file);
        unmatchedRows.delete(key);
        if (isCurrent) this.currentLog?.markStored(file.transferId);
        const time = new Date(file.receivedAt).toLocaleString([], { dateStyle: "medium", timeStyle: "short" });
        const row = this.adoptedRows.get(key)?.row ?? getRow(key, file);
        this.renderReceivedFiles(row, `Received ${time} and verified, ${formatSize(file.size)}.`, [file]);
      }
      for (const file of session.withheldFiles) {
        const row = getRow(formatFileKey(file), { name: file.name });
        this.renderReceivedFiles(row, `${WITHHELD_TEXT} ${formatSize(file.size)}.`, [file]);
      }
    }
    for (const { row, transferId } of unmatchedRows.values())
      renderFileRow(
        row,
        this.currentLog?.wasStored(transferId) ? DELETED_TEXT : ABSENT_TEXT,
        {},
        describeStoredFileError,
      );
    for (const [key, row] of this.ownRows) if (!rows.has(key)) row.remove();
    this.ownRows = rows;
    findElement("#stored").hidden = findElement("#stored-files").childElementCount === 0;
  }
}
