// A page that joins takes the call from the working tab. This keeps the call from pages that the user does not see, and
// returns it from a tab with a bad link, which can take it while no node answers.

import type { Session, Status } from "../src/index.js";

const CHANNEL_NAME = "galewright-call/refused";
/** In milliseconds since 1970. */
const PAGE_LOAD_TIME: number = Date.now();

/** A tab that has run the call did not take it with a bad link, so no hidden tab may resume it unasked. */
let hasRunCall = false;

interface Refusal extends Pick<Session, "role" | "sessionId"> {
  pageLoadTime: number;
}

/**
 * Resolves once the page is visible, or at once after a reload. A browser also loads links in hidden documents of its
 * own, as Firefox does for the thumbnails of its new-tab page.
 */
export async function waitUntilOpenedByUser(): Promise<void> {
  const [navigation] = performance.getEntriesByType("navigation") as PerformanceNavigationTiming[];
  if (navigation?.type !== "reload") await waitUntilVisible();
}

/** Must precede an automatic reload, which the next page cannot tell from the user's. */
export async function waitUntilVisible(): Promise<void> {
  while (document.hidden) {
    await new Promise((resolve: (event: Event) => void): void =>
      document.addEventListener("visibilitychange", resolve, { once: true }),
    );
  }
}

/** Tells the other tabs that this one has given up the call, because the nodes refuse its link. */
export function announceRefusal({ role, sessionId }: Session): void {
  if (hasRunCall) return;
  const channel = new BroadcastChannel(CHANNEL_NAME);
  channel.postMessage({ role, sessionId, pageLoadTime: PAGE_LOAD_TIME } satisfies Refusal);
  channel.close();
}

/** Reloads this page if the tab that has replaced it is refused, and announces a refusal of this one. */
export function watchRefusals(session: Session): void {
  let replacedTime = -Infinity;
  session.on("status", ({ status, reason }: Status): void => {
    const isWaiting = reason === "peer_absent" || reason === "connection_closed";
    hasRunCall ||= status === "healthy" || status === "paused" || isWaiting;
    if (reason === "replaced") replacedTime = Date.now();
    if (reason === "unauthorized") announceRefusal(session);
  });
  new BroadcastChannel(CHANNEL_NAME).onmessage = ({ data }: MessageEvent<Refusal>): void => {
    const isSameCall = data.role === session.role && data.sessionId === session.sessionId;
    if (isSameCall && replacedTime >= data.pageLoadTime) location.reload();
  };
}
