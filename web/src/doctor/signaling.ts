import { fetchEndpoints, formatEndpointsUrl, formatNodeUrl, type Endpoints } from "./endpoints.js";
import { gatherCandidates, hasLookupError } from "./gathering.js";
import type { NetworkCheck } from "./types.js";

/** The failed request has left the resolver's answer in the cache. */
const LOOKUP_TIMEOUT_MS = 1500;

function openSocket(nodeUrl: string, signal: AbortSignal): Promise<boolean> {
  const socket = new WebSocket(formatNodeUrl(nodeUrl, "ws", "/v1/session"));
  const { promise, resolve } = Promise.withResolvers<boolean>();
  socket.onopen = (): void => resolve(true);
  socket.onclose = (): void => resolve(false);
  signal.addEventListener("abort", (): void => resolve(false));
  return promise.finally((): void => socket.close());
}

/** A failed request does not tell its cause, but the ICE agent reports a failed lookup. */
async function explainFailure(check: NetworkCheck): Promise<NetworkCheck> {
  const { hostname } = new URL(check.target);
  const isName = /^[^[]*[a-z][^.]*$/.test(hostname);
  return isName && hasLookupError(await gatherCandidates([`stun:${hostname}`], AbortSignal.timeout(LOOKUP_TIMEOUT_MS)))
    ? { ...check, kind: "lookup", target: hostname, protocol: "", detail: "the name was not found" }
    : { ...check, detail: "no answer, or a certificate that is not trusted" };
}

/** The TCP handshake is too short behind a proxy, and Firefox understates the request, so the longer one counts. */
function readRoundTrip(url: string): number | null {
  const timing = performance.getEntriesByName(url).at(-1) as PerformanceResourceTiming | undefined;
  if (!timing?.requestStart) return null;
  const handshakeMs = (timing.secureConnectionStart || timing.connectEnd) - timing.connectStart;
  return Math.round(Math.max(handshakeMs, timing.responseStart - timing.requestStart));
}

/** Tries a request and a WebSocket. `onEndpoints` gets the node's answer at once. */
export async function checkNode(
  nodeUrl: string,
  signal: AbortSignal,
  onEndpoints: (endpoints: Endpoints) => void,
): Promise<NetworkCheck> {
  const protocol = nodeUrl.startsWith("wss") ? "tls" : "tcp";
  const check: NetworkCheck = { kind: "signaling", target: nodeUrl, protocol, ok: false, roundTrip: null, detail: "" };
  const socketOpening = openSocket(nodeUrl, signal);
  const endpoints = await fetchEndpoints(nodeUrl, signal).catch((): undefined => undefined);
  if (endpoints) {
    onEndpoints(endpoints);
    check.roundTrip = readRoundTrip(formatEndpointsUrl(nodeUrl));
  }
  if (await socketOpening) return { ...check, ok: true };
  return endpoints ? { ...check, detail: "requests pass, but WebSockets do not" } : explainFailure(check);
}
