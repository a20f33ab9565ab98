import { fetchResource } from "./api.js";
import { createChart } from "./chart.js";
import { createBadge, createColumns, createElement, createLink, createNote, createSection } from "./dom.js";
import { formatNumber } from "./format.js";
import { createHealthSection } from "./health.js";
import { createNodeTable, createRelayTable, createSFUTable, createShardTable } from "./nodes.js";
import { renderSessionList, statuses } from "./session-list.js";

// The number of samples that a node keeps.
const maxSampleCount = 1800;
let cachedSamples = [];

/** Fetches only the samples that the cache lacks, or all if the node no longer has the cache's newest, as after a clock step. */
async function fetchSamples(known = cachedSamples) {
  const newest = known.at(-1);
  const query = newest ? { after: new Date(Date.parse(newest.time) - 1).toISOString() } : {};
  const { samples } = await fetchResource("cluster/history", query);
  if (newest && samples[0]?.time !== newest.time) return fetchSamples([]);
  cachedSamples = [...known.slice(0, -1), ...samples].slice(-maxSampleCount);
  return cachedSamples;
}

/** A count that omits shards is only a lower bound. */
function formatSessionCount(sample, status) {
  const count = sample?.sessions[status] ?? 0;
  if (sample?.missing_shard_count === 0) return formatNumber(count);
  return count > 0 ? `≥ ${formatNumber(count)}` : "unknown";
}

function createTile(sample, status) {
  const count = createElement("strong", {}, formatSessionCount(sample, status));
  const tile = createLink({ view: "sessions", status }, createBadge(status), count);
  tile.className = "tile";
  return tile;
}

function createCharts(samples) {
  const createChartSection = (title, names, getValue) => createSection(title, createChart(samples, names, getValue));
  const getSessionCount = (sample, status) => sample.sessions[status];
  const getQueueDepth = (sample, name) => sample.admission_queue[name];
  const callStatuses = statuses.filter((status) => status !== "ended" && status !== "absent");
  return createColumns(
    createChartSection("Sessions by status", callStatuses, getSessionCount),
    createChartSection("Stalled sessions", ["degraded", "recovering"], getSessionCount),
    createChartSection("Admission queue", ["recovery", "join", "standby"], getQueueDepth),
    createChartSection("Admissions per second", ["granted"], (sample) => sample.admission_rate));
}

/** A key of a tenant may not read the cluster, so its overview is the list of its sessions. */
export async function renderOverview() {
  try {
    return createOverview(...await Promise.all([fetchResource("cluster"), fetchSamples()]));
  } catch (error) {
    if (error.cause !== "forbidden") throw error;
    return renderSessionList(new URLSearchParams({ view: "sessions" }));
  }
}

function createOverview(cluster, samples) {
  return [
    createElement("div", { class: "title" },
      createElement("h1", {}, "Overview"),
      !cluster.balanced && cluster.nodes.every((node) => node.ready) && createBadge("rebalancing"),
      createNote(`Cluster ${cluster.id}, as node ${cluster.node} sees it`)),
    createHealthSection(cluster),
    createElement("div", { class: "tiles" }, statuses.map((status) => createTile(samples.at(-1), status))),
    createCharts(samples),
    createSection("Signaling nodes", createNodeTable(cluster.nodes)),
    createSection("Relays", createRelayTable(cluster.relays)),
    ...(cluster.sfus ? [createSection("SFUs", createSFUTable(cluster.sfus))] : []),
    createSection("Shards", createShardTable(cluster.shards)),
  ];
}
