import {
  watchStorage,
  type Devices,
  type Reason,
  type Session,
  type Status,
  type StorageChange,
  type Transfer,
} from "../src/index.js";
import { hasStorage } from "./call-files-view.js";
import { findElement, setText } from "./dom.js";
import {
  describeCapture,
  describeReason,
  describeSound,
  getOtherName,
  LINK_PROBLEMS,
  STATUS_NAMES,
  STORAGE_FULL,
} from "./status-texts.js";
import { describeMainTrackFault, FROZEN_AGE_MS } from "./track-texts.js";

const RENDER_INTERVAL_MS = 100;
/** A write that fails for lack of quota is repeated every second. */
const STORAGE_FULL_HOLD_MS = 5000;
/** An ended session closes sooner than this, unless a leave or the outcome of a file has yet to reach the registry. */
const LEAVE_NOTICE_DELAY_MS = 1000;

const ENDED_TITLES: Partial<Record<Reason, string>> = {
  replaced: "Call moved",
  unauthorized: LINK_PROBLEMS.invalid[0],
  internal_error: "Call interrupted",
};

function showOverlay(title: string, advice: string): void {
  findElement("#overlay").hidden = title === "";
  setText("#overlay-title", title);
  setText("#overlay-reason", title && advice);
  setText("#reason", title ? "" : advice);
}

/** Shows why this page has no call. */
export function showNoCall(title: string, advice: string): void {
  setText("#status", "No call");
  findElement("#status").dataset.status = "ended";
  showOverlay(title, advice);
}

function formatSeconds(milliseconds: number): string {
  return `${Math.floor(milliseconds / 1000)} s`;
}

/** Returns the title that covers the picture, or "" if the picture is live. */
function describePicture(session: Session): string {
  const { status, reason, frameAge } = session.status;
  const { local, remote } = session.settings;
  const ageMs = session.getPictureAge();
  const age = ageMs !== null && ageMs >= FROZEN_AGE_MS ? `${formatSeconds(ageMs + (frameAge ?? 0))} old` : "";
  const waitingTitle = `Waiting for the ${getOtherName(session.role)}`;
  if (status === "ended") return ENDED_TITLES[reason] ?? "Call ended";
  if (local.finishesUploads) return "Call ended, files are uploading";
  if (status === "paused" && reason === "peer_absent" && !local.videoPaused) return waitingTitle;
  if (local.videoPaused || remote.videoPaused) return age ? `Paused picture, ${age}` : "Paused";
  if (age) return `Frozen picture, ${age}`;
  if (reason === "video_late") return `Late picture, up to ${formatSeconds((frameAge ?? 0) + 999)} old`;
  if (status === "healthy" || reason === "file_stalled") return "";
  if (reason === "peer_absent") return waitingTitle;
  return status === "connecting" ? "Connecting" : "Not live";
}

export function showStatus(session: Session, devices: Devices): void {
  let storageFullAt = -Infinity;
  let changedAt = 0;
  let isClosed = false;
  const finalizingIds = new Set<string>();
  const receivingIds = new Set<string>();
  const renderOverlay = (): void => {
    const { role, status, settings } = session;
    // The page closes a session only to show a problem of its link.
    if (status.reason === "closed") return;
    const isEndPending = (status.reason === "user_left" || status.reason === "operator_ended") && !isClosed;
    const isStorageFull = performance.now() - storageFullAt < STORAGE_FULL_HOLD_MS;
    const statusName = status.reason === "uploads_pending" ? "Uploading" : STATUS_NAMES[status.status];
    setText("#status", isEndPending ? "Ending" : statusName);
    // A problem of the picture or the sound takes precedence in the status.
    const isStorageHidden = isStorageFull && receivingIds.size > 0 && status.reason !== "storage_backpressure";
    setText("#storage-notice", isStorageHidden ? STORAGE_FULL : "");
    if (isEndPending) {
      const cause =
        finalizingIds.size > 0
          ? "the last file is not confirmed yet"
          : `the ${getOtherName(role)} has not been told yet`;
      const advice = `Nothing more is sent, but ${cause}. Keep this page open.`;
      showOverlay("Ending the call", performance.now() - changedAt > LEAVE_NOTICE_DELAY_MS ? advice : "");
    } else {
      showOverlay(
        describePicture(session),
        describeMainTrackFault(session) ||
          describeReason(status, {
            role,
            isStorageFull,
            isReceiving: receivingIds.size > 0,
            hasStorage: hasStorage(),
            isPausedLocally: settings.local.videoPaused,
            isPausedRemotely: settings.remote.videoPaused,
            isMutedLocally: settings.local.muted,
            devices: devices.states,
          }),
      );
    }
  };
  watchStorage((change: StorageChange): void => {
    if (change === "full") storageFullAt = performance.now();
  });
  session.on("status", ({ status, reason, path, detail }: Status): void => {
    setText("#camera-notice", describeCapture(session.status));
    setText("#audio-notice", describeSound(session.status, session.role));
    changedAt = performance.now();
    Object.assign(findElement("#status").dataset, { status, reason, path: path ?? "" });
    Object.assign(findElement("#overlay").dataset, { status, reason });
    findElement("#resume-here").hidden = reason !== "replaced" && reason !== "internal_error";
    setText("#detail", [`Call ${session.sessionId}`, status, reason, detail].filter(Boolean).join(" · "));
    renderOverlay();
  });
  session.on("transfer", ({ id, state, outgoing }: Transfer): void => {
    if (state === "active" && !outgoing) receivingIds.add(id);
    else receivingIds.delete(id);
    if (state === "finalizing") finalizingIds.add(id);
    else finalizingIds.delete(id);
  });
  findElement("#resume-here").onclick = (): void => location.reload();
  void session.closed.then((): void => void (isClosed = true));
  setInterval(renderOverlay, RENDER_INTERVAL_MS);
}
