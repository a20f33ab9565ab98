import { fetchResource } from "./api.js";
import { createBadge, createElement, createLink, createSection, createTable } from "./dom.js";
import { formatDateTime, formatEnum } from "./format.js";

export const statuses = ["healthy", "paused", "connecting", "recovering", "degraded", "ended"];

const buildFilter = (status) => (status ? { status } : {});

function createFilterLink(status, selectedStatus) {
  const label = status ?? "all";
  return status === selectedStatus ? createElement("strong", {}, label) : createLink({ view: "sessions", ...buildFilter(status) }, label);
}

/** Renders one page. The server filters and pages, so the page's size is independent of the session count. */
export async function renderSessionList(route) {
  const filter = buildFilter(route.get("status"));
  const page = await fetchResource("sessions", { ...filter, after: route.get("after") ?? "" });
  return [
    createSection("Sessions",
      createElement("nav", { "aria-label": "Status" }, [null, ...statuses].map((status) => createFilterLink(status, route.get("status")))),
      createTable(page.sessions, {
        Session: (session) => createLink({ session: session.id }, session.id),
        Status: (session) => createBadge(session.status),
        Reason: (session) => formatEnum(session.reason),
        Epoch: (session) => session.epoch,
        "Last step": (session) => formatEnum(session.step),
        Path: (session) => session.path_kind,
        Created: (session) => formatDateTime(session.created_at),
      }),
      createElement("nav", { "aria-label": "Pages" },
        route.has("after") && createLink({ view: "sessions", ...filter }, "First page"),
        page.next && createLink({ view: "sessions", ...filter, after: page.next }, "Next page"))),
  ];
}
