import { hasPassed, listAdvice } from "./advice.js";
import { formatNodeUrl, type Endpoints } from "./endpoints.js";
import { gatherCandidates } from "./gathering.js";
import { checkRelays } from "./relays.js";
import { checkNode } from "./signaling.js";
import type { NetworkCheck, NetworkReport } from "./types.js";

/** Allows for a lookup, TCP, TLS and a request at a round trip of 2 s. */
const FIRST_ANSWER_TIMEOUT_MS = 10_000;
const FIRST_ANSWER_ROUND_TRIP_COUNT = 3;
/** The later checks get this, and twice the time that the first answer took. */
const BASE_TIMEOUT_MS = 5000;

/** A browser reveals every interface only to a page that may use a camera or microphone. */
async function checkUplinks(signal: AbortSignal): Promise<NetworkCheck[]> {
  const { candidates } = await gatherCandidates([], signal);
  const addresses = new Set(
    candidates.map(({ address }: RTCIceCandidate): string => (address ?? "").replace(/.*\.local$/, "default")),
  );
  const check: NetworkCheck = { kind: "uplink", target: "", protocol: "", ok: true, roundTrip: null, detail: "" };
  if (addresses.size === 0) return [{ ...check, ok: false, detail: "no network interface is connected" }];
  return [...addresses].map((target: string): NetworkCheck => ({ ...check, target }));
}

/** An interface is first listed as connected, and may later prove unusable. */
function omitDisprovedUplinks(checks: NetworkCheck[]): NetworkCheck[] {
  const hasFailed = (address: string): boolean =>
    checks.some(({ kind, target, ok }: NetworkCheck): boolean => kind === "uplink" && target === address && !ok);
  return checks.filter(({ kind, target, ok }: NetworkCheck): boolean => kind !== "uplink" || !ok || !hasFailed(target));
}

function describeRegistry(ok: boolean): NetworkCheck {
  const detail = ok ? "" : "most of its servers are down or cut off";
  return { kind: "registry", target: "", protocol: "", ok, roundTrip: null, detail };
}

/**
 * Finds out in about 10 s which signaling nodes and relay transports this browser can reach, and what to ask the
 * site's firewall owner for. It needs no token and does not disturb a running call.
 */
export async function checkNetwork(urls: string[]): Promise<NetworkReport> {
  const startTime = performance.now();
  const firstSignal = AbortSignal.timeout(FIRST_ANSWER_TIMEOUT_MS);
  const pending = new Map<string, Promise<NetworkCheck | NetworkCheck[]>>([["uplinks", checkUplinks(firstSignal)]]);
  const startNodeChecks = (nodeUrls: string[], signal: AbortSignal): void => {
    for (const url of nodeUrls.map((nodeUrl: string): string => formatNodeUrl(nodeUrl, "ws", ""))) {
      if (!pending.has(url)) pending.set(url, checkNode(url, signal, startLaterChecks));
    }
  };
  // One node that reaches the registry is enough. An older node does not say.
  let isRegistryAvailable: boolean | undefined;
  const startLaterChecks = ({ node_urls: nodeUrls, relays, registry_available: isAvailable }: Endpoints): void => {
    if (isAvailable !== undefined) isRegistryAvailable ||= isAvailable;
    const elapsedMs = performance.now() - startTime;
    const signal = AbortSignal.timeout(Math.round(BASE_TIMEOUT_MS + 2 * elapsedMs));
    startNodeChecks(nodeUrls ?? [], signal);
    if (!relays?.length || pending.has("relays")) return;
    pending.set(
      "relays",
      checkRelays(
        relays.flatMap((relay: { urls: string[] }): string[] => relay.urls),
        signal,
        elapsedMs / FIRST_ANSWER_ROUND_TRIP_COUNT,
      ),
    );
  };
  startNodeChecks(urls, firstSignal);
  let checks: NetworkCheck[] = [];
  // The iterator also visits the checks that start meanwhile.
  for (const result of pending.values()) checks.push(...[await result].flat());
  checks = omitDisprovedUplinks(checks);
  if (isRegistryAvailable !== undefined) checks.push(describeRegistry(isRegistryAvailable));
  const ok = hasPassed(checks, "signaling") && hasPassed(checks, "relay") && isRegistryAvailable !== false;
  return { ok, checks, advice: listAdvice(checks) };
}
