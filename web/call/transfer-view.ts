import type { Session, Status, Transfer } from "../src/index.js";
import { BatchView } from "./batch-view.js";
import { isFinished, type BatchEntry } from "./batch.js";
import { hasStorage } from "./call-files-view.js";
import { findElement, setText } from "./dom.js";
import { createFileRow, renderFileRow, type Actions } from "./file-row.js";
import { describeImportError, describeTransfer, formatSize, INTERRUPTED_PREPARATION } from "./file-texts.js";
import type { PhotoSharing } from "./photo-sharing.js";
import { getViewer } from "./photo-view.js";
import { isPhoto, type Photo } from "./photo.js";
import { askQuestion, closeObsoleteQuestion } from "./question.js";
import { findSentPhoto, watchSentPhotos } from "./sent-photos.js";
import { describeActionError } from "./status-texts.js";
import type { StoredView } from "./stored-view.js";
import { throttleRendering } from "./throttle.js";
import type { TransferLog } from "./transfer-log.js";

/** The parts of the list, from the top. */
const GROUP_NAMES = ["failed", "moving", "waiting", "finished"] as const;
type GroupName = (typeof GROUP_NAMES)[number];

function canBeStopped({ state }: Transfer): boolean {
  return state === "offered" || state === "active";
}

function selectGroup(transfer: Transfer): GroupName {
  if (isFinished(transfer)) return transfer.state === "failed" ? "failed" : "finished";
  return canBeStopped(transfer) && transfer.savedBytes === 0 ? "waiting" : "moving";
}

/** Shows the files of the call. */
export class TransferView {
  private readonly rows = new Map<string, { row: HTMLElement; transfer: Transfer }>();
  /** Each group of the list follows one of these nodes. */
  private readonly groupStarts: Comment[] = GROUP_NAMES.map((name: string): Comment => new Comment(name));
  private readonly outgoingBatch: BatchView;
  private readonly incomingBatch: BatchView;

  constructor(
    private readonly session: Session,
    private readonly storedView: StoredView,
    private readonly photos: PhotoSharing,
    private readonly log: TransferLog,
  ) {
    this.outgoingBatch = new BatchView(session, true);
    this.incomingBatch = new BatchView(session, false);
    findElement("#transfers").append(...this.groupStarts);
    for (const transfer of this.log.listTransfers()) this.listTransfer(transfer);
    session.on("transfer", (transfer: Transfer): void => this.handleTransfer(transfer));
    watchSentPhotos(session, ({ transferId }: Photo): void => {
      const known = this.rows.get(transferId);
      if (known) this.renderRow(known.row, known.transfer);
    }).catch(console.warn);
    // An action on a whole batch changes the settings once for each file.
    const renderUnfinishedRows = throttleRendering((): void => {
      for (const { row, transfer } of this.rows.values()) if (canBeStopped(transfer)) this.renderRow(row, transfer);
    });
    session.on("settings", renderUnfinishedRows);
    session.on("status", ({ status }: Status): void => {
      if (status === "ended") renderUnfinishedRows();
    });
    const input = findElement("#files") as HTMLInputElement;
    findElement("#choose-files").onclick = (): void => input.click();
    input.onchange = (): void => {
      this.sendFiles([...(input.files ?? [])]);
      input.value = "";
    };
  }

  /** A single photo is urgent, because the other user is probably waiting for it. */
  sendFiles(files: File[]): void {
    for (const file of files) {
      void this.sendFile(file, files.length === 1 && isPhoto({ mimeType: file.type, size: file.size }));
    }
    this.outgoingBatch.saveBatch();
  }

  /** A file that cannot be sent keeps a row that says why, and affects no other file. */
  private async sendFile(file: File, urgent: boolean): Promise<void> {
    const { name, size } = file;
    const entry: BatchEntry = { id: "", name, size, savedBytes: 0, state: "offered" };
    const row = createFileRow({ name });
    this.moveRow(row, "waiting");
    setText(".summary", "Preparing. Keep this page open.", row);
    const onTransferId = (id: string): void => {
      entry.id = id;
      this.outgoingBatch.setImporting(id, true);
      this.outgoingBatch.setEntry(entry);
    };
    try {
      await this.session.sendFile(file, { urgent, onTransferId });
      if (isPhoto({ mimeType: file.type, size })) this.photos.addSentPhoto(entry.id, file, urgent);
      row.remove();
    } catch (error: unknown) {
      console.warn(String(error));
      row.dataset.state = "failed";
      this.moveRow(row, "failed");
      this.outgoingBatch.setEntry({ ...entry, state: "failed", isUnoffered: !this.rows.has(entry.id) });
      const sendAgain = (): void => {
        row.remove();
        this.outgoingBatch.deleteEntry(entry.id);
        this.sendFiles([file]);
      };
      renderFileRow(row, describeImportError(error), { "Send again": sendAgain }, describeActionError);
    }
    this.outgoingBatch.setImporting(entry.id, false);
  }

  private handleTransfer(transfer: Transfer): void {
    const { outgoing } = transfer;
    const isUnoffered = outgoing && INTERRUPTED_PREPARATION.test(transfer.failure);
    this.listTransfer(transfer);
    (outgoing ? this.outgoingBatch : this.incomingBatch).setEntry({ ...transfer, isUnoffered });
    // The SDK reports an unoffered file at each start, until it has been sent again.
    if (isFinished(transfer) && !isUnoffered) this.log.addTransfer(transfer);
    closeObsoleteQuestion();
  }

  private listTransfer(transfer: Transfer): void {
    const { id, outgoing, state } = transfer;
    const known = this.rows.get(id);
    // The StoredView renders a file that has been received.
    if (known?.transfer.state === "completed" && state === "completed" && !outgoing) return;
    const row = known?.row ?? createFileRow(transfer);
    this.rows.set(id, { row, transfer });
    this.moveRow(row, selectGroup(transfer));
    this.renderRow(row, transfer);
    const { role, sessionId } = this.session;
    if (state === "completed" && !outgoing) this.storedView.adoptRow({ role, sessionId, transferId: id }, row);
  }

  private isStoppable(id: string): boolean {
    const transfer = this.rows.get(id)?.transfer;
    return transfer !== undefined && canBeStopped(transfer) && this.session.status.status !== "ended";
  }

  private async confirmCancellation({ id, name, savedBytes }: Transfer): Promise<void> {
    const loss = savedBytes > 0 ? ` The ${formatSize(savedBytes)} transferred so far are discarded.` : "";
    if (await askQuestion(`Cancel ${name}?${loss}`, (): boolean => this.isStoppable(id)))
      await this.session.cancelTransfer(id);
  }

  /** Waiting files keep the order in which they were added. In the other groups, the newest is first. */
  private moveRow(row: HTMLElement, group: GroupName): void {
    if (row.dataset.group === group) return;
    row.dataset.group = group;
    const focused = row.contains(document.activeElement) ? (document.activeElement as HTMLElement) : undefined;
    if (group === "waiting") this.groupStarts[GROUP_NAMES.indexOf(group) + 1]?.before(row);
    else this.groupStarts[GROUP_NAMES.indexOf(group)]?.after(row);
    focused?.focus({ preventScroll: true });
  }

  private renderRow(row: HTMLElement, transfer: Transfer): void {
    const { session } = this;
    const { id, state, size, savedBytes } = transfer;
    const isPaused = session.settings.local.pausedTransfers.includes(id);
    const actions: Actions = {
      [isPaused ? "Resume" : "Pause"]: (): Promise<void> => session.setTransferPaused(id, !isPaused),
      Cancel: (): Promise<void> => this.confirmCancellation(transfer),
    };
    const photo = findSentPhoto({ role: session.role, sessionId: session.sessionId, transferId: id });
    const photoActions: Actions = photo ? { View: (): Promise<void> => getViewer().openPhoto(photo) } : {};
    Object.assign(row.dataset, { state, savedBytes });
    const progress = { max: size || 1, value: savedBytes, hidden: selectGroup(transfer) !== "moving" };
    Object.assign(findElement("progress", row), progress);
    renderFileRow(
      row,
      describeTransfer(session, transfer, hasStorage()),
      { ...(this.isStoppable(id) ? actions : {}), ...photoActions },
      describeActionError,
    );
  }
}
