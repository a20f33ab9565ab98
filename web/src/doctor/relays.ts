import { getUrlProtocol } from "../paths/configuration.js";
import { findUnusableUplinks, UNUSABLE_UPLINK_DETAIL, type UnusableUplink } from "../paths/uplink-probe.js";
import { gatherCandidates, hasLookupError, isReflexive, isServerAnswer, reportsServerErrors } from "./gathering.js";
import { tryRelayedCall, type RelayedCallResult } from "./relayed-call.js";
import type { NetworkCheck } from "./types.js";

/** Allows for a second interface that is far slower than the first. */
const UPLINK_TIMEOUT_MS = 3000;
/** A relayed call of this page with itself gets this long, and CALL_ROUND_TRIP_COUNT round trips to the relay. */
const CALL_TIMEOUT_MS = 3000;
/** Five for an allocation over TLS, and two each for the permission, ICE, and two exchanges each of DTLS and SCTP. */
const CALL_ROUND_TRIP_COUNT = 20;

const CALL_FAILURE_DETAIL = "the relay answers, but a call's packets do not pass";
const CALL_REFUSAL_DETAIL = "the relay answers, but offers no test of a call";

/** Over UDP a Binding response proves the transport; over TCP and TLS, the relay's refusal to allocate does. */
async function checkRelay(turnUrl: string, signal: AbortSignal): Promise<NetworkCheck> {
  const target = turnUrl.replace(/^turns?:|\?.*/g, "");
  const protocol = getUrlProtocol(turnUrl);
  const gathering = await gatherCandidates(protocol === "udp" ? [`stun:${target}`, turnUrl] : [turnUrl], signal);
  const check: NetworkCheck = { kind: "relay", target, protocol, ok: true, roundTrip: gathering.roundTrip, detail: "" };
  if (gathering.roundTrip !== null || gathering.errors.some(isServerAnswer)) return check;
  if (hasLookupError(gathering)) {
    return {
      ...check,
      kind: "lookup",
      target: target.replace(/:\d+$/, ""),
      ok: false,
      detail: "the name was not found",
    };
  }
  if (protocol !== "udp" && !reportsServerErrors()) {
    return { ...check, ok: null, detail: "this browser does not report the relay's answer" };
  }
  return { ...check, ok: false, detail: "no answer" };
}

/** Compares the public addresses at which the relays that answered over UDP see one socket. */
async function checkNat(targets: string[], signal: AbortSignal): Promise<NetworkCheck[]> {
  const { candidates } = await gatherCandidates(
    targets.map((target: string): string => `stun:${target}`),
    signal,
  );
  const reflexive = candidates.filter(isReflexive);
  const sockets = new Set(
    reflexive.map(({ candidate }: RTCIceCandidate): string => candidate.replace(/.* raddr /, "")),
  );
  const addresses = new Set(reflexive.map(({ address }: RTCIceCandidate): string | null => address));
  const mappings = new Set(reflexive.map(({ address, port }: RTCIceCandidate): string => [address, port].join()));
  if (mappings.size === 0) return [];
  let detail = targets.length > 1 ? "the same mapping for every destination" : "its type needs a second relay to tell";
  if (mappings.size > sockets.size) detail = "symmetric, so most calls use a relay";
  return [{ kind: "nat", target: [...addresses].join(", "), protocol: "udp", ok: true, roundTrip: null, detail }];
}

/** Returns a failed check for each interface from which none of `targets` answers. */
async function checkOtherUplinks(targets: string[], signal: AbortSignal): Promise<NetworkCheck[]> {
  const unusable = await findUnusableUplinks(
    targets.map((target: string): string => `stun:${target}`),
    signal,
  );
  return unusable.map(({ address: target }: UnusableUplink): NetworkCheck => ({
    kind: "uplink",
    target,
    protocol: "",
    ok: false,
    roundTrip: null,
    detail: UNUSABLE_UPLINK_DETAIL,
  }));
}

/**
 * Amends `checks`, those of `turnUrls`, by what a call needs: a firewall may pass STUN and nothing else. The first
 * transport that answers is tried alone, to spare a running call, and the others only if it fails.
 */
async function verifyRelays(turnUrls: string[], checks: NetworkCheck[], roundTripMs: number): Promise<NetworkCheck[]> {
  const results = new Map<NetworkCheck, RelayedCallResult>();
  const verifyCheck = async (check: NetworkCheck): Promise<void> => {
    const signal = AbortSignal.timeout(Math.round(CALL_TIMEOUT_MS + CALL_ROUND_TRIP_COUNT * roundTripMs));
    results.set(check, await tryRelayedCall(turnUrls[checks.indexOf(check)] ?? "", signal));
  };
  const [first, ...others] = checks.filter(({ ok }: NetworkCheck): boolean => ok !== false);
  if (first) await verifyCheck(first);
  if (first && results.get(first) === "failed") await Promise.all(others.map(verifyCheck));
  return checks.map((check: NetworkCheck): NetworkCheck => {
    const result = results.get(check);
    if (result === "passed") return { ...check, ok: true, detail: "" };
    if (result === "refused" && check.ok) return { ...check, detail: CALL_REFUSAL_DETAIL };
    return result === "failed" ? { ...check, ok: false, detail: check.ok ? CALL_FAILURE_DETAIL : "no answer" } : check;
  });
}

/** `nodeRoundTripMs` stands in for the round trip to a relay that does not answer over UDP. */
export async function checkRelays(
  urls: string[],
  signal: AbortSignal,
  nodeRoundTripMs: number,
): Promise<NetworkCheck[]> {
  const turnUrls = urls.filter((url: string): boolean => url.startsWith("turn"));
  const checks = await Promise.all(turnUrls.map((url: string): Promise<NetworkCheck> => checkRelay(url, signal)));
  const udpChecks = checks.filter(({ ok, protocol }: NetworkCheck): boolean => ok === true && protocol === "udp");
  const roundTripMs = Math.max(0, ...udpChecks.map(({ roundTrip }: NetworkCheck): number => roundTrip ?? 0));
  const timeoutMs = 1000 + 2 * roundTripMs;
  const targets = udpChecks.map(({ target }: NetworkCheck): string => target);
  const results = await Promise.all([
    verifyRelays(turnUrls, checks, roundTripMs || nodeRoundTripMs),
    checkNat(targets, AbortSignal.timeout(timeoutMs)),
    checkOtherUplinks(targets, AbortSignal.timeout(timeoutMs + UPLINK_TIMEOUT_MS)),
  ]);
  return results.flat();
}
