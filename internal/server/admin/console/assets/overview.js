import { fetchResource } from "./api.js";
import { createChart } from "./chart.js";
import { createBadge, createBar, createColumns, createElement, createLink, createNote, createSection, createTable } from "./dom.js";
import { formatNumber, formatQuantity } from "./format.js";
import { statuses } from "./session-list.js";

// The number of samples that a node keeps.
const maxSampleCount = 1800;
let cachedSamples = [];

/** Fetches only the samples that the cache lacks. */
async function fetchSamples() {
  const known = cachedSamples;
  const { samples } = await fetchResource("cluster/history", known.length ? { after: known.at(-1).time } : {});
  cachedSamples = [...known, ...samples].slice(-maxSampleCount);
  return cachedSamples;
}

function createTile(status, count = 0) {
  const tile = createLink({ view: "sessions", status }, createBadge(status), createElement("strong", {}, formatNumber(count)));
  tile.className = "tile";
  return tile;
}

/** Returns a column of bars, relative to the largest `field` of `rows`. */
function createLoadColumn(rows, field) {
  const maximum = Math.max(...rows.map((row) => row[field] ?? 0));
  return (row) => (field in row ? createBar(row[field], maximum, formatNumber(row[field])) : createBadge("unavailable"));
}

function getNodeState(node) {
  if (!node.reachable) return "unreachable";
  return node.leaving ? "leaving" : "up";
}

function createNodeTable(nodes) {
  return createTable(nodes, {
    Node: (node) => node.id,
    State: (node) => createBadge(getNodeState(node)),
    Address: (node) => node.address,
    Zone: (node) => node.zone,
    Leaders: (node) => node.leader_count,
    Replicas: (node) => node.replica_count,
    Sockets: createLoadColumn(nodes, "socket_count"),
  });
}

function createShardTable(shards) {
  return createTable(shards, {
    Shard: (shard) => shard.id,
    Leader: (shard) => shard.leader ?? "none",
    Term: (shard) => shard.term,
    Replicas: (shard) => [...shard.voters, ...shard.learners.map((id) => `${id} (learner)`)].join(", "),
    Sessions: createLoadColumn(shards, "session_count"),
  });
}

function createRelayTable(relays) {
  return createTable(relays, {
    Relay: (relay) => relay.id,
    State: (relay) => createBadge(relay.state),
    Active: (relay) => formatNumber(relay.active_path_count),
    Standby: (relay) => formatNumber(relay.standby_path_count),
    Allocations: (relay) => formatNumber(relay.allocation_count),
    Egress: (relay) => createBar(relay.egress_bps, relay.egress_limit_bps, formatQuantity(relay.egress_bps, "bit/s")),
  });
}

export async function renderOverview() {
  const [cluster, samples] = await Promise.all([fetchResource("cluster"), fetchSamples()]);
  const newest = samples.at(-1);
  const getSessionCount = (sample, status) => sample.sessions[status];
  return [
    createElement("div", { class: "title" },
      createElement("h1", {}, "Overview"),
      !cluster.ready && createBadge("not_ready"),
      createBadge(cluster.balanced ? "balanced" : "rebalancing"),
      createNote(`Cluster ${cluster.id}, as node ${cluster.node} sees it`),
      newest?.missing_node_count > 0 && createNote(`Counts omit ${newest.missing_node_count} unreachable node(s)`)),
    createElement("div", { class: "tiles" }, statuses.map((status) => createTile(status, newest?.sessions[status]))),
    createColumns(
      createSection("Sessions by status", createChart(samples, statuses.filter((status) => status !== "ended"), getSessionCount)),
      createSection("Stalled sessions", createChart(samples, ["degraded", "recovering"], getSessionCount)),
      createSection("Admission queue", createChart(samples, ["recovery", "join", "standby"], (sample, name) => sample.admission_queue[name])),
      createSection("Admissions per second", createChart(samples, ["granted"], (sample) => sample.admission_rate))),
    createSection("Signaling nodes", createNodeTable(cluster.nodes)),
    createColumns(createSection("Shards", createShardTable(cluster.shards)), createSection("Relays", createRelayTable(cluster.relays))),
  ];
}
