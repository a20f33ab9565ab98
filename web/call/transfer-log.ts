import type { StoredSessionId, Transfer } from "../src/index.js";
import { cacheRecord, loadDurableRecord, loadRecord, updateDurableRecord } from "./call-records.js";

const RECORD_NAME = "finished-transfers";
const MAX_ENTRY_COUNT = 5000;
/** Limits the cost of a batch of thousands of files. */
const SAVE_DELAY_MS = 2000;

interface LogEntry extends Transfer {
  /** This browser has held the received file, so it was deleted if it is missing. */
  wasStored?: boolean;
}

/** Returns the newest entries of `records`. An entry keeps its index, and takes its value from the last record that has it. */
function mergeRecords(...records: unknown[]): LogEntry[] {
  const merged = new Map<string, LogEntry>();
  for (const entry of records.flatMap((record: unknown): LogEntry[] => (record ?? []) as LogEntry[]))
    merged.set(entry.id, { ...merged.get(entry.id), ...entry });
  return [...merged.values()].slice(-MAX_ENTRY_COUNT);
}

/**
 * The finished transfers of a call, of which the SDK repeats only the newest after a reload. They are in IndexedDB.
 * localStorage, whose small quota the user's choices need, gets only those that are unsaved when the page closes.
 */
export class TransferLog {
  private readonly entries = new Map<string, LogEntry>();
  private readonly unsaved = new Set<LogEntry>();
  private isSaveDue: boolean = false;

  constructor(private readonly call: StoredSessionId) {
    addEventListener("pagehide", (): void => {
      if (this.unsaved.size > 0) cacheRecord(call, RECORD_NAME, [...this.unsaved]);
    });
  }

  async restoreEntries(): Promise<void> {
    const saved = await loadDurableRecord(this.call, RECORD_NAME).catch(console.warn);
    const cached = mergeRecords(loadRecord(this.call, RECORD_NAME));
    for (const entry of mergeRecords(saved, cached)) this.entries.set(entry.id, entry);
    for (const entry of cached) this.scheduleSave(entry);
  }

  /** Returns them in the order in which they finished. */
  listTransfers(): Transfer[] {
    return [...this.entries.values()];
  }

  addTransfer(transfer: Transfer): void {
    if (this.entries.get(transfer.id)?.state !== transfer.state) this.setEntry({ ...transfer, metadata: "" });
  }

  markStored(id: string): void {
    const entry = this.entries.get(id);
    if (entry && !entry.wasStored) this.setEntry({ ...entry, wasStored: true });
  }

  wasStored(id: string): boolean {
    return this.entries.get(id)?.wasStored ?? false;
  }

  private setEntry(entry: LogEntry): void {
    this.entries.set(entry.id, entry);
    this.scheduleSave(entry);
  }

  private scheduleSave(entry: LogEntry): void {
    this.unsaved.add(entry);
    if (!this.isSaveDue) setTimeout((): void => void this.saveEntries().catch(console.warn), SAVE_DELAY_MS);
    this.isSaveDue = true;
  }

  /** After a failure, the entries are saved with the next one. */
  private async saveEntries(): Promise<void> {
    this.isSaveDue = false;
    const entries = [...this.unsaved];
    await updateDurableRecord(this.call, RECORD_NAME, (saved: unknown): LogEntry[] => mergeRecords(saved, entries));
    for (const entry of entries) this.unsaved.delete(entry);
  }
}
