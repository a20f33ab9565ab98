import type { Attempt, PathKind, RouteStatistics, Session, Statistics, Status } from "../src/index.js";
import { createElement, findElement, setText } from "./dom.js";

const STATISTICS_INTERVAL_MS = 1000;
const MAX_ATTEMPT_ROW_COUNT = 20;
const PATH_NAMES: Record<PathKind, string> = { direct: "Direct", relay: "Relayed" };
const UPLINK_NAMES: Record<string, string> = { wifi: "Wi-Fi", cellular: "mobile data", ethernet: "cable", vpn: "VPN" };
const ROUTE_STATES: Record<RouteStatistics["state"], string> = {
  active: "in use",
  ready: "standing by",
  impaired: "poor",
  silent: "not answering",
  unusable: "unusable, so the call cannot move to it; press Check network",
};

function describeRoute(path: PathKind, uplink: string): string {
  const [type = "", number = "0"] = uplink.split("-");
  const name = UPLINK_NAMES[type] ?? (number === "0" ? "" : `network ${number}`);
  return name ? `${PATH_NAMES[path]} over ${name}` : PATH_NAMES[path];
}

function renderStatistics({ width, height, frameRate, routes }: Statistics): void {
  const lines = width > 0 ? [`${width}×${height} at ${Math.round(frameRate)} frames/s`] : [];
  for (const { path, uplink, protocol, carrier, state, roundTrip, lossRatio, mtu } of routes) {
    const quality =
      roundTrip === null || state === "silent"
        ? ""
        : `, ${Math.round(roundTrip)} ms, ${Math.round(100 * lossRatio)}% loss, MTU ${mtu}`;
    const transport = protocol.toUpperCase() + (carrier === "channel" ? ", slower fallback" : "");
    lines.push(`${describeRoute(path, uplink)} (${transport}): ${ROUTE_STATES[state]}${quality}`);
  }
  findElement("#statistics").replaceChildren(...lines.map((line: string): HTMLElement => createElement("li", line)));
}

function appendAttempt({ epoch, step, outcome }: Attempt): void {
  const list = findElement("#attempts");
  const row = list.querySelector<HTMLElement>(`[data-epoch="${epoch}"]`) ?? document.createElement("li");
  Object.assign(row.dataset, { epoch, step, outcome });
  const text = `${new Date().toLocaleTimeString()} · ${epoch === 1 ? "join" : step}: ${outcome}`;
  row.textContent = text.replaceAll("_", " ");
  list.prepend(row);
  list.children[MAX_ATTEMPT_ROW_COUNT]?.remove();
}

/** Shows the route in use, the other routes and the recovery attempts. */
export function showConnection(session: Session): void {
  session.on("status", ({ status, path, uplink }: Status): void => {
    setText("#route", path && (status === "healthy" || status === "paused") ? describeRoute(path, uplink) : "");
  });
  session.on("attempt", appendAttempt);
  const timer = setInterval((): void => {
    session.getStatistics().then(renderStatistics, (): void => {
      clearInterval(timer);
      findElement("#statistics").replaceChildren();
    });
  }, STATISTICS_INTERVAL_MS);
}
