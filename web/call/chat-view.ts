// Chat. A message is "ID TEXT" and its receipt is "ID". The SDK's queue does not outlast a reload of its own page, so
// messages without a receipt are sent again, in order, at the start and in each new epoch. The receiver drops duplicates.
//
// The SDK's queue can also continue after messages that a crashed page had not stored. So an ID is "UUID/PREDECESSOR" if
// an earlier message lacked its receipt, and the receiver withholds a message until it has that predecessor.

import type { Attempt, Message, Session } from "../src/index.js";
import type { ChatEntry, ChatLog } from "./chat-log.js";
import { findSuccessor, generateUuid } from "./chat-order.js";
import { createElement, findElement, setEnabled, setText } from "./dom.js";
import { findSenderName } from "./participants-view.js";
import { isInCall } from "./status-texts.js";

const MESSAGE_TOPIC = "chat";
const RECEIPT_TOPIC = "chat-receipt";
/** Names a predecessor that is not sent again, because it has been delivered, possibly to another device. */
const DELIVERED_TOPIC = "chat-delivered";
/** In bytes of UTF-8. With its ID, a text of this size fits one message of the SDK. */
const MAX_TEXT_SIZE = 16_000;
/** How long a phone shows the user's own message over the picture. */
const RECENT_DURATION_MS = 20_000;
const RETRY_INTERVAL_MS = 1000;
/** How many of the user's own messages a new SFU gets again. */
const REPEATED_COUNT = 100;
const STORAGE_NOTICE = "This browser's storage is full, so closing the browser can lose new messages.";

function parseId(id: string): { uuid: string; predecessor: string | undefined } {
  const [uuid = "", predecessor] = id.split("/");
  return { uuid, predecessor };
}

class Chat {
  private readonly list: HTMLElement = findElement("#messages");
  private readonly rows = new Map<string, HTMLElement>();
  /** The messages that the SDK has yet to accept. A later one never overtakes an earlier one. */
  private readonly unqueued: ChatEntry[] = [];
  private isQueueing: boolean = false;
  /** The IDs of the received messages whose receipts wait until the log is durable. */
  private readonly unconfirmedIds = new Set<string>();
  /** The UUIDs of the other user's messages that a successor need not wait for. */
  private readonly knownUuids = new Set<string>();
  /** Up to REPEATED_COUNT messages, by the UUID of the predecessor that each waits for. An SFU's history has each only once. */
  private readonly withheld = new Map<string, Message>();
  private saveTimer: ReturnType<typeof setTimeout> | undefined;

  constructor(
    private readonly session: Session,
    private readonly log: ChatLog,
  ) {
    for (const entry of this.log.entries.values()) this.renderEntry(entry);
    for (const id of this.log.entries.keys()) this.knownUuids.add(parseId(id).uuid);
    this.resendPending();
  }

  sendText(text: string): void {
    const previous = this.log.listPending().at(-1);
    const id = generateUuid([...this.log.entries.values()]) + (previous ? `/${parseId(previous.id).uuid}` : "");
    const entry: ChatEntry = { id, text, state: "pending" };
    this.setEntry(entry);
    this.unqueued.push(entry);
    void this.queueEntries();
  }

  /** Marks the unread messages whose rows match `isRead`. */
  markRead(isRead: (row: HTMLElement) => boolean): void {
    const read = [...this.log.entries.values()].filter(
      (entry: ChatEntry): boolean => entry.isUnread === true && isRead(this.renderEntry(entry)),
    );
    for (const entry of read.map((unread: ChatEntry): ChatEntry => ({ ...unread, isUnread: false }))) {
      this.log.setEntry(entry);
      this.renderEntry(entry);
    }
    if (read.length > 0) void this.saveLog();
  }

  resendPending(): void {
    // The SDK may be accepting the first entry.
    this.unqueued.splice(1, Infinity, ...this.log.listPending());
    void this.queueEntries();
  }

  /** A new SFU has no history for late joiners, and its predecessor may have reached only some of the others. */
  resendRecent(): void {
    const own = [...this.log.entries.values()].filter(({ state }: ChatEntry): boolean => state !== "received");
    this.unqueued.push(...own.slice(-REPEATED_COUNT));
    void this.queueEntries();
  }

  handleMessage(message: Message): void {
    const { topic, text, sender } = message;
    const [id = ""] = text.split(" ", 1);
    const known = this.log.entries.get(id);
    if (topic === RECEIPT_TOPIC && known?.state === "pending") this.setEntry({ ...known, state: "delivered" });
    if (topic === DELIVERED_TOPIC) this.knownUuids.add(id);
    const { uuid, predecessor } = parseId(id);
    if (topic !== MESSAGE_TOPIC) return;
    if (!known && predecessor && !this.knownUuids.has(predecessor)) {
      if (this.withheld.size < REPEATED_COUNT) this.withheld.set(predecessor, message);
      return;
    }
    this.knownUuids.add(uuid);
    this.unconfirmedIds.add(id);
    const senderName = findSenderName(this.session, sender);
    if (known) void this.saveLog();
    else this.setEntry({ id, text: text.slice(id.length + 1), state: "received", senderName, isUnread: true });
    const released = this.withheld.get(uuid);
    if (released && this.withheld.delete(uuid)) this.handleMessage(released);
  }

  private async saveLog(): Promise<void> {
    const ids = [...this.unconfirmedIds];
    try {
      await this.log.saveEntries();
    } catch (error: unknown) {
      console.warn(`cannot store the chat: ${String(error)}`);
      setText("#chat-notice", STORAGE_NOTICE);
      clearTimeout(this.saveTimer);
      this.saveTimer = setTimeout((): void => void this.saveLog(), RETRY_INTERVAL_MS);
      return;
    }
    if (findElement("#chat-notice").textContent === STORAGE_NOTICE) setText("#chat-notice", "");
    for (const id of ids) {
      if (this.unconfirmedIds.delete(id)) this.session.sendMessage(RECEIPT_TOPIC, id).catch(console.warn);
    }
  }

  private async queueEntries(): Promise<void> {
    if (this.isQueueing) return;
    this.isQueueing = true;
    try {
      for (let entry; (entry = this.unqueued[0]); this.unqueued.shift()) {
        const { predecessor } = parseId(entry.id);
        if (predecessor && !this.isPending(predecessor)) await this.session.sendMessage(DELIVERED_TOPIC, predecessor);
        await this.session.sendMessage(MESSAGE_TOPIC, `${entry.id} ${entry.text}`);
      }
    } catch (error: unknown) {
      console.warn(error);
      if (this.session.status.status !== "ended") setTimeout((): void => void this.queueEntries(), RETRY_INTERVAL_MS);
    }
    this.isQueueing = false;
  }

  private isPending(uuid: string): boolean {
    return this.log.listPending().some(({ id }: ChatEntry): boolean => parseId(id).uuid === uuid);
  }

  private setEntry(entry: ChatEntry): void {
    const successor = entry.senderName && findSuccessor([...this.log.entries.values()], entry.id);
    if (successor) this.log.insertEntry(entry, successor);
    else this.log.setEntry(entry);
    void this.saveLog();
    const row = this.renderEntry(entry);
    if (successor) this.rows.get(successor.id)?.before(row);
    row.toggleAttribute("data-recent", entry.state !== "received");
    setTimeout((): void => row.removeAttribute("data-recent"), RECENT_DURATION_MS);
    this.list.scrollTop = this.list.scrollHeight;
  }

  private renderEntry({ id, text, state, senderName, isUnread = false }: ChatEntry): HTMLElement {
    const row = this.rows.get(id) ?? this.list.appendChild(createElement("li", text));
    this.rows.set(id, row);
    row.className = state;
    if (senderName) row.dataset.sender = senderName;
    row.toggleAttribute("data-unread", isUnread);
    return row;
  }
}

function submitText(chat: Chat, input: HTMLTextAreaElement): void {
  const text = input.value.trim();
  const size = new TextEncoder().encode(text).length;
  if (size > MAX_TEXT_SIZE) {
    const excess = Math.ceil((text.length * (size - MAX_TEXT_SIZE)) / size);
    setText("#chat-notice", `Not sent: the message is about ${excess} characters too long. Split it, or send a file.`);
    return;
  }
  setText("#chat-notice", "");
  input.value = "";
  if (!text) return;
  // An answer covers the messages that have not been scrolled out.
  const { top } = findElement("#messages").getBoundingClientRect();
  chat.markRead((row: HTMLElement): boolean => row.getBoundingClientRect().top >= top);
  chat.sendText(text);
}

export function showChat(session: Session, log: ChatLog): void {
  const chat = new Chat(session, log);
  const input = findElement("#chat-text") as HTMLTextAreaElement;
  const list = findElement("#messages");
  const scrollToEnd = (): void => void (list.scrollTop = list.scrollHeight);
  scrollToEnd();
  input.onfocus = scrollToEnd;
  list.onclick = ({ target }: MouseEvent): void => chat.markRead((row: HTMLElement): boolean => row === target);
  input.onkeydown = (event: KeyboardEvent): void => {
    if (event.key !== "Enter" || event.shiftKey || event.isComposing) return;
    event.preventDefault();
    submitText(chat, input);
  };
  findElement("#chat").onsubmit = (event: SubmitEvent): void => {
    event.preventDefault();
    submitText(chat, input);
  };
  session.on("message", (message: Message): void => chat.handleMessage(message));
  let [resentEpoch, hasRejoined] = [0, false];
  // A switch between the legs of a group call is reported as a rejoin too.
  const resendInGroup = (): void => {
    if (!hasRejoined || session.participants.length === 0) return;
    hasRejoined = false;
    chat.resendRecent();
  };
  session.on("participants", resendInGroup);
  session.on("attempt", ({ epoch, step }: Attempt): void => {
    hasRejoined ||= epoch > resentEpoch && step === "rejoin";
    if (epoch > resentEpoch) chat.resendPending();
    resentEpoch = epoch;
    resendInGroup();
  });
  for (const name of ["status", "settings"] as const)
    session.on(name, (): void => setEnabled("#chat-controls", isInCall(session)));
}
