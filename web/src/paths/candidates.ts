// ICE candidates as SDP attribute values: "foundation component protocol priority address port typ type ...".

import type { RouteFailure, RouteProperties } from "../engine-api/paths.js";
import { classifyRoute, type Metering } from "./metering.js";
import type { RouteProtocol } from "../types.js";
import { getUrlProtocol } from "./configuration.js";

const PRIORITY_INDEX = 3;
/**
 * Ranks a server-reflexive candidate just below a peer-reflexive one of the same interface. After a restart the new
 * address then outranks the old one, and Chromium does not prune it. A slow second interface, which stays
 * peer-reflexive because Chromium stops gathering once it is connected, does not outrank the first.
 */
const RANKED_PRIORITY = (110 << 24) - 1;
/** Among server-reflexive candidates a newer generation ranks higher, within the priority's lowest byte. */
const MAX_RANKED_GENERATION = 254;
const PORT_INDEX = 5;
/** The lowest port that Chromium accepts, below those that a relay allocates by default. */
const UNUSED_PORT = "1024";

interface StatisticsEntry {
  type: string;
  selected?: boolean;
  selectedCandidatePairId?: string;
  localCandidateId?: string;
  currentRoundTripTime?: number;
  relayProtocol?: RouteProtocol;
  networkType?: string;
}

/** Returns Chromium's and Safari's number for the candidate's interface, or "0". */
export function getNetworkId(candidate: string): string {
  return / network-id (\d+)/.exec(candidate)?.[1] ?? "0";
}

/** ICE prefers the lowest network cost, and then the highest priority. A higher rank is preferred. */
function getCandidateRank(candidate: string): number {
  return getPriority(candidate) - 2 ** 32 * Number(/ network-cost (\d+)/.exec(candidate)?.[1] ?? 0);
}

function getPriority(candidate: string): number {
  return Number(candidate.split(" ")[PRIORITY_INDEX]);
}

function getSelectedCandidate(connection: RTCPeerConnection): string {
  const transport: Partial<RTCIceTransport> | undefined = connection.sctp?.transport.iceTransport;
  return transport?.getSelectedCandidatePair?.()?.local.candidate ?? "";
}

/**
 * Returns the host candidates that name an interface, as those of Chromium and Safari do. It returns only IPv4, because each IPv6
 * prefix of an interface has a network ID of its own.
 */
function listInterfaceCandidates(candidates: string[]): string[] {
  return candidates.filter((candidate: string): boolean => /\.\d+ \d+ typ host .*network-id/.test(candidate));
}

/** Returns the IPv4 addresses of the host candidates. A page that may not capture gets names instead, and so none. */
export function listHostAddresses(candidates: string[]): string[] {
  return [
    ...new Set(
      candidates.flatMap((candidate: string): string[] => /[\d.]+\.\d+(?= \d+ typ host)/.exec(candidate) ?? []),
    ),
  ];
}

export function countInterfaces(candidates: string[]): number {
  return new Set(listInterfaceCandidates(candidates).map(getNetworkId)).size;
}

export function omitPreferredInterface(candidates: string[]): string[] {
  const [preferred = ""] = candidates.toSorted(
    (left: string, right: string): number => getCandidateRank(right) - getCandidateRank(left),
  );
  return candidates.filter((candidate: string): boolean => getNetworkId(candidate) !== getNetworkId(preferred));
}

/**
 * Returns a local candidate as published: without its prefix and its extensions, which name an ICE generation. If the
 * other peer learns new addresses from checks alone, it `isReplaceable`, and a host address must rank below those too.
 */
export function normalizeCandidate(candidate: string, generation: number, isReplaceable: boolean = false): string {
  const isRanked = candidate.includes(" typ srflx") || (isReplaceable && candidate.includes(" typ host"));
  const rank = RANKED_PRIORITY - Math.max(MAX_RANKED_GENERATION - generation, 0);
  const priority = isRanked ? (getPriority(candidate) % 2 ** 24) + rank : getPriority(candidate);
  return candidate
    .replace(/^candidate:| generation .*/g, "")
    .split(" ")
    .with(PRIORITY_INDEX, String(priority))
    .join(" ");
}

export function isFromServer(candidate: string): boolean {
  return !candidate.includes(" typ host");
}

export function replaceWithUnusedPort(candidate: string): string {
  return candidate.split(" ").with(PORT_INDEX, UNUSED_PORT).join(" ");
}

/** Returns a distinct candidate for each `index` at the dummy address of RFC 7600, to which no relay forwards. */
export function buildUnreachableCandidate(index: number): string {
  return `${index} 1 udp 1 192.0.0.8 ${Number(UNUSED_PORT) + (index % 2 ** 15)} typ host`;
}

export function describeFailure({ url, errorCode, errorText }: RTCPeerConnectionIceErrorEvent): RouteFailure {
  return { protocol: getUrlProtocol(url), remote: url, cause: `${errorText} (code ${errorCode})` };
}

/** Describes the selected candidate pair, if there is one. */
export async function describeRoute(
  connection: RTCPeerConnection,
): Promise<(RouteProperties & { metering: Metering }) | undefined> {
  const report = (await connection.getStats()) as ReadonlyMap<string | undefined, StatisticsEntry>;
  const entries = [...report.values()];
  const pair =
    report.get(entries.find(({ type }: StatisticsEntry): boolean => type === "transport")?.selectedCandidatePairId) ??
    entries.find(({ selected }: StatisticsEntry): boolean => selected === true);
  const local = report.get(pair?.localCandidateId);
  if (!pair || !local) return undefined;
  const networkType = local.networkType && local.networkType !== "unknown" ? local.networkType : "network";
  const candidate = getSelectedCandidate(connection);
  return {
    uplink: `${networkType}-${getNetworkId(candidate)}`,
    metering: classifyRoute(local.networkType, candidate),
    protocol: local.relayProtocol ?? "udp",
    roundTrip: 1000 * (pair.currentRoundTripTime ?? 0),
  };
}
