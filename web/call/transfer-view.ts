import type { Session, Transfer } from "../src/index.js";
import { findElement, setText } from "./dom.js";
import { createFileRow, renderFileRow, type Actions } from "./file-row.js";
import { describeImportError, describeTransfer } from "./file-texts.js";
import { describeActionError } from "./status-texts.js";
import type { StoredView } from "./stored-view.js";

function isUnfinished({ state }: Transfer): boolean {
  return state === "offered" || state === "active";
}

export function showTransfers(session: Session, storedView: StoredView): void {
  const rows = new Map<string, { row: HTMLElement; transfer: Transfer }>();
  session.on("transfer", (transfer: Transfer): void => {
    const row = rows.get(transfer.id)?.row ?? createFileRow(transfer);
    if (!row.isConnected) findElement("#transfers").prepend(row);
    rows.set(transfer.id, { row, transfer });
    renderTransfer(session, row, transfer);
    if (transfer.state === "completed" && !transfer.outgoing) storedView.adoptRow(transfer.id, row);
  });
  session.on("settings", (): void => {
    for (const { row, transfer } of rows.values()) if (isUnfinished(transfer)) renderTransfer(session, row, transfer);
  });
  const input = findElement("#files") as HTMLInputElement;
  findElement("#choose-files").onclick = (): void => input.click();
  input.onchange = (): void => {
    for (const file of input.files ?? []) void sendFile(session, file);
    input.value = "";
  };
}

/** A file that cannot be sent keeps a row that says why, and affects no other file. */
export async function sendFile(session: Session, file: File): Promise<void> {
  const row = createFileRow({ name: file.name });
  findElement("#transfers").prepend(row);
  setText(".summary", "Preparing. Keep this page open.", row);
  try {
    await session.sendFile(file);
    row.remove();
  } catch (error: unknown) {
    console.warn(String(error));
    row.dataset.state = "failed";
    const sendAgain = (): Promise<void> => {
      row.remove();
      return sendFile(session, file);
    };
    renderFileRow(row, describeImportError(error), { "Send again": sendAgain }, describeActionError);
  }
}

function renderTransfer(session: Session, row: HTMLElement, transfer: Transfer): void {
  const { id, state, size, savedBytes } = transfer;
  const isPaused = session.settings.local.pausedTransfers.includes(id);
  const actions: Actions = {
    [isPaused ? "Resume" : "Pause"]: (): Promise<void> => session.setTransferPaused(id, !isPaused),
    Cancel: (): Promise<void> => session.cancelTransfer(id),
  };
  Object.assign(row.dataset, { state, savedBytes });
  Object.assign(findElement("progress", row), { max: size || 1, value: savedBytes, hidden: !isUnfinished(transfer) });
  renderFileRow(row, describeTransfer(session, transfer), isUnfinished(transfer) ? actions : {}, describeActionError);
}
