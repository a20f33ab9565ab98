import { fetchResource } from "./api.js";
import { createBadge, createElement, createLink, createSection, createTable } from "./dom.js";
import { formatDateTime, formatDuration, formatEnum, formatFreezeDuration, formatStep } from "./format.js";

export const statuses = ["healthy", "paused", "connecting", "recovering", "degraded", "absent", "ended"];

const freezeFilters = {
  all: {},
  "newest freeze first": { order: "latest_freeze" },
  "longest first": { order: "longest_freeze" },
  "most frozen first": { order: "total_freeze" },
  "a freeze of 5 s or more": { order: "latest_freeze", min_freeze_ms: "5000" },
  "of 15 s or more": { order: "latest_freeze", min_freeze_ms: "15000" },
};
const statusFilters = { all: {}, ...Object.fromEntries(statuses.map((status) => [status, { status }])) };

const omitKeys = (object, keys) => Object.fromEntries(Object.entries(object).filter(([key]) => !keys.includes(key)));

/** `choices` maps each label to the parameters that it sets. They replace those of the other choices in `filter`. */
export function createFilterLinks(title, filter, choices) {
  const keys = Object.values(choices).flatMap(Object.keys);
  const links = Object.entries(choices).map(([label, choice]) => (keys.every((key) => choice[key] === filter[key])
    ? createElement("strong", {}, label)
    : createLink({ ...omitKeys(filter, keys), ...choice }, label)));
  return createElement("nav", { "aria-label": title }, createElement("span", { class: "muted" }, title), links);
}

export const createSiteLink = (site) => site && createLink({ view: "sessions", search: site }, createElement("bdi", {}, site));

const listUsers = (session) => [
  session.field_subject, session.expert_subject, ...(session.invited_subjects ?? []).map((subject) => `${subject} (invited)`),
].filter(Boolean);

export const sessionColumns = {
  Session: (session) => createLink({ session: session.id }, session.id),
  Status: (session) => createBadge(session.status),
  Reason: (session) => formatEnum(session.reason),
  Users: (session) => createElement("bdi", {}, listUsers(session).join(", ")),
  Site: (session) => createSiteLink(session.site),
};

function createSessionTable(sessions) {
  return createTable(sessions, {
    ...sessionColumns,
    Freezes: (session) => session.freeze_count,
    Longest: (session) => session.longest_freeze_ms > 0 && formatDuration(session.longest_freeze_ms),
    Total: (session) => session.frozen_ms > 0 && formatDuration(session.frozen_ms),
    "Latest freeze": ({ latest_freeze: freeze }) =>
      freeze && `${formatFreezeDuration(freeze)}, from ${formatDateTime(freeze.started_at)}`,
    Epoch: (session) => session.epoch,
    "Last step": formatStep,
    Path: (session) => session.path_kind,
    Created: (session) => formatDateTime(session.created_at),
  });
}

/** Renders one page. The server filters and pages, so the page's size is independent of the session count. */
export async function renderSessionList(route) {
  const parameters = Object.fromEntries(route);
  const filter = omitKeys(parameters, ["after"]);
  const page = await fetchResource("sessions", omitKeys(parameters, ["view"]));
  return [
    createSection(filter.search ? `Sessions matching "${filter.search}"` : "Sessions",
      createFilterLinks("Status", filter, statusFilters),
      createFilterLinks("Freezes", filter, freezeFilters),
      createSessionTable(page.sessions),
      createElement("nav", { "aria-label": "Pages" },
        route.has("after") && createLink(filter, "First page"),
        page.next && createLink({ ...filter, after: page.next }, "Next page"))),
  ];
}
