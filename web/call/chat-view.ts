// Chat. A message is "ID TEXT" and its receipt is "ID". The SDK's queue does not outlast a reload of either page,
// so messages without a receipt are sent again in each new epoch, and the receiver drops duplicates.

import type { Attempt, Message, Session, Status } from "../src/index.js";
import { getKeyValueStore } from "../src/storage/key-value.js";
import { createElement, findElement, setEnabled } from "./dom.js";

const MESSAGE_TOPIC = "chat";
const RECEIPT_TOPIC = "chat-receipt";
const MAX_ENTRY_COUNT = 500;

interface ChatEntry {
  id: string;
  text: string;
  state: "received" | "pending" | "delivered";
}

/** The conversation, which sessionStorage keeps across reloads of this tab. */
class ChatLog {
  private readonly entries: ChatEntry[];
  private readonly list: HTMLElement = findElement("#messages");

  constructor(private readonly storageKey: string) {
    this.entries = JSON.parse(getKeyValueStore("sessionStorage").getItem(storageKey) ?? "[]") as ChatEntry[];
    for (const entry of this.entries) this.appendRow(entry);
  }

  listPending(): ChatEntry[] {
    return this.entries.filter(({ state }: ChatEntry): boolean => state === "pending");
  }

  addEntry(entry: ChatEntry): void {
    if (this.entries.some(({ id }: ChatEntry): boolean => id === entry.id)) return;
    this.appendRow(entry);
    if (this.entries.push(entry) > MAX_ENTRY_COUNT) {
      this.entries.shift();
      this.list.firstChild?.remove();
    }
    this.storeEntries();
  }

  markDelivered(deliveredId: string): void {
    for (const [index, entry] of this.entries.entries()) {
      if (entry.id !== deliveredId || entry.state !== "pending") continue;
      entry.state = "delivered";
      this.list.children[index]?.setAttribute("class", entry.state);
      this.storeEntries();
    }
  }

  private appendRow({ text, state }: ChatEntry): void {
    this.list.append(createElement("li", text, state));
    this.list.scrollTop = this.list.scrollHeight;
  }

  private storeEntries(): void {
    try {
      getKeyValueStore("sessionStorage").setItem(this.storageKey, JSON.stringify(this.entries));
    } catch (error: unknown) {
      console.warn("cannot store the chat:", error);
    }
  }
}

export function showChat(session: Session): void {
  const log = new ChatLog(`galewright-chat/${session.role}.${session.sessionId}`);
  const input = findElement("#chat-text") as HTMLInputElement;
  const sendEntry = ({ id, text }: ChatEntry): void =>
    void session.sendMessage(MESSAGE_TOPIC, `${id} ${text}`).catch(console.warn);
  findElement("#chat").onsubmit = (event: SubmitEvent): void => {
    event.preventDefault();
    const entry: ChatEntry = { id: crypto.randomUUID(), text: input.value.trim(), state: "pending" };
    input.value = "";
    if (!entry.text) return;
    log.addEntry(entry);
    sendEntry(entry);
  };
  session.on("message", ({ topic, text }: Message): void => {
    const [id = ""] = text.split(" ", 1);
    if (topic === RECEIPT_TOPIC) log.markDelivered(id);
    if (topic !== MESSAGE_TOPIC) return;
    log.addEntry({ id, text: text.slice(id.length + 1), state: "received" });
    session.sendMessage(RECEIPT_TOPIC, id).catch(console.warn);
  });
  let resentEpoch = 0;
  session.on("attempt", ({ epoch }: Attempt): void => {
    if (epoch > resentEpoch) log.listPending().forEach(sendEntry);
    resentEpoch = epoch;
  });
  session.on("status", ({ status }: Status): void => setEnabled("#chat-controls", status !== "ended"));
}
