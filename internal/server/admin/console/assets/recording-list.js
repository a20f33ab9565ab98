import { fetchResource } from "./api.js";
import { createBadge, createElement, createLink, createNote, createSection, createTable } from "./dom.js";
import { formatDateTime } from "./format.js";

document.addEventListener("submit", (event) => {
  if (event.target.id !== "open-recording") return;
  event.preventDefault();
  location.hash = new URLSearchParams({ recording: event.target.elements[0].value.trim() });
});

function getCallState(call) {
  if (call.ended) return "ended";
  return call.recording ? "recording" : "stopped";
}

/** Renders the recorded calls among one page of calls. */
export async function renderRecordingList(route) {
  const page = await fetchResource("calls", { after: route.get("after") ?? "" });
  return [
    createSection("Recordings",
      createElement("form", { id: "open-recording" },
        createElement("input", { placeholder: "Call ID", "aria-label": "Call ID", required: "" }), " ",
        createElement("button", {}, "Open")),
      createNote("A call leaves this list after its retention, by default an hour after its end. Its ID still opens its recording."),
      createTable(page.calls.filter((call) => call.has_recording), {
        Call: (call) => createLink({ recording: call.id }, call.id),
        State: (call) => createBadge(getCallState(call)),
        Participants: (call) => createElement("bdi", {}, call.participants.map(({ name }) => name).join(", ")),
        Created: (call) => formatDateTime(call.created_at),
      }, "No call on this page has a recording."),
      createElement("nav", { "aria-label": "Pages" },
        route.has("after") && createLink({ view: "recordings" }, "First page"),
        page.next && createLink({ view: "recordings", after: page.next }, "Next page"))),
  ];
}
