// Each state of a call in a technician's words: what happened, and what to do.

import type { DeviceState, DeviceStates, Reason, Role, Session, Status, TokenStatus } from "../src/index.js";

export const ROLE_NAMES: Record<Role, string> = { field: "Technician", expert: "Expert" };

export const STATUS_NAMES: Record<Status["status"], string> = {
  connecting: "Connecting",
  healthy: "Live",
  recovering: "Reconnecting",
  degraded: "Not live",
  paused: "Paused",
  ended: "Ended",
};

const NEW_LINK = "Ask for a new link.";
const RECONNECTING = "Reconnecting automatically. Keep this page open.";
const BETTER_SIGNAL = "If this lasts, move to a better signal or press Check network.";
const IN_BACKGROUND =
  "The technician's app is in the background, or their screen is locked. The picture returns when they open the app.";
export const STORAGE_FULL =
  "This browser's storage is full, so files are waiting. Delete files kept here, or free space on this device.";

export type LinkProblem = Exclude<TokenStatus, "valid" | "unknown"> | "missing" | "damaged";

export const LINK_PROBLEMS: Record<LinkProblem, [title: string, advice: string]> = {
  missing: ["No call is open", "Open the link that you were sent for the call."],
  damaged: [
    "This link is incomplete",
    "Part of it was lost in copying. Copy the whole link again, or ask for a new one.",
  ],
  invalid: ["This link is not valid", "It was changed or withdrawn. Copy the whole link again, or ask for a new one."],
  expired: ["This link has expired", NEW_LINK],
  not_yet_valid: ["This link is not valid yet", "Open it again at the time of the call, or ask for a new one."],
};

/** What the page knows besides the status. */
export interface CallContext {
  role: Role;
  isStorageFull: boolean;
  isReceiving?: boolean;
  /** The service stores the call's files. */
  hasStorage?: boolean;
  isPausedLocally: boolean;
  isPausedRemotely?: boolean;
  isMutedLocally?: boolean;
  devices: DeviceStates;
}

export function isInCall({ status, settings }: Session): boolean {
  return status.status !== "ended" && !settings.local.finishesUploads;
}

/** Whether the session belongs to a group call, also while that is direct. */
export function hasSfu({ status, participants }: Session): boolean {
  return status.usesSfu || participants.length > 0;
}

export function getOtherName(role: Role): string {
  return role === "field" ? "expert" : "technician";
}

/** Returns "" unless the device may lack the user's permission. It is "opening" while the browser asks for that. */
function getPermissionAdvice(state: DeviceState): string {
  if (state === "denied") return "Allow this page to use it, in the site settings beside the address bar.";
  return state === "opening" ? "It has not started yet. If the browser asks, allow this page to use it." : "";
}

export function describeReason(
  { status, reason, detail, usesSfu, inBackground }: Status,
  context: CallContext,
): string {
  const isField = context.role === "field";
  if (inBackground && !isField) return IN_BACKGROUND;
  const other = getOtherName(context.role);
  const reconnecting = status === "degraded" ? `${RECONNECTING} ${BETTER_SIGNAL}` : RECONNECTING;
  const camera = isField ? "Your camera" : "The technician's camera";
  const cameraAdvice = isField
    ? getPermissionAdvice(context.devices.camera) || "Check its cable, and close other programs that use it."
    : "Ask them to check it.";
  const microphoneAdvice = getPermissionAdvice(context.devices.microphone);
  const signalAdvice = isField
    ? "Move to a better signal, or use Take photo for details."
    : "Ask for a photo of details.";
  const hasCameraCause = isField ? detail.includes("camera's latency") : detail !== "";
  const cameraCause = detail ? `: ${detail}.` : `. ${signalAdvice}`;
  const storageAdvice = context.hasStorage
    ? "the service's storage is full or faulty. Keep this page open; nothing is lost."
    : context.isReceiving
      ? `the storage of this device or of the ${other}'s is full or faulty.`
      : `the ${other}'s storage is full: ask them to free space.`;
  const texts: Record<Reason, string> = {
    joining: status === "connecting" ? "Joining the call." : `The call is not connected. ${reconnecting}`,
    fresh_evidence: "",
    video_stalled: `Video is not getting through. ${reconnecting}`,
    file_stalled: `Files are not getting through. ${reconnecting}`,
    heartbeat_stalled: `The connection to the ${other} is lost. ${reconnecting}`,
    decoder_stalled: "Video arrives, but the expert's device cannot show it. Restarting the video automatically.",
    player_stalled: "Video arrives, but the expert's browser does not play it. The expert can click it, or reload.",
    capture_stalled: hasCameraCause
      ? `${camera} cannot be shown: ${detail}.`
      : `${camera} gives no picture. ${cameraAdvice}`,
    publisher_stalled: "The technician's video is not getting through. Your own connection works. Keep this page open.",
    viewers_stalled:
      "Your video reaches the service, but no expert has a live picture. Their pages reconnect automatically.",
    capture_frozen: `${camera} is stuck on one picture. ${cameraAdvice}`,
    video_late: `The expert sees the picture late${cameraCause}`,
    low_bandwidth: `The connection is slow, so the picture moves in steps${cameraCause}`,
    audio_stalled: detail.includes("local microphone")
      ? `The ${other} cannot hear you. Check your microphone, or use the chat. ${microphoneAdvice}`.trim()
      : `No sound arrives from the ${other}. Use the chat to ask them to check their microphone.`,
    speaker_stalled: detail.includes("local speaker")
      ? "Your browser plays no sound. Click the page, and check your speaker or headset."
      : `The ${other}'s browser plays no sound, so they cannot hear you. Use the chat.`,
    // describeSound has these two, because they also accompany other reasons.
    audio_late: "",
    audio_dropped: "",
    video_disabled: `The ${other} has joined without video. Files still work.`,
    metered_uplink: "Files are waiting for a connection that is not metered, such as Wi-Fi.",
    path_switch: "Moving to a better connection.",
    peer_absent: `The ${other} is not in the call. Keep this page open; it connects when they open their link.`,
    connection_closed: `The ${other}'s connection was closed: their program stopped, or their network cut it. Keep this page open.`,
    relay_unavailable: "This call needs a relay server, and none is available. It continues when one is.",
    admission_queued: "The service is busy, and this call is in its queue. Keep this page open.",
    signaling_unreachable: "The service cannot be reached. Check Wi-Fi or mobile data, or press Check network.",
    registry_unavailable: "The service has a fault. Keep this page open; the call and files continue when it is back.",
    storage_backpressure: context.isStorageFull
      ? STORAGE_FULL
      : `Files are waiting to be stored. If this lasts, ${storageAdvice}`,
    // A pause need not be the user's own action here: a start on full storage and a second device also set it.
    user_paused: context.isPausedLocally
      ? `The video is paused on your side. Press Resume video.${context.isMutedLocally ? " You are also muted." : ""}`
      : `The video is paused on the ${other}'s side.`,
    uploads_pending: "Your camera and microphone are off. Keep this page open until your files are uploaded.",
    user_left: `A participant ended the call. To call again, ask for a new link.`,
    replaced: "This call continues in another tab or on another device.",
    operator_ended: `The service's operator ended the call. ${NEW_LINK}`,
    expired: `This call is over, or its link is too old to start it. ${NEW_LINK}`,
    unauthorized:
      status === "ended"
        ? LINK_PROBLEMS.invalid[1]
        : `The service was restored after a fault, so files cannot finish and the call may drop. ${NEW_LINK} It continues both.`,
    registry_rolled_back: `The service was restored from a backup and lost this call. ${NEW_LINK}`,
    closed: "This page has left the call.",
    internal_error: "This page has failed. Press Continue here; your files and settings are kept.",
  };
  return (usesSfu && describeGroupReason(reason, context)) || texts[reason];
}

/** Returns "" for a reason that means the same as between two people. */
function describeGroupReason(reason: Reason, { role, isPausedLocally, isPausedRemotely }: CallContext): string {
  const isField = role === "field";
  const remotePause = !isPausedRemotely
    ? "The video is starting."
    : isField
      ? "Every expert has paused the video."
      : "";
  const texts: Partial<Record<Reason, string>> = {
    peer_absent: isField ? "No expert is in the call. Keep this page open; the video starts when one joins." : "",
    user_paused: isPausedLocally ? "" : remotePause,
    low_bandwidth: "The connection is slow, so the picture moves in steps.",
    heartbeat_stalled: `The connection to the call is lost. ${RECONNECTING}`,
    connection_closed: `The call's server has stopped. ${RECONNECTING}`,
    user_left: "You have left the call. To join again, ask for a new link.",
    operator_ended: `You were removed from the call, or it was ended. ${NEW_LINK}`,
  };
  return texts[reason] ?? "";
}

export function describeCapture({ status, captureUnverified, thumbnail }: Status): string {
  if (thumbnail && status === "healthy") return "The connection is weak, so the expert sees only a rough picture.";
  return captureUnverified && status === "healthy"
    ? "This camera is unverified: it could hang unnoticed. If nothing moves, ask for a movement."
    : "";
}

export function describeSound(current: Status, role: Role): string {
  const { status, reason, audioReason, audioDelay, usesSfu, inBackground } = current;
  const other = usesSfu ? "others" : getOtherName(role);
  const delay = audioDelay === null ? "" : ` ${Math.max(Math.round(audioDelay / 1000), 1)} s`;
  const late = `You hear the ${other}${delay} late. Confirm an instruction before you act on it.`;
  const dropped = `Some of what the ${other} said was lost. Ask them to repeat it.`;
  if (audioReason === null || status === "ended") return "";
  if (audioReason === "audio_stalled") {
    if (inBackground) return "The sound has stopped too.";
    return reason === audioReason ? "" : "The sound has stopped. Check both microphones.";
  }
  return audioReason === "audio_late" ? late : audioDelay === null ? dropped : `${dropped} ${late}`;
}

export function describeDevice(name: "camera" | "microphone", state: DeviceState): string {
  const texts: Partial<Record<DeviceState, string>> = {
    denied: `This page may not use the ${name}. Allow it in the site settings beside the address bar.`,
    missing: `No ${name} is connected. Plug one in, and it starts by itself.`,
    busy: `The ${name} does not start. Close other programs that use it, and it starts by itself.`,
  };
  return texts[state] ?? "";
}

export function describeActionError(error: unknown): string {
  return String(error).includes("Quota")
    ? "This browser's storage is full, so a reload may lose this choice. Delete files kept here."
    : "That did not work. Try again, or reload the page.";
}

export function describeStartError(error: unknown): [title: string, advice: string] {
  if (!isSecureContext) return ["This page is not secure", "Ask for a link that starts with https."];
  if (String(error).includes("browser lacks"))
    return ["This browser is too old", "Use a current Chrome, Edge or Firefox."];
  return ["The call cannot start", "Check the connection, allow this site to store data, and reload the page."];
}
