// The support view: when calls froze, where, why, and which were hit worst.

import { fetchResource } from "./api.js";
import { createBarChart } from "./chart.js";
import { createBadge, createBar, createColumns, createElement, createLink, createNote, createSection, createTable } from "./dom.js";
import { formatDuration, formatEnum, formatNumber, formatTime } from "./format.js";
import { createFilterLinks, createSiteLink, sessionColumns } from "./session-list.js";

const periods = { "last hour": {}, "last 15 minutes": { minutes: "15" }, "last 5 minutes": { minutes: "5" } };
const orders = { "longest freeze": {}, "total freeze": { order: "total_freeze" } };
const rowCount = 10;

function formatCount({ count, open_count: openCount, approximate_count: approximateCount }) {
  const parts = [
    openCount > 0 && `${formatNumber(openCount)} in progress`,
    approximateCount > 0 && `${formatNumber(approximateCount)} approximate`,
  ].filter(Boolean);
  return formatNumber(count) + (parts.length > 0 ? ` (${parts.join(", ")})` : "");
}

/** Returns the causes for which the figures are lower bounds. */
function createGapSection(summary) {
  const gaps = [
    summary.missing_shard_count > 0 &&
      `Registry shards whose freezes are missing: ${summary.missing_shard_count}. They have no leader, or it does ` +
      "not answer or runs an earlier release. The overview shows which.",
    summary.complete_since &&
      `Freezes before ${formatTime(summary.complete_since)} may be missing. Ended sessions have been deleted ` +
      "after their retention, or the registry was restored.",
    summary.truncated_session_count > 0 &&
      `Calls that froze too often to keep their earliest records: ${formatNumber(summary.truncated_session_count)}.`,
    summary.groups_truncated && "There are too many sites or relays to sum them all. The total is not affected.",
  ].filter(Boolean);
  const section = createSection("These figures are incomplete",
    gaps.map((text) => createElement("p", {}, createBadge("warning"), " ", text)));
  section.className = "health warning";
  return section;
}

/** `formatName` gets "" for the freezes that belong to no group. */
function createGroupSection(title, groups, formatName, emptyText) {
  return createSection(`By ${title}`, createTable(groups.slice(0, rowCount), {
    Name: (group) => createElement("bdi", {}, formatName(group.name)),
    Frozen: (group) => createBar(group.frozen_ms, groups[0].frozen_ms, formatDuration(group.frozen_ms)),
    Freezes: formatCount,
    Longest: (group) => createLink({ session: group.longest_session_id }, formatDuration(group.longest_ms)),
  }, emptyText));
}

function createCallTable(calls, order, emptyText) {
  const figure = order === "total_freeze" ? "frozen_ms" : "longest_ms";
  const rows = calls.toSorted((a, b) => b[figure] - a[figure]).slice(0, rowCount);
  return createTable(rows.map((call) => ({ ...call.session, period: call })), {
    ...sessionColumns,
    Freezes: ({ period }) => formatCount(period),
    Longest: ({ period }) => formatDuration(period.longest_ms),
    Total: ({ period }) => formatDuration(period.frozen_ms),
  }, emptyText);
}

export async function renderFreezes(route) {
  const filter = Object.fromEntries(route);
  const summary = await fetchResource("freezes", { minutes: filter.minutes ?? 60 });
  const emptyText = summary.complete ? "None" : "Unknown";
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
      summary.total.count > 0 &&
        createNote(`Freezes: ${formatCount(summary.total)} · frozen for ${formatDuration(summary.total.frozen_ms)}`)),
    ...(summary.complete ? [] : [createGapSection(summary)]),
    createSection("Freezes that began in each minute",
      createBarChart(summary.minutes.map((minute) => Date.parse(minute.time)), series, emptyText)),
    createColumns(
      createGroupSection("cause", summary.sources, (name) => formatEnum(name) || "unknown", emptyText),
      createGroupSection("region", summary.regions, formatRegion, emptyText),
      createGroupSection("relay", summary.relays, (name) => name || "no relay", emptyText),
      createGroupSection("site", summary.sites, (name) => createSiteLink(name) || "no label", emptyText)),
    createSection("Worst calls in this period",
      createFilterLinks("Order", filter, orders), createCallTable(summary.worst_calls, filter.order, emptyText)),
  ];
}
