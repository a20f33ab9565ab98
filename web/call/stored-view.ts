import {
  deleteStoredFile,
  deleteUnfinishedTransfers,
  listStoredSessions,
  openStoredFile,
  setStoredFileEvictable,
  watchStorage,
  type FileDescription,
  type StorageChange,
  type StoredFile,
  type StoredSession,
} from "../src/index.js";
import { findElement, showError } from "./dom.js";
import { createFileRow, renderFileRow, type Actions } from "./file-row.js";
import { describeStoredFileError, formatSize } from "./file-texts.js";

/** The least pause between two listings, which limits their cost while a batch of files arrives. */
const REFRESH_INTERVAL_MS = 500;
/** Safari reads an object URL only after its user has confirmed the download. */
const OBJECT_URL_LIFETIME_MS = 60_000;

async function downloadFile(stored: StoredFile): Promise<void> {
  const href = URL.createObjectURL(await openStoredFile(stored));
  Object.assign(document.createElement("a"), { href, download: stored.name }).click();
  setTimeout((): void => URL.revokeObjectURL(href), OBJECT_URL_LIFETIME_MS);
  setStoredFileEvictable(stored, true);
}

function renderStoredFile(row: HTMLElement, file: StoredFile): void {
  const actions: Actions = {
    Download: (): Promise<void> => downloadFile(file),
    Delete: async (): Promise<void> => {
      if (file.evictable || confirm(`You have not saved ${file.name}. Delete it anyway?`)) await deleteStoredFile(file);
    },
  };
  if (file.evictable) actions.Keep = (): void => setStoredFileEvictable(file, false);
  const time = new Date(file.receivedAt).toLocaleString([], { dateStyle: "medium", timeStyle: "short" });
  const note = file.evictable ? " You saved it, so this copy is deleted when space runs out." : "";
  renderFileRow(
    row,
    `Received ${time} and verified, ${formatSize(file.size)}.${note}`,
    actions,
    describeStoredFileError,
  );
}

function renderUnfinishedFiles(row: HTMLElement, session: StoredSession): void {
  const deleteFiles = async (): Promise<void> => {
    if (confirm("Delete them? They can then no longer finish.")) await deleteUnfinishedTransfers(session);
  };
  const summary = `${formatSize(session.unfinishedBytes)}. They continue if you open that call's link again.`;
  renderFileRow(row, summary, { Delete: deleteFiles }, describeStoredFileError);
}

/** Shows the received files in browser storage. It needs no session and no network. */
export class StoredView {
  /** The rows in the call's own list, by transfer ID. */
  private readonly adoptedRows = new Map<string, HTMLElement>();
  /** The other rows. They are reused, so that a refresh does not interrupt a click. */
  private ownRows = new Map<string, HTMLElement>();
  private isRefreshDue: boolean = false;
  private newestRefresh: Promise<unknown> = Promise.resolve();

  constructor() {
    watchStorage((change: StorageChange): void => {
      if (change === "changed") this.scheduleRefresh();
    });
  }

  /** Renders a completed incoming transfer in `row`, and not a second time among the stored files. */
  adoptRow(transferId: string, row: HTMLElement): void {
    this.adoptedRows.set(transferId, row);
    this.scheduleRefresh();
  }

  scheduleRefresh(): void {
    if (this.isRefreshDue) return;
    this.isRefreshDue = true;
    this.newestRefresh = this.newestRefresh.then(async (): Promise<void> => {
      this.isRefreshDue = false;
      const startTime = performance.now();
      await this.renderFiles().catch((error: unknown): void =>
        showError("Files cannot be kept in this browser. Allow this site to store data.", error),
      );
      const pauseMs = Math.max(REFRESH_INTERVAL_MS, performance.now() - startTime);
      await new Promise((resolve: (value: unknown) => void): void => void setTimeout(resolve, pauseMs));
    });
  }

  private async renderFiles(): Promise<void> {
    const unmatchedRows = new Map(this.adoptedRows);
    const rows = new Map<string, HTMLElement>();
    const getRow = (key: string, description: Partial<FileDescription>): HTMLElement => {
      const row = this.ownRows.get(key) ?? findElement("#stored-files").appendChild(createFileRow(description));
      rows.set(key, row);
      return row;
    };
    for (const session of await listStoredSessions()) {
      const { role, sessionId, isOpen, unfinishedBytes, files } = session;
      if (!isOpen && unfinishedBytes > 0) {
        renderUnfinishedFiles(getRow(role + sessionId, { name: `Unfinished files of call ${sessionId}` }), session);
      }
      for (const file of files) {
        unmatchedRows.delete(file.transferId);
        renderStoredFile(this.adoptedRows.get(file.transferId) ?? getRow(file.transferId, file), file);
      }
    }
    const absence =
      "Not in this browser: it was deleted here, or another device received it. Open this page on that device.";
    for (const row of unmatchedRows.values()) renderFileRow(row, absence, {}, describeStoredFileError);
    for (const [key, row] of this.ownRows) if (!rows.has(key)) row.remove();
    this.ownRows = rows;
    findElement("#stored").hidden = rows.size === 0;
  }
}
