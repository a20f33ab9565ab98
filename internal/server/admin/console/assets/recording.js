// One call's recording: its tracks, their intervals, and the player.

import { fetchBlob, fetchResource } from "./api.js";
import { createBadge, createColumns, createElement, createNote, createSection, createTable } from "./dom.js";
import { formatDateTime, formatDuration, formatQuantity, formatTime } from "./format.js";
import { createMediaButton, createPlayer } from "./recording-player.js";

const stateDescriptions = {
  live: "stored as it arrived",
  filled: "uploaded later by the technician's device",
  paused: "the video was paused",
  stopped: "the recording was stopped",
  lost: "not stored, or not uploaded yet",
};
// A flapping link can make thousands of intervals, too many to redraw each second.
const maxRowCount = 500;

// The node assembles the media for each new manifest, so a refresh of the view requests none unless the call's state has
// changed. This is { callState, isSettled, error } of the newest request.
let request;
// It is undefined until the first answer, and null if the call has no recording.
let manifest;

addEventListener("hashchange", () => (request = manifest = undefined));
document.addEventListener("click", ({ target }) => {
  if (target.id === "reload-recording") request = undefined;
});

const getDurationMs = ({ start, end }) => Date.parse(end) - Date.parse(start);
const isolateText = (text) => createElement("bdi", {}, text);

function ignoreMissing(error) {
  if (!["not_found", "invalid_argument"].includes(error.cause)) throw error;
  return null;
}

function createLimitedTable(rows, columns) {
  return [
    rows.length > maxRowCount && createNote(`The first ${maxRowCount} of ${rows.length}. The manifest has all.`),
    createTable(rows.slice(0, maxRowCount), columns),
  ];
}

function createIntervalBar(intervals) {
  return createElement("div", { class: "intervals", "aria-hidden": true }, intervals.map((interval) => {
    const span = createElement("span", { class: interval.state, title: `${interval.state} from ${formatTime(interval.start)}` });
    span.style.flexGrow = getDurationMs(interval);
    return span;
  }));
}

function createSeekButton(media, { start, state }) {
  const file = media.find((candidate) => Date.parse(candidate.ended_at) > Date.parse(start));
  const offsetMs = file && Math.max(Date.parse(start) - Date.parse(file.started_at), 0);
  return file && ["live", "filled"].includes(state) && createMediaButton("Play from here", "play", file, offsetMs);
}

function createTrackSection({ id, label, publisher, media, intervals }, getName) {
  const title = [label || (id === 0 ? "Camera" : `Track ${id}`), publisher && getName(publisher)].filter(Boolean).join(", ");
  return createSection(title,
    createTable(media ?? [], {
      File: (file) => createElement("bdi", { title: `SHA-256 ${file.sha256}` }, file.name),
      Start: (file) => formatTime(file.started_at),
      Duration: (file) => formatDuration(getDurationMs({ start: file.started_at, end: file.ended_at })),
      Size: (file) => formatQuantity(file.size, "B"),
      Actions: (file) => [createMediaButton("Play", "play", file), " ", createMediaButton("Download", "download", file)],
    }, "No picture is stored."),
    createIntervalBar(intervals ?? []),
    ...createLimitedTable(intervals ?? [], {
      Start: (interval) => createElement("time", { datetime: interval.start, title: interval.start }, formatTime(interval.start)),
      Duration: (interval) => formatDuration(getDurationMs(interval)),
      State: ({ state }) => [createBadge(state), ` (${stateDescriptions[state] ?? "unknown"})`],
      Actions: (interval) => createSeekButton(media ?? [], interval),
    }));
}

function createManifestSections() {
  const participants = manifest.participants ?? [];
  const getName = (id) => participants.find((participant) => participant.id === id)?.name ?? id;
  return [
    createPlayer(),
    createElement("div", { class: "tracks" }, (manifest.tracks ?? []).map((track) => createTrackSection(track, getName))),
    createColumns(
      createSection("Participants", createTable(participants, {
        Name: (participant) => isolateText(participant.name),
        Role: (participant) => participant.role,
        Joined: (participant) => participant.joined_at && formatTime(participant.joined_at),
        Left: (participant) => participant.left_at && formatTime(participant.left_at),
        Muted: ({ muted }) => muted?.length > 0 && formatDuration(muted.reduce((sum, span) => sum + getDurationMs(span), 0)),
      })),
      createSection("Chat", ...createLimitedTable(manifest.chat ?? [], {
        Time: (message) => formatTime(message.at),
        Sender: (message) => isolateText(getName(message.sender)),
        Text: (message) => isolateText(message.text),
      }))),
  ];
}

/** An assembly can take minutes, so no refresh waits for it. */
async function requestManifest(path, callState) {
  const current = (request = { callState });
  try {
    const newest = await fetchBlob(path).then(async (blob) => JSON.parse(await blob.text()), ignoreMissing);
    if (request === current) manifest = newest;
  } catch (error) {
    current.error = error;
  }
  current.isSettled = true;
}

export async function renderRecording(id) {
  const path = `calls/${encodeURIComponent(id)}`;
  // A recording outlives the registry's record of its call.
  const call = await fetchResource(path).catch(ignoreMissing);
  if (id !== new URLSearchParams(location.hash.slice(1)).get("recording")) return [];
  const callState = JSON.stringify([id, call?.recording, call?.ended, call?.participants.some(({ uploading }) => uploading)]);
  if (request?.callState !== callState) requestManifest(`/v1/${path}/recording`, callState);
  if (request.error) {
    const { error } = request;
    request = undefined;
    throw error;
  }
  const heading = createElement("h1", {}, "Recording of ", isolateText(id));
  if (manifest === null) return [heading, createNote("Nothing is stored for this call. It was not recorded, or its recording was deleted.")];
  if (!manifest) return [heading, createNote("The recording is being assembled.")];
  const manifestFile = { name: `${id}-manifest.json`, path: `/v1/${path}/recording` };
  return [
    createElement("div", { class: "title" }, heading,
      call?.recording && !call.ended && createBadge("recording"),
      createNote([manifest.started_at, manifest.ended_at].filter(Boolean).map(formatDateTime).join(" to ")),
      createElement("button", { id: "reload-recording" }, request.isSettled ? "Load newer parts" : "Assembling"),
      createMediaButton("Download manifest", "download", manifestFile)),
    ...createManifestSections(),
  ];
}
