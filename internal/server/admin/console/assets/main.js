// Routing and polling. The URL's fragment selects the view.

import { confirmAction } from "./action.js";
import { noAnswerMessage, storeAPIKey, UnauthenticatedError } from "./api.js";
import { updateChildren } from "./dom.js";
import { formatDuration } from "./format.js";
import { renderFreezes } from "./freezes.js";
import { renderOverview } from "./overview.js";
import { renderRecording } from "./recording.js";
import { renderRecordingList } from "./recording-list.js";
import { restoreScrollPosition, suspendScrollTracking } from "./scroll.js";
import { renderSession } from "./session.js";
import { renderSessionList } from "./session-list.js";

// A view older than staleTimeoutMs is greyed out, so that an old "healthy" does not look current.
const defaultTiming = { refreshIntervalMs: 1000, staleTimeoutMs: 3000 };
// Each refresh of the freezes reads the period's records, and waits up to 4 s for a shard.
const freezeTiming = { refreshIntervalMs: 5000, staleTimeoutMs: 12_000 };

const main = document.querySelector("main");
const errorBanner = document.querySelector("#error");
const signInForm = document.querySelector("#sign-in");
const signOutButton = document.querySelector("#sign-out");
// Responses that belong to an earlier refresh are ignored.
let newestRefreshID = 0;
let refreshTimer;
// The view was received at viewReceivedAt. refreshError is that of the newest refresh.
let viewReceivedAt = 0;
let refreshError;

function renderRoute(route) {
  if (route.has("session")) return renderSession(route.get("session"));
  if (route.has("recording")) return renderRecording(route.get("recording"));
  if (route.get("view") === "recordings") return renderRecordingList(route);
  if (route.get("view") === "freezes") return renderFreezes(route);
  return route.get("view") === "sessions" ? renderSessionList(route) : renderOverview();
}

/** Returns the fragment's parameters, after moving a key out of the address bar. */
function readRoute() {
  const route = new URLSearchParams(location.hash.slice(1));
  if (route.has("key")) {
    storeAPIKey(route.get("key"));
    route.delete("key");
    history.replaceState(null, "", `#${route}`);
  }
  return route;
}

const getTiming = () => (new URLSearchParams(location.hash.slice(1)).get("view") === "freezes" ? freezeTiming : defaultTiming);

/** Shows the newest error, and the age of a view that is no longer current. */
function updateBanner() {
  const ageMs = Date.now() - viewReceivedAt;
  const isStale = main.hasChildNodes() && (Boolean(refreshError) || ageMs > getTiming().staleTimeoutMs);
  const cause = refreshError?.message ?? (isStale ? noAnswerMessage : "");
  const age = formatDuration(1000 * Math.round(ageMs / 1000));
  errorBanner.textContent = isStale ? `The data below is ${age} old. ${cause}` : cause;
  errorBanner.hidden = !cause;
  main.classList.toggle("stale", isStale);
}

async function refreshView() {
  clearTimeout(refreshTimer);
  const refreshID = ++newestRefreshID;
  const [{ value: children, reason: error }] = await Promise.allSettled([renderRoute(readRoute())]);
  if (refreshID !== newestRefreshID) return;
  refreshError = error;
  signInForm.hidden = !(error instanceof UnauthenticatedError);
  signOutButton.hidden = !signInForm.hidden;
  if (children) {
    updateChildren(main, children);
    restoreScrollPosition();
    viewReceivedAt = Date.now();
  }
  if (!signInForm.hidden) main.replaceChildren();
  else if (!document.hidden) refreshTimer = setTimeout(refreshView, getTiming().refreshIntervalMs);
  updateBanner();
}

function addSubmitListener(form, handleValue) {
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    handleValue(form.elements[0].value.trim());
    form.reset();
  });
}

addSubmitListener(document.querySelector("#search"), (search) => {
  location.hash = new URLSearchParams({ view: "sessions", search });
});
addSubmitListener(signInForm, (key) => {
  storeAPIKey(key);
  refreshView();
});
signOutButton.addEventListener("click", () => {
  storeAPIKey("");
  refreshView();
});
main.addEventListener("click", ({ target }) => {
  if (target.dataset.method) confirmAction(target, refreshView);
});
addEventListener("hashchange", () => {
  suspendScrollTracking();
  main.replaceChildren();
  refreshView();
});
document.addEventListener("visibilitychange", refreshView);
setInterval(updateBanner, defaultTiming.refreshIntervalMs / 4);
refreshView();
