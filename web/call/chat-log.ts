import type { StoredSessionId } from "../src/index.js";
import { getKeyValueStore } from "../src/storage/key-value.js";
import { loadDurableRecord, loadRecord, updateRecord } from "./call-records.js";

/** The newest messages are stored up to this many characters, and undelivered ones beyond it. */
const MAX_STORED_LENGTH = 200_000;
/** What an entry takes besides its text. */
const ENTRY_OVERHEAD = 80;

export interface ChatEntry {
  id: string;
  text: string;
  state: "received" | "pending" | "delivered";
  /** The name of the participant who wrote a received message in a group call. */
  senderName?: string | undefined;
  /** The user has not yet reacted to this received message. */
  isUnread?: boolean;
  /** Orders the entries, and is close to milliseconds since 1970. Earlier releases did not store it. */
  addedAt?: number;
}

/** The conversation of one call, in the order in which this user wrote or received it. */
export class ChatLog {
  readonly entries = new Map<string, ChatEntry>();

  constructor(private readonly call: StoredSessionId) {
    // The previous release kept the conversation in the tab.
    const earlier = getKeyValueStore("sessionStorage").getItem(`galewright-chat/${call.role}.${call.sessionId}`);
    const stored = (loadRecord(call, "chat") ?? JSON.parse(earlier ?? "[]")) as ChatEntry[];
    for (const entry of stored) this.entries.set(entry.id, entry);
  }

  listPending(): ChatEntry[] {
    return [...this.entries.values()].filter(({ state }: ChatEntry): boolean => state === "pending");
  }

  /** Adds or replaces `entry`. */
  setEntry(entry: ChatEntry): void {
    const addedAt = Math.max(Date.now(), ([...this.entries.values()].at(-1)?.addedAt ?? 0) + 1);
    this.entries.set(entry.id, this.entries.has(entry.id) ? entry : { ...entry, addedAt });
  }

  /** Adds `entry` before `successor`, which is one of `entries`. */
  insertEntry(entry: ChatEntry, successor: ChatEntry): void {
    const ordered = [...this.entries.values()];
    const later = ordered.splice(ordered.indexOf(successor));
    for (const { id } of later) this.entries.delete(id);
    for (const moved of [entry, ...later]) this.setEntry(moved);
  }

  /** Adds the messages that localStorage has lost. */
  async restoreEntries(): Promise<void> {
    const merged = this.mergeEntries(await loadDurableRecord(this.call, "chat"));
    this.entries.clear();
    for (const entry of merged) this.entries.set(entry.id, entry);
  }

  /** Resolves once the current entries are durable. It keeps those that another tab has stored. */
  saveEntries(): Promise<void> {
    return updateRecord(this.call, "chat", (stored: unknown): ChatEntry[] => {
      let length = 0;
      const isStored = ({ text, state }: ChatEntry): boolean =>
        (length += text.length + ENTRY_OVERHEAD) <= MAX_STORED_LENGTH || state === "pending";
      return this.mergeEntries(stored).reverse().filter(isStored).reverse();
    });
  }

  private mergeEntries(record: unknown): ChatEntry[] {
    const [stored, own] = [(record ?? []) as ChatEntry[], [...this.entries.values()]];
    // The record may have dropped old messages, so this log gives the order up to the last one that both have.
    const storedIds = new Set(stored.map(({ id }: ChatEntry): string => id));
    const hasSameStart = this.entries.has(stored[0]?.id ?? "");
    const olderCount = hasSameStart ? own.findLastIndex(({ id }: ChatEntry): boolean => storedIds.has(id)) : 0;
    const merged = new Map<string, ChatEntry>();
    for (const entry of [...own.slice(0, olderCount), ...stored, ...own]) {
      if (merged.get(entry.id)?.state !== "delivered") merged.set(entry.id, entry);
    }
    return [...merged.values()].sort(
      (first: ChatEntry, second: ChatEntry): number => (first.addedAt ?? 0) - (second.addedAt ?? 0),
    );
  }
}
