import { getUrlProtocol } from "../paths/configuration.js";
import { findUnusableUplinks, UNUSABLE_UPLINK_DETAIL, type UnusableUplink } from "../paths/uplink-probe.js";
import { gatherCandidates, hasLookupError, isReflexive, isServerAnswer } from "./gathering.js";
import type { NetworkCheck } from "./types.js";

/** Allows for a second interface that is far slower than the first. */
const UPLINK_TIMEOUT_MS = 3000;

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
  if (protocol !== "udp" && !("onicecandidateerror" in RTCPeerConnection.prototype)) {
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

export async function checkRelays(urls: string[], signal: AbortSignal): Promise<NetworkCheck[]> {
  const turnUrls = urls.filter((url: string): boolean => url.startsWith("turn"));
  const checks = await Promise.all(turnUrls.map((url: string): Promise<NetworkCheck> => checkRelay(url, signal)));
  const udpChecks = checks.filter(({ ok, protocol }: NetworkCheck): boolean => ok === true && protocol === "udp");
  const timeoutMs = 1000 + 2 * Math.max(0, ...udpChecks.map(({ roundTrip }: NetworkCheck): number => roundTrip ?? 0));
  const targets = udpChecks.map(({ target }: NetworkCheck): string => target);
  const laterChecks = await Promise.all([
    checkNat(targets, AbortSignal.timeout(timeoutMs)),
    checkOtherUplinks(targets, AbortSignal.timeout(timeoutMs + UPLINK_TIMEOUT_MS)),
  ]);
  return [...checks, ...laterChecks.flat()];
}
