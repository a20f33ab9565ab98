import type { StoredSessionId } from "../src/index.js";
import { getKeyValueStore } from "../src/storage/key-value.js";
import { loadRecord, saveRecord } from "./call-records.js";

/** The newest messages are stored up to this many characters, and undelivered ones beyond it. */
const MAX_STORED_LENGTH = 200_000;
/** What an entry takes besides its text. */
const ENTRY_OVERHEAD = 80;

export interface ChatEntry {
  id: string;
  text: string;
  state: "received" | "pending" | "delivered";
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

  /** Adds or replaces `entry`, and returns whether it was stored. */
  setEntry(entry: ChatEntry): boolean {
    this.entries.set(entry.id, entry);
    let length = 0;
    const isStored = ({ text, state }: ChatEntry): boolean =>
      (length += text.length + ENTRY_OVERHEAD) <= MAX_STORED_LENGTH || state === "pending";
    return saveRecord(this.call, "chat", [...this.entries.values()].reverse().filter(isStored).reverse());
  }
}
