// The order of a group call's chat. Each page repeats its own messages for a newcomer, so they do not arrive in the
// order of the conversation. A message's UUID therefore has version 7 (RFC 9562), and its time is a hybrid logical clock:
// it exceeds that of every message that the author had, whatever the devices' clocks say.

import type { ChatEntry } from "./chat-log.js";

const TIME_DIGIT_COUNT = 12;
const MAX_TIME: number = 16 ** TIME_DIGIT_COUNT - 1;

/** Returns 0 for the ID of an earlier release, which has no time. */
function parseTime(id: string): number {
  return Number.parseInt(/^([0-9a-f]{8})-([0-9a-f]{4})-7/.exec(id)?.slice(1).join("") ?? "0", 16);
}

/** Returns the UUID of a message that follows `entries`. */
export function generateUuid(entries: ChatEntry[]): string {
  const time = entries.reduce(
    (later: number, { id }: ChatEntry): number => Math.max(later, parseTime(id) + 1),
    Date.now(),
  );
  const digits = Math.min(time, MAX_TIME).toString(16).padStart(TIME_DIGIT_COUNT, "0");
  return `${digits.slice(0, 8)}-${digits.slice(8)}-7${crypto.randomUUID().slice(15)}`;
}

/**
 * Returns the element of `entries` before which the received message `id` belongs, or nothing if it is the last.
 * It passes only unread ones, so that it never appears above what the user has finished with.
 */
export function findSuccessor(entries: ChatEntry[], id: string): ChatEntry | undefined {
  const time = parseTime(id) || MAX_TIME;
  return entries[
    entries.findLastIndex((entry: ChatEntry): boolean => !entry.isUnread || parseTime(entry.id) <= time) + 1
  ];
}
