import {
  deleteStoredFile,
  deleteUnfinishedTransfers,
  listStoredSessions,
  openStoredFile,
  setStoredFileEvictable,
  watchStorage,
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

function createUnfinishedRow(session: StoredSession): HTMLElement {
  const row = createFileRow({ name: `Unfinished files of call ${session.sessionId}` });
  const deleteFiles = async (): Promise<void> => {
    if (confirm("Delete them? They can then no longer finish.")) await deleteUnfinishedTransfers(session);
  };
  const summary = `${formatSize(session.unfinishedBytes)}. They continue if you open that call's link again.`;
  renderFileRow(row, summary, { Delete: deleteFiles }, describeStoredFileError);
  return row;
}

/** Shows the received files in browser storage. It needs no session and no network. */
export class StoredView {
  /** The rows in the call's own list, by transfer ID. */
  private readonly adoptedRows = new Map<string, HTMLElement>();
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
    const rows: HTMLElement[] = [];
    for (const session of await listStoredSessions()) {
      if (!session.isOpen && session.unfinishedBytes > 0) rows.push(createUnfinishedRow(session));
      for (const file of session.files) {
        const adoptedRow = this.adoptedRows.get(file.transferId);
        const row = adoptedRow ?? createFileRow(file);
        if (!adoptedRow) rows.push(row);
        unmatchedRows.delete(file.transferId);
        renderStoredFile(row, file);
      }
    }
    const absence =
      "Not in this browser: it was deleted here, or another device received it. Open this page on that device.";
    for (const row of unmatchedRows.values()) renderFileRow(row, absence, {}, describeStoredFileError);
    findElement("#stored-files").replaceChildren(...rows);
    findElement("#stored").hidden = rows.length === 0;
  }
}
