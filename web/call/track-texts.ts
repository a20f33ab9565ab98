// The name and the state of each video track in a user's words.

import type { Reason, Session, Track } from "../src/index.js";
import { findSenderName } from "./participants-view.js";
import { getOtherName, ROLE_NAMES } from "./status-texts.js";

/** A picture of this age is marked frozen, whatever the status. It equals the engine's video timeout. */
export const FROZEN_AGE_MS = 1000;

const SOURCE_FAULTS: Partial<Record<Reason, string>> = {
  capture_frozen: "repeats one picture",
  capture_stalled: "delivers no picture",
  publisher_stalled: "does not reach the server",
};

export function formatTrackName(session: Session, { id, label, publisher, isLocal }: Track): string {
  const otherName = findSenderName(session, publisher) ?? ROLE_NAMES[session.role === "field" ? "expert" : "field"];
  return `${isLocal ? "You" : otherName}: ${id === 0 ? "Camera" : label}`;
}

/** Returns "" if the picture is live. `ageMs` is that of a remote picture, or null. */
export function describeTrack({ status, reason, isSubscribed, isLocal }: Track, ageMs: number | null): string {
  if (status === "ended") return "Ended";
  if (reason === "user_paused") return "Paused";
  if (ageMs !== null && ageMs >= FROZEN_AGE_MS) return `Frozen, ${Math.floor(ageMs / 1000)} s old`;
  if (isLocal && !isSubscribed) return "Not watched";
  if (status === "healthy") return "";
  if (reason === "capture_frozen") return "Frozen";
  if (reason === "video_late") return "Late";
  return status === "connecting" || status === "paused" ? "Connecting" : "Not live";
}

/** Returns "" unless the session's status is about the source of a track other than the technician's camera. */
export function describeMainTrackFault(session: Session): string {
  const { reason } = session.status;
  const faulty = session.tracks.find((track: Track): boolean => track.isMain && track.reason === reason);
  if (!faulty || faulty.id === 0 || !SOURCE_FAULTS[reason]) return "";
  const advice = faulty.isLocal
    ? `Check it, or stop it so that the ${getOtherName(session.role)} sees another.`
    : "Choose another picture.";
  return `“${formatTrackName(session, faulty)}” ${SOURCE_FAULTS[reason]}. ${advice}`;
}
