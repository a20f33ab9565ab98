import type { Session } from "../page/session.js";
import type { Transfer } from "../storage/types.js";
import type { Message, Participant } from "../types.js";
import { MarkReplicator } from "./mark-replicator.js";
import { MarkSet, MAX_MARK_COUNT } from "./mark-set.js";
import { deleteExpiredMarks, loadRecords, saveRecord, type StoredRecord } from "./mark-store.js";
import {
  formatRecords,
  generateId,
  parseRecord,
  parseRecords,
  type Mark,
  type MarkRecord,
  type Shape,
} from "./mark.js";

export const MARKS_MIME_TYPE = "application/vnd.galewright.marks+json";
/** A larger marks file is not read. The greatest number of the largest records takes 26 MB. */
const MAX_FILE_SIZE = 32_000_000;

/** An image file. `sha256` is the result of `hashImage`. */
export interface MarkedImage {
  sha256: string;
  name: string;
}

/** The marks of all images of one call, at one participant. */
export interface SharedMarks {
  /** Returns the marks of the image with that SHA-256, the oldest first. */
  listMarks(sha256: string): Mark[];
  /** Tells whether this browser has created the mark. */
  isLocalMark(id: string): boolean;
  /**
   * Applies at once, also offline, and resolves when the mark is stored. It rejects with a TypeError if `shape` is
   * invalid, and with a RangeError if the call has 1,000 marks, deleted ones included.
   */
  addMark(image: MarkedImage, shape: Shape): Promise<void>;
  /** Deletes the newest mark that this browser has added to `image`, if there is one. */
  undoMark(image: MarkedImage): Promise<void>;
  /** For each image with local changes that are in no file yet, sends all of its marks as the file NAME.marks.json. */
  sendMarkFiles(): Promise<void>;
  /** Calls `listener` with the records of each change, local or remote. The result removes the listener. */
  watchMarks(listener: (records: MarkRecord[]) => void): () => void;
}

/** Restores the marks of the call from browser storage, and keeps them equal to those of the other participants. */
export function shareMarks(session: Session): SharedMarks {
  return new SessionMarks(session);
}

class SessionMarks implements SharedMarks {
  private readonly set = new MarkSet();
  private readonly replicator: MarkReplicator;
  private readonly localRecords = new Map<string, Required<StoredRecord>>();
  private readonly listeners = new Set<(records: MarkRecord[]) => void>();
  /** Messages wait for it, because the digest of a partial set would cause a needless repair. */
  private readonly restoration: Promise<void>;
  private newestFileSending: Promise<void>;

  constructor(private readonly session: Session) {
    const mergeRemote = (records: MarkRecord[]): void => {
      for (const record of this.mergeRecords(records)) saveRecord(session, { record }).catch(console.warn);
    };
    const runAfterRestoration = (action: () => unknown): void => void this.restoration.then(action).catch(console.warn);
    this.replicator = new MarkReplicator(session, this.set, mergeRemote);
    this.newestFileSending = this.restoration = this.restoreRecords().catch(console.warn);
    session.on("message", (message: Message): void =>
      runAfterRestoration((): void => this.replicator.handleMessage(message)),
    );
    session.on("participants", (participants: Participant[]): void => {
      for (const { id, state } of participants) if (state === "left") this.replicator.removeSender(id);
    });
    session.on("transfer", ({ id, state, outgoing, mimeType, size }: Transfer): void => {
      if (state !== "completed" || outgoing || mimeType !== MARKS_MIME_TYPE || size > MAX_FILE_SIZE) return;
      runAfterRestoration(async (): Promise<void> =>
        mergeRemote(parseRecords(await (await session.openReceivedFile(id)).text())),
      );
    });
    runAfterRestoration((): Promise<void> => deleteExpiredMarks(session));
    void session.closed.then((): void => this.replicator.stopReplication());
  }

  listMarks(sha256: string): Mark[] {
    return this.set.listMarks(sha256);
  }

  isLocalMark(id: string): boolean {
    return this.localRecords.has(id);
  }

  async addMark(image: MarkedImage, shape: Shape): Promise<void> {
    if (this.set.recordCount >= MAX_MARK_COUNT)
      throw new RangeError(`galewright: the call has reached its limit of ${MAX_MARK_COUNT} marks`);
    // The order of the marks must hold if the clock is set back.
    const createdAt = Math.max(Date.now(), (this.listLocalMarks().at(-1)?.createdAt ?? 0) + 1);
    const origin = { author: this.findAuthorName(), role: this.session.role, createdAt };
    const record = parseRecord({ ...structuredClone(shape), id: generateId(), image: image.sha256, ...origin });
    if (!record) throw new TypeError(`galewright: invalid mark ${JSON.stringify(shape)} for image "${image.sha256}"`);
    await this.addLocalRecord(record, image.name);
  }

  async undoMark({ sha256, name }: MarkedImage): Promise<void> {
    const mark = this.listLocalMarks(sha256).at(-1);
    if (mark) await this.addLocalRecord({ id: mark.id, image: sha256, deleted: true }, name);
  }

  sendMarkFiles(): Promise<void> {
    const sendFiles = async (): Promise<void> => {
      for (const { record, local } of this.localRecords.values())
        if (!local.isInFile) await this.sendMarkFile(record.image, local.imageName);
    };
    return (this.newestFileSending = this.newestFileSending.then(sendFiles, sendFiles));
  }

  watchMarks(listener: (records: MarkRecord[]) => void): () => void {
    this.listeners.add(listener);
    return (): void => void this.listeners.delete(listener);
  }

  private listLocalMarks(sha256?: string): Mark[] {
    return this.set.listMarks(sha256).filter(({ id }: Mark): boolean => this.isLocalMark(id));
  }

  /** After a reload in an outage, only an earlier mark has the name. */
  private findAuthorName(): string {
    const self = this.session.participants.find(({ isSelf }: Participant): boolean => isSelf);
    return self?.name ?? this.listLocalMarks().at(-1)?.author ?? "";
  }

  private async restoreRecords(): Promise<void> {
    const stored = await loadRecords(this.session);
    for (const { record, local } of stored) if (local) this.localRecords.set(record.id, { record, local });
    this.mergeRecords(stored.map(({ record }: StoredRecord): MarkRecord => record));
  }

  private mergeRecords(records: MarkRecord[]): MarkRecord[] {
    const changed = this.set.mergeRecords(records);
    if (changed.length === 0) return changed;
    this.replicator.publishDigest();
    for (const listener of this.listeners) listener(changed);
    return changed;
  }

  private addLocalRecord(record: MarkRecord, imageName: string): Promise<void> {
    const stored = { record, local: { imageName, isInFile: false } };
    this.localRecords.set(record.id, stored);
    this.replicator.sendRecords([record]);
    this.mergeRecords([record]);
    return saveRecord(this.session, stored);
  }

  private async sendMarkFile(sha256: string, imageName: string): Promise<void> {
    const included = [...this.localRecords.values()].filter(
      ({ record, local }: Required<StoredRecord>): boolean => record.image === sha256 && !local.isInFile,
    );
    const content = formatRecords(this.set.listRecords(sha256));
    await this.session.sendFile(new File([content], `${imageName}.marks.json`, { type: MARKS_MIME_TYPE }));
    for (const stored of included) {
      stored.local.isInFile = true;
      // An undo may have replaced the record meanwhile.
      if (this.localRecords.get(stored.record.id) === stored) saveRecord(this.session, stored).catch(console.warn);
    }
  }
}
