// Each state of a file in a technician's words.

import type { Session, Transfer } from "../src/index.js";
import { getOtherName } from "./status-texts.js";

/** Matches the failure that the SDK reports, only to the sender, for a file that it was still copying at a reload. */
export const INTERRUPTED_PREPARATION = /the page closed/;

export function formatSize(size: number): string {
  if (size < 1e6) return `${Math.ceil(size / 1e3)} kB`;
  return size < 1e9 ? `${(size / 1e6).toFixed(1)} MB` : `${(size / 1e9).toFixed(1)} GB`;
}

function findText(cause: string, texts: [RegExp, string][]): string | undefined {
  return texts.find(([pattern]: [RegExp, string]): boolean => pattern.test(cause))?.[1];
}

export function describeImportError(error: unknown): string {
  const text = findText(String(error), [
    [
      /QuotaExceededError|storage is unreadable/,
      "this browser's storage is full. Delete files kept here, and send it again.",
    ],
    [/denie[sd]/, "this window cannot store files. Open the link in a normal window that allows site data."],
    [/NotReadableError|does not exist/, "it was moved, changed or cannot be read. Choose it again."],
    [/too large/, "it is larger than 2 GiB. Split it or compress it."],
    [/too many/, "too many files are waiting. Send it again when some have finished."],
    [/has ended/, "this page is no longer in the call."],
  ]);
  return `Not sent: ${text ?? "it could not be prepared. Choose it again."}`;
}

function describeFailure({ failure, outgoing }: Transfer, other: string): string {
  const receiver = outgoing ? `the ${other}` : "you";
  const advice = outgoing ? "Send it again." : `Ask the ${other} to send it again.`;
  const text = findText(failure, [
    [INTERRUPTED_PREPARATION, "the page was closed while it was being prepared. Choose it again."],
    [/Quota|no space/, `${outgoing ? `the ${other}'s` : "this browser's"} storage stayed full. ${advice}`],
    [/denie[sd]/, `${outgoing ? `the ${other}'s` : "this"} window cannot store files. It needs site data allowed.`],
    [/storage was cleared/, `${outgoing ? `the ${other}'s` : "this browser's"} storage was cleared. ${advice}`],
    [/another store/, `${receiver} moved to another device or browser. ${advice}`],
    [/source is missing|sender.*store/, `the sending device no longer has it. ${advice}`],
    [/source changed|digests?$|damaged/, `it changed or was damaged on the way. ${advice}`],
    [
      /either complete or absent/,
      `the call ended before it was confirmed. ${outgoing ? `Ask the ${other} whether it arrived.` : advice}`,
    ],
    [/session/, "the call ended before it had arrived."],
  ]);
  return `Failed: ${text ?? `${failure}. ${advice}`}`;
}

/** Returns "" unless one of the users has paused the transfer `id`. */
export function describePause({ role, settings }: Session, id: string, hasStorage: boolean): string {
  if (settings.local.pausedTransfers.includes(id)) return "Paused";
  return settings.remote.pausedTransfers.includes(id)
    ? `Paused by the ${hasStorage ? "service" : getOtherName(role)}`
    : "";
}

export function describeTransfer(session: Session, transfer: Transfer, hasStorage: boolean = false): string {
  const { id, state, size, savedBytes, outgoing } = transfer;
  const other = hasStorage ? "service" : getOtherName(session.role);
  const activity =
    describePause(session, id, hasStorage) || (savedBytes === 0 ? "In the queue" : outgoing ? "Sending" : "Receiving");
  const summaries: Record<Transfer["state"], string> = {
    offered: `${activity}: ${formatSize(size)}`,
    active: `${activity}: ${savedBytes > 0 ? `${formatSize(savedBytes)} of ${formatSize(size)} saved` : formatSize(size)}`,
    finalizing: "Checking the file",
    completed: `${outgoing ? (hasStorage ? "Stored" : "Delivered") : "Received"} and verified, ${formatSize(size)}.`,
    failed: describeFailure(transfer, other),
    cancelled: "Cancelled",
  };
  return summaries[state];
}

export function describeStoredFileError(error: unknown): string {
  const text = findText(String(error), [
    [/NotFound|holds \d+ of/, "This browser no longer holds the whole file. Ask for it again."],
    [
      /is being downloaded/,
      "Nothing was deleted, because a download is still running. Try again when it has finished.",
    ],
    [/InvalidStateError/, "This browser cannot show the photo. Download it instead."],
  ]);
  return text ?? "That did not work. Try again, or reload the page.";
}
