import { fetchResource } from "./api.js";
import { createBadge, createBar, createColumns, createElement, createNote, createSection, createTable } from "./dom.js";
import { formatDateTime, formatEnum, formatNumber, formatQuantity, formatTime } from "./format.js";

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
    createElement("strong", {}, `Epoch ${attempt.epoch}: ${attempt.epoch === 1 ? "join" : formatEnum(attempt.step)}`),
    createBadge(attempt.outcome),
    attempt.ended_at && createNote(`after ${formatNumber(Date.parse(attempt.ended_at) - Date.parse(attempt.started_at))} ms`),
  ];
  const evidence = evidenceDescriptions[attempt.evidence] ?? formatEnum(attempt.evidence ?? "none");
  return createEntry(attempt.started_at, attempt.outcome, heading,
    createElement("p", {}, `Requested by the ${attempt.requester} peer: ${formatEnum(attempt.reason)}. Evidence: ${evidence}.`),
    createNote(describeEffects(attempt)));
}

function createTimeline(session) {
  const omittedCount = session.epoch - session.attempts.length;
  return createElement("ol", { class: "timeline" },
    createEntry(session.created_at, "", "Created", omittedCount > 0 && createNote(`The first ${omittedCount} attempts are no longer stored.`)),
    session.attempts.map(createAttemptEntry),
    session.ended_at && createEntry(session.ended_at, "ended", `Ended: ${formatEnum(session.reason)}`));
}

function createPeerTable(peers) {
  return createTable(peers, {
    Role: (peer) => peer.role,
    Signaling: (peer) => createBadge(peer.reachable ? "reachable" : "unreachable"),
    Node: (peer) => peer.node,
    Report: (peer) => (peer.status ? [createBadge(peer.status), peer.reason && ` (${formatEnum(peer.reason)})`] : "none"),
    Choices: (peer) => [peer.video_paused && "video paused", peer.muted && "muted"].filter(Boolean).join(", "),
  });
}

function getPathState(path) {
  if (path.retired) return "retired";
  if (path.active) return "active";
  return path.in_use ? "in_use" : "spare";
}

// bdi keeps a peer's bidirectional control characters from reordering the text around it.
function createTransferTable(transfers) {
  return createTable(transfers, {
    File: (transfer) => createElement("bdi", { title: `SHA-256 ${transfer.sha256}` }, transfer.name),
    Sender: (transfer) => transfer.sender,
    State: (transfer) => createBadge(transfer.state),
    Saved: ({ saved_bytes: saved, size_bytes: size }) => createBar(saved, size, `${formatQuantity(saved, "B")} of ${formatQuantity(size, "B")}`),
    Failure: (transfer) => createElement("bdi", {}, transfer.failure),
  });
}

export async function renderSession(id) {
  const session = await fetchResource(`sessions/${encodeURIComponent(id)}`);
  return [
    createElement("div", { class: "title" },
      createElement("h1", {}, session.id),
      createBadge(session.status),
      createNote(`${formatEnum(session.reason)} · epoch ${session.epoch} · shard ${session.shard} · created ${formatDateTime(session.created_at)}`)),
    createColumns(
      createSection("Peers", createPeerTable(session.peers)),
      createSection("Paths", createTable(session.paths, { Path: describePath, State: (path) => createBadge(getPathState(path)) }))),
    createSection("Timeline", createTimeline(session)),
    createSection("Transfers",
      session.transfers.length > maxTransferRowCount &&
        createNote(`The newest ${maxTransferRowCount} of ${formatNumber(session.transfers.length)}. "galewright sessions transfers" lists all.`),
      createTransferTable(session.transfers.slice(-maxTransferRowCount))),
  ];
}
