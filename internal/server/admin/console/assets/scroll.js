// Keeps the scroll position of each history entry. The browser would restore it before the view has loaded.

history.scrollRestoration = "manual";
const positions = new Map();
// The ID of the entry whose view is shown, or undefined while one loads.
let shownEntryID;

addEventListener("scroll", () => positions.set(shownEntryID, scrollY));

export function suspendScrollTracking() {
  shownEntryID = undefined;
}

/** Scrolls only for the first view of the current entry. */
export function restoreScrollPosition() {
  if (shownEntryID !== undefined) return;
  shownEntryID = history.state ?? Math.random();
  history.replaceState(shownEntryID, "");
  scrollTo(0, positions.get(shownEntryID) ?? 0);
}
