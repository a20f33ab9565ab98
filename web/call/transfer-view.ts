import type { Session, Transfer } from "../src/index.js";
import { findElement, handleClick, showError } from "./dom.js";

export function showTransfers(session: Session): void {
  const rows = new Map<string, { row: HTMLElement; transfer: Transfer }>();
  session.on("transfer", (transfer: Transfer): void => {
    const row = rows.get(transfer.id)?.row ?? createRow(transfer.name);
    rows.set(transfer.id, { row, transfer });
    renderTransfer(session, row, transfer);
  });
  session.on("settings", (): void => {
    for (const { row, transfer } of rows.values()) renderTransfer(session, row, transfer);
  });
  const input = findElement("#files") as HTMLInputElement;
  findElement("#choose-files").onclick = (): void => input.click();
  input.onchange = (): void => {
    for (const file of input.files ?? []) sendFile(session, file).catch(showError);
    input.value = "";
  };
}

function createRow(name: string): HTMLElement {
  const row = findElement("li", (findElement("#transfer-template") as HTMLTemplateElement).content).cloneNode(
    true,
  ) as HTMLElement;
  findElement(".name", row).textContent = row.dataset.name = name;
  findElement("#transfers").prepend(row);
  return row;
}

async function sendFile(session: Session, file: File): Promise<void> {
  const row = createRow(file.name);
  findElement(".summary", row).textContent = "Preparing. Keep this page open";
  try {
    await session.sendFile(file);
  } finally {
    row.remove();
  }
}

function formatSize(size: number): string {
  return size < 1e6 ? `${Math.ceil(size / 1e3)} kB` : `${(size / 1e6).toFixed(1)} MB`;
}

function renderTransfer(session: Session, row: HTMLElement, transfer: Transfer): void {
  const { id, state, size, savedBytes, outgoing } = transfer;
  const pausedLocally = session.settings.local.pausedTransfers.includes(id);
  let activity = outgoing ? "Sending" : "Receiving";
  if (session.settings.remote.pausedTransfers.includes(id)) activity = "Paused by the other side";
  if (pausedLocally) activity = "Paused";
  const summaries: Record<Transfer["state"], string> = {
    offered: "Waiting to start",
    active: `${activity}: ${formatSize(savedBytes)} of ${formatSize(size)} saved`,
    finalizing: "Finalizing",
    completed: `${outgoing ? "Delivered" : "Received"} and verified, ${formatSize(size)}`,
    failed: `Failed: ${transfer.failure}`,
    cancelled: "Cancelled",
  };
  const unfinished = state === "offered" || state === "active";
  Object.assign(row.dataset, { state, savedBytes });
  Object.assign(findElement("progress", row), { max: size || 1, value: savedBytes, hidden: !unfinished });
  findElement(".summary", row).textContent = summaries[state];
  findElement(".pause", row).textContent = pausedLocally ? "Resume" : "Pause";
  const renderButton = (selector: string, visible: boolean, action: () => Promise<void>): void => {
    const button = findElement(selector, row);
    button.hidden = !visible;
    handleClick(button, action);
  };
  renderButton(".pause", unfinished, (): Promise<void> => session.setTransferPaused(id, !pausedLocally));
  renderButton(".cancel", unfinished, (): Promise<void> => session.cancelTransfer(id));
  renderButton(".download", state === "completed" && !outgoing, async (): Promise<void> =>
    downloadFile(await session.openReceivedFile(id)),
  );
}

function downloadFile(file: File): void {
  const href = URL.createObjectURL(file);
  Object.assign(document.createElement("a"), { href, download: file.name }).click();
  URL.revokeObjectURL(href);
}
