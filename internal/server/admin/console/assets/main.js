// Routing and polling. The URL's fragment selects the view.

import { storeAPIKey, UnauthenticatedError } from "./api.js";
import { updateChildren } from "./dom.js";
import { renderOverview } from "./overview.js";
import { renderSession } from "./session.js";
import { renderSessionList } from "./session-list.js";

const refreshIntervalMs = 1000;
// A view older than this is greyed out, so that an old "healthy" does not look current.
const staleTimeoutMs = 3000;

const main = document.querySelector("main");
const errorBanner = document.querySelector("#error");
const signInForm = document.querySelector("#sign-in");
// Responses that belong to an earlier refresh are ignored.
let newestRefreshID = 0;
let refreshTimer, staleTimer;

function renderRoute(route) {
  if (route.has("session")) return renderSession(route.get("session"));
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

async function refreshView() {
  clearTimeout(refreshTimer);
  const refreshID = ++newestRefreshID;
  const [{ value: children, reason: error }] = await Promise.allSettled([renderRoute(readRoute())]);
  if (refreshID !== newestRefreshID) return;
  errorBanner.textContent = error?.message ?? "";
  errorBanner.hidden = !error?.message;
  signInForm.hidden = !(error instanceof UnauthenticatedError);
  main.classList.toggle("stale", Boolean(error));
  if (children) {
    updateChildren(main, children);
    clearTimeout(staleTimer);
    staleTimer = setTimeout(() => main.classList.add("stale"), staleTimeoutMs);
  }
  if (!signInForm.hidden) main.replaceChildren();
  else if (!document.hidden) refreshTimer = setTimeout(refreshView, refreshIntervalMs);
}

function addSubmitListener(form, handleValue) {
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    handleValue(form.elements[0].value.trim());
    form.reset();
  });
}

addSubmitListener(document.querySelector("#search"), (session) => {
  location.hash = new URLSearchParams({ session });
});
addSubmitListener(signInForm, (key) => {
  storeAPIKey(key);
  refreshView();
});
addEventListener("hashchange", () => {
  main.replaceChildren();
  refreshView();
});
document.addEventListener("visibilitychange", refreshView);
refreshView();
