// Replicates a MarkSet. Each change is sent once, and that message is lost if a peer or an SFU restarts. So each peer
// also publishes its digest, and answers a different digest with the records of the buckets that differ.

import type { Session } from "../page/session.js";
import type { Message } from "../types.js";
import { DIGEST_LENGTH, type MarkSet } from "./mark-set.js";
import { formatRecords, isHexadecimal, parseRecords, type MarkRecord } from "./mark.js";

const RECORDS_TOPIC = "marks";
const DIGEST_TOPIC = "marks-digest";
const MAX_MESSAGE_SIZE = 16_384;
/**
 * A repair waits for once to twice this time, so that records in flight, or the repair of another peer, make it
 * unnecessary. The technician waits longer, because that uplink is the slowest.
 */
const REPAIR_DELAYS_MS = { expert: 1000, field: 3000 };
/** While digests differ, the local one is published again, at an interval that doubles between these bounds. */
const MIN_RETRY_INTERVAL_MS = 8000;
const MAX_RETRY_INTERVAL_MS = 120_000;

/** Returns the payloads of the messages that carry `records`. */
function splitRecords(records: MarkRecord[]): string[] {
  const text = formatRecords(records);
  if (new TextEncoder().encode(text).length <= MAX_MESSAGE_SIZE) return records.length > 0 ? [text] : [];
  const middleIndex = Math.ceil(records.length / 2);
  return [...splitRecords(records.slice(0, middleIndex)), ...splitRecords(records.slice(middleIndex))];
}

export class MarkReplicator {
  /** The newest digest of each sender. */
  private readonly remoteDigests = new Map<string, string>();
  /** The senders whose newest digest differed on arrival, and has had no repair. An offline peer is repaired once. */
  private readonly unrepairedSenders = new Set<string>();
  private repairTimer: ReturnType<typeof setTimeout> | undefined;
  private retryTimer: ReturnType<typeof setTimeout> | undefined;
  private isStopped: boolean = false;

  /** `mergeRecords` must add its records to `set`, and call `publishDigest` if that changes it. */
  constructor(
    private readonly session: Pick<Session, "role" | "sendMessage">,
    private readonly set: MarkSet,
    private readonly mergeRecords: (records: MarkRecord[]) => void,
    private readonly getRandom: () => number = Math.random,
  ) {}

  handleMessage({ topic, text, sender }: Pick<Message, "topic" | "text" | "sender">): void {
    if (topic === RECORDS_TOPIC) this.mergeRecords(parseRecords(text));
    if (topic !== DIGEST_TOPIC || !isHexadecimal(text, DIGEST_LENGTH) || this.isStopped) return;
    this.remoteDigests.set(sender, text);
    if (text === this.set.computeDigest()) return void this.unrepairedSenders.delete(sender);
    this.unrepairedSenders.add(sender);
    if (this.retryTimer === undefined) this.publishDigest();
    const delayMs = REPAIR_DELAYS_MS[this.session.role] * (1 + this.getRandom());
    this.repairTimer ??= setTimeout((): void => this.sendRepair(), delayMs);
  }

  removeSender(sender: string): void {
    this.remoteDigests.delete(sender);
    this.unrepairedSenders.delete(sender);
  }

  /** The next repair replaces a message that a full queue rejects. */
  sendRecords(records: MarkRecord[]): void {
    for (const text of splitRecords(records)) this.sendMessage(RECORDS_TOPIC, text, false);
  }

  publishDigest(retryIntervalMs: number = MIN_RETRY_INTERVAL_MS): void {
    if (this.isStopped) return;
    this.sendMessage(DIGEST_TOPIC, this.set.computeDigest(), true);
    clearTimeout(this.retryTimer);
    this.retryTimer = setTimeout((): void => {
      this.retryTimer = undefined;
      const digest = this.set.computeDigest();
      if ([...this.remoteDigests.values()].some((remoteDigest: string): boolean => remoteDigest !== digest))
        this.publishDigest(Math.min(2 * retryIntervalMs, MAX_RETRY_INTERVAL_MS));
    }, retryIntervalMs);
  }

  stopReplication(): void {
    this.isStopped = true;
    clearTimeout(this.repairTimer);
    clearTimeout(this.retryTimer);
  }

  private sendRepair(): void {
    const digests = [...this.unrepairedSenders].flatMap(
      (sender: string): string | [] => this.remoteDigests.get(sender) ?? [],
    );
    this.repairTimer = undefined;
    this.unrepairedSenders.clear();
    this.sendRecords(this.set.listDifferingRecords(digests));
  }

  private sendMessage(topic: string, text: string, latestValue: boolean): void {
    if (!this.isStopped) this.session.sendMessage(topic, text, { latestValue }).catch(console.warn);
  }
}
