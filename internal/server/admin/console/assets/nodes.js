// The tables of signaling nodes, relays, SFUs and shards.

import { createActionButton } from "./action.js";
import { createBadge, createBar, createTable } from "./dom.js";
import { formatNumber, formatQuantity } from "./format.js";

/** Returns a column of bars, relative to the largest value of `rows`. `getValue` returns undefined if it is unknown. */
function createLoadColumn(rows, getValue) {
  const maximum = Math.max(...rows.map((row) => getValue(row) ?? 0));
  return (row) => {
    const value = getValue(row);
    return value === undefined ? "unknown" : createBar(value, maximum, formatNumber(value));
  };
}

const createRegionColumn = (rows) => (rows.some((row) => row.region) ? { Region: (row) => row.region } : {});

function getNodeState(node) {
  if (node.duplicated) return "duplicated";
  if (!node.reachable) return "unreachable";
  if (node.leaving) return "leaving";
  if (node.draining) return "draining";
  if (node.degraded) return "degraded";
  return node.ready ? "up" : "not_ready";
}

const describeDrain = (name) => `Move all sessions off ${name}? Calls continue on the others.`;

function describeRelayDrain(relay, relays) {
  if (relays.some((other) => other !== relay && ["up", "suspect"].includes(other.state))) return describeDrain(relay.id);
  return `Drain ${relay.id}? It is the last usable relay, so its sessions have nowhere to move. ` +
    "New calls without a direct path fail, and so do its relayed calls when it stops.";
}

function createDrainButton(collection, id, name, isDraining, question = describeDrain(name)) {
  const path = `cluster/${collection}/${encodeURIComponent(id)}/drain`;
  return isDraining
    ? createActionButton("Cancel drain", "DELETE", path, `Let ${name} take sessions again?`)
    : createActionButton("Drain", "PUT", path, question);
}

export function createNodeTable(nodes) {
  return createTable(nodes, {
    Node: (node) => node.id,
    State: (node) => createBadge(getNodeState(node)),
    Address: (node) => node.address,
    ...createRegionColumn(nodes),
    Zone: (node) => node.zone,
    Leaders: (node) => node.leader_count,
    Replicas: (node) => node.replica_count,
    Sockets: createLoadColumn(nodes, (node) => (node.reachable ? node.socket_count : undefined)),
    Action: (node) => node.reachable && createDrainButton("nodes", node.id, `signaling node ${node.id}`, node.draining),
  });
}

export function createRelayTable(relays) {
  const unlessDown = (getCell) => (relay) => (relay.state === "down" ? "unknown" : getCell(relay));
  return createTable(relays, {
    Relay: (relay) => relay.id,
    State: (relay) => createBadge(relay.duplicate_address ? "duplicated" : relay.degraded ? "degraded" : relay.state),
    ...createRegionColumn(relays),
    Zone: (relay) => relay.zone,
    Active: unlessDown((relay) => formatNumber(relay.active_path_count)),
    Standby: unlessDown((relay) => formatNumber(relay.standby_path_count)),
    Allocations: unlessDown((relay) => formatNumber(relay.allocation_count)),
    Egress: unlessDown((relay) =>
      createBar(relay.egress_bps, relay.egress_limit_bps, formatQuantity(relay.egress_bps, "bit/s"))),
    Action: (relay) =>
      relay.state !== "down" &&
      createDrainButton("relays", relay.id, relay.id, relay.state === "draining", describeRelayDrain(relay, relays)),
  });
}

export function createSFUTable(sfus) {
  return createTable(sfus, {
    SFU: (sfu) => sfu.id,
    State: (sfu) => createBadge(sfu.state),
    ...createRegionColumn(sfus),
    Calls: (sfu) => (sfu.state === "down" ? "unknown" : formatNumber(sfu.call_count)),
    Legs: (sfu) => (sfu.state === "down" ? "unknown" : createBar(sfu.leg_count, sfu.max_leg_count, formatNumber(sfu.leg_count))),
    Action: (sfu) => sfu.state !== "down" && createDrainButton("sfus", sfu.id, sfu.id, sfu.state === "draining"),
  });
}

export function createShardTable(shards) {
  return createTable(shards, {
    Shard: (shard) => shard.id,
    Leader: (shard) => shard.leader ?? createBadge("unavailable"),
    Term: (shard) => shard.term,
    Replicas: (shard) => [...shard.voters, ...shard.learners.map((id) => `${id} (learner)`)].join(", "),
    Sessions: createLoadColumn(shards, (shard) => shard.session_count),
  });
}
