// The cluster's faults, each with its effect and what to do.

import { createBadge, createElement, createSection } from "./dom.js";

const listIDs = (rows) => rows.map((row) => row.id).join(", ");

/** Returns a problem that names `rows`, or false if there are none. */
const describeRows = (severity, rows, describe) => rows.length > 0 && { severity, text: describe(listIDs(rows)) };

function listNodeProblems({ nodes, shards }) {
  const unavailableCount = shards.filter((shard) => shard.session_count === undefined).length;
  const unreachable = nodes.filter((node) => !node.reachable);
  const unready = nodes.filter((node) => node.reachable && !node.ready && !node.draining && unavailableCount === 0);
  return [
    unavailableCount > 0 && {
      severity: "critical",
      text: `${unavailableCount} of ${shards.length} registry shards do not answer. Their sessions cannot join, ` +
        "recover or save files. Start the missing signaling nodes, and do not restart the running ones.",
    },
    describeRows("critical", nodes.filter((node) => node.duplicated),
      (ids) => `Two running signaling nodes have the ID ${ids}. Stop one; this node's log has their addresses.`),
    describeRows("warning", unreachable, (ids) => (unreachable.length === 1
      ? `Signaling node ${ids} does not answer. Start or replace it.`
      : `The signaling nodes ${ids} do not answer. Start or replace them.`)),
    ...unready.map((node) => ({
      severity: "warning", text: `Signaling node ${node.id} is not ready: ${node.not_ready_cause ?? "see its log"}.`,
    })),
    describeRows("warning", nodes.filter((node) => node.degraded),
      (ids) => `Peers find the signaling nodes ${ids} lossy or slow, and move to others. Check their network and CPU.`),
    describeRows("warning", nodes.filter((node) => node.outdated),
      (ids) => `Signaling nodes on an earlier release: ${ids}. New registry features start once they are upgraded.`),
    describeRows("warning", nodes.filter((node) => node.draining), (ids) => `Draining signaling nodes: ${ids}.`),
  ];
}

function listRelayProblems({ relays }) {
  const listInState = (...states) => relays.filter((relay) => states.includes(relay.state));
  return [
    listInState("up", "suspect").length === 0 && {
      severity: "critical",
      text: "No relay is usable, so calls without a direct path fail. Start a relay, or cancel a drain.",
    },
    ...relays.filter((relay) => relay.duplicate_address).map((relay) => ({
      severity: "critical",
      text: `A second relay at ${relay.duplicate_address} has the ID ${relay.id}. Give it an ID of its own.`,
    })),
    describeRows("warning", listInState("down"), (ids) => `Relays that are down: ${ids}.`),
    describeRows(
      "warning",
      relays.filter((relay) => relay.degraded),
      (ids) => `Peers find the relays ${ids} lossy or slow, so calls avoid them. Check their network and CPU.`,
    ),
    describeRows(
      "warning",
      listInState("suspect").filter((relay) => !relay.degraded),
      (ids) => `Sessions fail unusually often on the relays ${ids}.`,
    ),
    describeRows("warning", listInState("draining"), (ids) => `Draining relays: ${ids}.`),
  ];
}

function listSFUProblems({ sfus = [] }) {
  const listInState = (state) => sfus.filter((sfu) => sfu.state === state);
  return [
    sfus.length > 0 && listInState("up").length === 0 && {
      severity: "critical",
      text: "No SFU is usable, so group calls cannot start or move. Start an SFU, or cancel a drain.",
    },
    describeRows("warning", listInState("down"), (ids) => `SFUs that are down: ${ids}.`),
    describeRows("warning", listInState("draining"), (ids) => `Draining SFUs: ${ids}.`),
  ];
}

function listRegionProblems({ nodes, relays, region_problems: problems = [] }) {
  const regions = [...new Set(nodes.map((node) => node.region).filter(Boolean))];
  const isLost = (region) => nodes.every((node) => node.region !== region || !node.reachable) &&
    relays.every((relay) => relay.region !== region || relay.state === "down");
  return [
    ...regions.filter(isLost).map((region) => ({
      severity: "warning",
      text: `Region ${region} is down, or cut off from this node.`,
    })),
    ...problems.map((text) => ({ severity: "warning", text })),
  ];
}

export function createHealthSection(cluster) {
  const problems = [listRegionProblems, listNodeProblems, listRelayProblems, listSFUProblems].flatMap((list) => list(cluster))
    .filter(Boolean)
    .toSorted((a, b) => (b.severity === "critical") - (a.severity === "critical"));
  if (problems.length === 0) {
    const text = `All ${cluster.nodes.length} signaling nodes and ${cluster.relays.length} relays work.`;
    problems.push({ severity: "up", text });
  }
  const section = createSection("Node health",
    problems.map(({ severity, text }) => createElement("p", {}, createBadge(severity), " ", text)));
  section.className = `health ${problems[0].severity}`;
  return section;
}
