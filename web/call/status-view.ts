import type { Attempt, Reason, Session, Status } from "../src/index.js";
import { findElement } from "./dom.js";

/** A picture of this age is marked frozen, whatever the status. It equals the engine's video timeout. */
const FROZEN_AGE_MS = 1000;
const OVERLAY_INTERVAL_MS = 100;
const MAX_ATTEMPT_ROW_COUNT = 20;

const REASON_TEXTS: Record<Reason, string> = {
  joining: "Joining the call",
  fresh_evidence: "Live",
  video_stalled: "Video is not arriving. Reconnecting automatically",
  file_stalled: "File data is not arriving. Reconnecting automatically",
  heartbeat_stalled: "The other side is not answering. Reconnecting automatically",
  decoder_stalled: "Video arrives but cannot be decoded",
  capture_stalled: "The technician's camera delivers no frames",
  path_switch: "Moving to a better path",
  peer_absent: "Waiting for the other side to join",
  admission_queued: "Queued to join",
  registry_unavailable: "Waiting for the server's confirmation",
  storage_backpressure: "Files are waiting for storage",
  user_paused: "Video is paused",
  user_left: "A participant ended the call",
  replaced: "This call continues in another tab or on another device",
  operator_ended: "An operator ended the call",
  expired: "The session has expired",
  unauthorized: "The server rejected this link's token",
  closed: "The call was closed",
  internal_error: "Internal error",
};

export function showStatus(session: Session): void {
  session.on("status", ({ status, reason, path, detail }: Status): void => {
    const badge = findElement("#status");
    badge.textContent = status;
    Object.assign(badge.dataset, { status, reason, path: path ?? "" });
    findElement("#reason").textContent = [REASON_TEXTS[reason], detail, path && `${path} path`]
      .filter(Boolean)
      .join(" · ");
    renderOverlay(session);
  });
  session.on("attempt", appendAttempt);
  setInterval((): void => renderOverlay(session), OVERLAY_INTERVAL_MS);
}

/** Returns the text that covers the picture, or "" if the picture is live. */
function describePicture(session: Session): string {
  const { status, reason } = session.status;
  const { local, remote } = session.settings;
  const ageMs = session.getPictureAge();
  const age = ageMs !== null && ageMs >= FROZEN_AGE_MS ? `${Math.floor(ageMs / 1000)} s old` : "";
  if (status === "ended") return "Call ended";
  if (local.videoPaused || remote.videoPaused) return age ? `Paused picture, ${age}` : "Paused";
  if (age) return `Frozen picture, ${age}`;
  if (status === "healthy" || reason === "file_stalled") return "";
  return status === "connecting" ? "Connecting" : "Not live";
}

function renderOverlay(session: Session): void {
  const { status, reason } = session.status;
  const title = describePicture(session);
  const overlay = findElement("#overlay");
  overlay.hidden = title === "";
  overlay.classList.toggle("stalled", status === "recovering" || status === "degraded");
  findElement("#overlay-title").textContent = title;
  findElement("#overlay-reason").textContent = status === "healthy" ? "" : REASON_TEXTS[reason];
}

function appendAttempt({ epoch, step, outcome }: Attempt): void {
  const list = findElement("#attempts");
  const row = list.querySelector<HTMLElement>(`[data-epoch="${epoch}"]`) ?? document.createElement("li");
  Object.assign(row.dataset, { epoch, step, outcome });
  row.textContent = `${new Date().toLocaleTimeString()} · ${epoch === 1 ? "join" : step}: ${outcome}`.replaceAll(
    "_",
    " ",
  );
  list.prepend(row);
  list.children[MAX_ATTEMPT_ROW_COUNT]?.remove();
}
