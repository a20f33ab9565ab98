// The support view: when calls froze, where, why, and which were hit worst.

import { fetchResource } from "./api.js";
import { createBarChart } from "./chart.js";
import { createBar, createColumns, createElement, createLink, createNote, createSection, createTable } from "./dom.js";
import { formatDuration, formatEnum, formatNumber } from "./format.js";
import { createFilterLinks, createSessionTable } from "./session-list.js";

const periods = { "last hour": {}, "last 15 minutes": { minutes: "15" }, "last 5 minutes": { minutes: "5" } };
const orders = { "longest freeze": {}, "total freeze": { order: "total_freeze" } };
const rowCount = 10;

/** `formatName` gets "" for the freezes that belong to no group. */
function createGroupSection(title, groups, formatName) {
  return createSection(`By ${title}`, createTable(groups.slice(0, rowCount), {
    Name: (group) => createElement("bdi", {}, formatName(group.name)),
    Frozen: (group) => createBar(group.frozen_ms, groups[0].frozen_ms, formatDuration(group.frozen_ms)),
    Freezes: (group) => formatNumber(group.count),
    Longest: (group) => createLink({ session: group.longest_session_id }, formatDuration(group.longest_ms)),
  }));
}

export async function renderFreezes(route) {
  const filter = Object.fromEntries(route);
  const summary = await fetchResource("freezes", { minutes: filter.minutes ?? 60 });
  const worst = await fetchResource("sessions",
    { order: filter.order ?? "longest_freeze", frozen_after: summary.minutes[0].time, limit: rowCount });
  const regions = summary.regions.map((region) => region.name).toSorted();
  const formatRegion = (name) => name || (regions.length > 1 ? "unknown" : "all calls");
  const series = regions.map((name) => ({
    label: formatRegion(name),
    values: summary.minutes.map((minute) => minute.regions.find((region) => region.name === name)?.count ?? 0),
  }));
  return [
    createElement("div", { class: "title" },
      createElement("h1", {}, "Freezes"),
      createFilterLinks("Period", filter, periods),
      summary.missing_node_count > 0 &&
        createNote(`The freezes of ${summary.missing_node_count} signaling nodes are missing.`)),
    createSection("Freezes that began in each minute",
      createBarChart(summary.minutes.map((minute) => Date.parse(minute.time)), series)),
    createColumns(
      createGroupSection("cause", summary.sources, (name) => formatEnum(name) || "unknown"),
      createGroupSection("region", summary.regions, formatRegion),
      createGroupSection("relay", summary.relays, (name) => name || "no relay"),
      createGroupSection("site", summary.sites, (name) => name || "no label")),
    createSection("Worst calls", createFilterLinks("Order", filter, orders), createSessionTable(worst.sessions)),
  ];
}
