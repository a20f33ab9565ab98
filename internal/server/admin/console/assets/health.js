// The cluster's faults, each with its effect and what to do.

import { createBadge, createElement, createSection } from "./dom.js";

const listIDs = (rows) => rows.map((row) => row.id).join(", ");

/** Returns a problem that names `rows`, or false if there are none. */
const describeRows = (severity, rows, describe) => rows.length > 0 && { severity, text: describe(listIDs(rows)) };

function listNodeProblems({ nodes, shards }) {
  const unavailableCount = shards.filter((shard) => shard.session_count === undefined).length;
  const unready = nodes.filter((node) => node.reachable && !node.ready && !node.draining && unavailableCount === 0);
  return [
    unavailableCount > 0 && {
      severity: "critical",
      text: `${unavailableCount} of ${shards.length} registry shards do not answer. Their sessions cannot join, ` +
        "recover or save files. Start the missing signaling nodes, and do not restart the running ones.",
    },
    describeRows("critical", nodes.filter((node) => node.duplicated),
      (ids) => `Two running signaling nodes have the ID ${ids}. Stop one; this node's log has their addresses.`),
    describeRows("warning", nodes.filter((node) => !node.reachable),
      (ids) => `Unreachable signaling nodes: ${ids}. Start or replace them.`),
    ...unready.map((node) => ({
      severity: "warning", text: `Signaling node ${node.id} is not ready: ${node.not_ready_cause ?? "see its log"}.`,
    })),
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
    describeRows("warning", listInState("suspect"), (ids) => `Sessions fail unusually often on the relays ${ids}.`),
    describeRows("warning", listInState("draining"), (ids) => `Draining relays: ${ids}.`),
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
  const problems = [listRegionProblems, listNodeProblems, listRelayProblems].flatMap((list) => list(cluster))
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
