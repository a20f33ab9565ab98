import { createActionButton } from "./action.js";
import { fetchResource } from "./api.js";
import { createBadge, createBar, createColumns, createElement, createLink, createNote, createSection, createTable } from "./dom.js";
import {
  formatDateTime, formatDuration, formatEnum, formatFreezeDuration, formatNumber, formatQuantity, formatStep,
  formatTime,
} from "./format.js";

const evidenceDescriptions = {
  stall_detected: "no fresh frame or acknowledgement arrived within the stall timeout",
  step_deadline_passed: "the previous step reached its deadline",
  peer_answers_on_signaling: "the other peer answered through signaling, but on no path",
  peer_answers_on_spare_path: "the other peer answered on a spare path, but not on the preferred one",
  large_packets_lost: "small probes passed and full-size packets did not",
  frames_not_decoded: "frames arrived in time, but none decoded",
  relay_retired: "the path's relay was draining, dead or restarted",
  new_instance: "a new instance of a peer connected",
  spare_path_verified: "full-size probes passed on a spare path",
};

// A session can hold 8,192 transfers, too many to redraw each second.
const maxTransferRowCount = 200;

const describePath = (path) => `${path.kind} path ${path.id}${path.relay ? ` on ${path.relay}` : ""}`;

function describeEffects(attempt) {
  return [
    attempt.created_paths.length > 0 && `Created ${attempt.created_paths.map(describePath).join(" and ")}.`,
    attempt.used_path && `Put path ${attempt.used_path} in use.`,
    attempt.recovered_path && `Recovered on path ${attempt.recovered_path}.`,
  ].filter(Boolean).join(" ");
}

function createEntry(time, className, heading, ...details) {
  return createElement("li", { class: className },
    createElement("time", { class: "muted", datetime: time, title: time }, formatTime(time)),
    createElement("div", {}, createElement("div", { class: "title" }, heading), details));
}

function createAttemptEntry(attempt) {
  const heading = [
    createElement("strong", {}, `Epoch ${attempt.epoch}: ${formatStep(attempt)}`),
    createBadge(attempt.outcome),
    attempt.ended_at &&
      createNote(`the attempt took ${formatNumber(Date.parse(attempt.ended_at) - Date.parse(attempt.started_at))} ms`),
  ];
  const evidence = evidenceDescriptions[attempt.evidence] ?? formatEnum(attempt.evidence ?? "none");
  return createEntry(attempt.started_at, attempt.outcome, heading,
    createElement("p", {}, `Requested by the ${attempt.requester} peer: ${formatEnum(attempt.reason)}. Evidence: ${evidence}.`),
    createNote(describeEffects(attempt)));
}

function describeRoute(label, route) {
  const uplinks = ["field", "expert"].filter((role) => route[`${role}_uplink`])
    .map((role) => `${role} on ${route[`${role}_uplink`]}`);
  return createElement("bdi", {}, `${label}: ${[`${route.path_kind ?? "unknown"} path`, ...uplinks].join(", ")}. `);
}

function createFreezeEntry(freeze) {
  const heading = [createElement("strong", {}, `Freeze: ${formatFreezeDuration(freeze)}`), createBadge(freeze.outcome)];
  return createEntry(freeze.started_at, "freeze", heading,
    createElement("p", {}, `${freeze.explanation ?? `Cause: ${formatEnum(freeze.cause ?? "unknown")}.`} `,
      freeze.route_before && describeRoute("Before", freeze.route_before),
      freeze.route_after && describeRoute("After", freeze.route_after)),
    freeze.estimated && createNote("This freeze is an estimate, because no single run of the expert's app measured all of it."));
}

const createAbsenceEntry = (absence) =>
  createEntry(absence.started_at, "", `The expert was absent for ${formatDuration(absence.duration_ms)}`);

function createTimelineEntry(entry) {
  if ("epoch" in entry) return createAttemptEntry(entry);
  return "outcome" in entry ? createFreezeEntry(entry) : createAbsenceEntry(entry);
}

function createTimeline(session) {
  const isTruncated = session.attempts[0]?.epoch > 1 || session.freeze_count > session.freezes.length;
  const entries = [...session.freezes, ...(session.absences ?? []), ...session.attempts]
    .toSorted((a, b) => Date.parse(a.started_at) - Date.parse(b.started_at))
    .map(createTimelineEntry);
  return createElement("ol", { class: "timeline" },
    createEntry(session.created_at, "", "Created", isTruncated && createNote("Older entries are no longer stored.")),
    entries,
    session.ended_at && createEntry(session.ended_at, "ended", `Ended: ${formatEnum(session.reason)}`));
}

const describeRegions = ({ regions = [] }) =>
  createElement("bdi", {}, regions.map((entry) => `${entry.region} ${entry.round_trip_ms} ms`).join(", "));

function createPeerTable(session) {
  return createTable(session.peers, {
    Role: (peer) => peer.role,
    User: (peer) => createElement("bdi", {}, session[`${peer.role}_subject`]),
    ...(session.status !== "ended" && {
      Signaling: (peer) => createBadge(peer.reachable ? "reachable" : "unreachable"),
      Node: (peer) => peer.node,
      Report: (peer) =>
        (peer.status ? [createBadge(peer.status), peer.reason && ` (${formatEnum(peer.reason)})`] : "unknown"),
    }),
    ...(session.peers.some((peer) => peer.regions) && { Regions: describeRegions }),
    Choices: (peer) => [peer.video_paused && "video paused", peer.muted && "muted"].filter(Boolean).join(", "),
  });
}

function getPathState(path) {
  if (path.relay_down) return "relay_down";
  if (path.retired) return "retired";
  if (path.active) return "active";
  return path.in_use ? "in_use" : "spare";
}

// bdi keeps a peer's bidirectional control characters from reordering the text around it.
function createTransferTable(transfers) {
  return createTable(transfers, {
    File: (transfer) => createElement("bdi", { title: `SHA-256 ${transfer.sha256}` }, transfer.name),
    ID: (transfer) => transfer.id,
    Sender: (transfer) => transfer.sender,
    State: (transfer) => createBadge(transfer.paused ? "paused" : transfer.state),
    Saved: ({ saved_bytes: saved, size_bytes: size }) =>
      createBar(saved, size, `${formatQuantity(saved, "B")} of ${formatQuantity(size, "B")}`),
    Failure: (transfer) => createElement("bdi", {}, transfer.failure),
  });
}

export async function renderSession(id) {
  const session = await fetchResource(`sessions/${encodeURIComponent(id)}`).catch((error) => {
    if (!["not_found", "invalid_argument"].includes(error.cause)) throw error;
  });
  if (!session) {
    return [createSection("No such session",
      createElement("p", {}, "No session has the ID ", createElement("bdi", {}, id),
        ". An ended session is deleted after its retention, by default an hour."),
      createLink({ view: "sessions", search: id }, "Search for that text"))];
  }
  return [
    createElement("div", { class: "title" },
      createElement("h1", {}, session.id),
      createBadge(session.status),
      createNote(`${formatEnum(session.reason)} · epoch ${session.epoch} · shard ${session.shard} · ` +
        `created ${formatDateTime(session.created_at)}`),
      session.status !== "ended" && createActionButton("End session", "DELETE", `sessions/${session.id}`,
        `End ${session.id} for both users? Its unfinished transfers fail. This cannot be undone.`)),
    createColumns(
      createSection("Peers", createPeerTable(session)),
      createSection("Paths", createTable(session.paths, { Path: describePath, State: (path) => createBadge(getPathState(path)) }))),
    createSection("Timeline",
      createNote(`Recorded freezes: ${session.freeze_count}, ${formatDuration(session.frozen_ms)} in total`),
      createTimeline(session)),
    createSection("Transfers",
      session.transfers.length > maxTransferRowCount &&
        createNote(`The newest ${maxTransferRowCount} of ${formatNumber(session.transfers.length)}. ` +
          '"galewright sessions transfers" lists all.'),
      createTransferTable(session.transfers.slice(-maxTransferRowCount))),
  ];
}
