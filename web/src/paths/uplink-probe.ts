// Finds the interfaces from which this browser cannot reach the Internet, so that nobody counts on them for a failover.

import { gatherCandidates, isReflexive } from "../doctor/gathering.js";
import type { RouteStatistics } from "../types.js";
import { getNetworkId, listInterfaceCandidates } from "./candidates.js";
import { convertToStunUrl } from "./configuration.js";

/** Allows for a STUN exchange and its retransmissions on a satellite link. */
const PROBE_TIMEOUT_MS = 5000;
/** An interface can lose or gain its access without a change of address. */
const PROBE_INTERVAL_MS = 60_000;

export const UNUSABLE_UPLINK_DETAIL =
  "nothing answers on this interface, so a call cannot move to it; on Linux, the browser needs a source routing rule for it";

export interface UnusableUplink {
  /** As in `RouteStatistics.uplink`. */
  name: string;
  address: string;
}

/** Returns the interfaces on which no STUN server answers, provided that one answers on another. */
export async function findUnusableUplinks(stunUrls: string[], signal: AbortSignal): Promise<UnusableUplink[]> {
  const { candidates, networkTypes } = await gatherCandidates(stunUrls, signal);
  const getId = ({ candidate }: RTCIceCandidate): string => getNetworkId(candidate);
  const answeredIds = new Set(candidates.filter(isReflexive).map(getId));
  if (answeredIds.size === 0) return [];
  const lines = listInterfaceCandidates(candidates.map(({ candidate }: RTCIceCandidate): string => candidate));
  return candidates
    .filter((host: RTCIceCandidate): boolean => lines.includes(host.candidate) && !answeredIds.has(getId(host)))
    .map((host: RTCIceCandidate): UnusableUplink => {
      const address = host.address ?? "";
      return { name: `${networkTypes.get(address) ?? "network"}-${getId(host)}`, address };
    });
}

/** Probes the interfaces during a call. A browser with one interface sends nothing for it. */
export class UplinkMonitor {
  private stunUrls: string[] = [];
  private unusable: UnusableUplink[] = [];
  private interfaces: string = "";
  private nextProbeAt: number = 0;
  private readonly closure = new AbortController();

  /** Takes the server URLs of a path. A relay's TURN port also answers STUN. */
  setServers(urls: string[]): void {
    const udpUrls = urls.filter((url: string): boolean => /^stun:|^turn:.*transport=udp$/.test(url));
    if (udpUrls.length > 0) this.stunUrls = udpUrls.map(convertToStunUrl);
  }

  /** Takes the network IDs of the interfaces that the peer connections currently have. */
  async probeIfDue(networkIds: string[]): Promise<void> {
    const interfaces = networkIds.toSorted().join();
    if (networkIds.length < 2) this.unusable = [];
    const isDue = interfaces !== this.interfaces || performance.now() >= this.nextProbeAt;
    if (networkIds.length < 2 || !isDue || this.nextProbeAt === Infinity) return;
    [this.interfaces, this.nextProbeAt] = [interfaces, Infinity];
    const signal = AbortSignal.any([this.closure.signal, AbortSignal.timeout(PROBE_TIMEOUT_MS)]);
    this.unusable = await findUnusableUplinks(this.stunUrls, signal).catch((): UnusableUplink[] => []);
    this.nextProbeAt = performance.now() + PROBE_INTERVAL_MS;
  }

  /** Returns an entry for each unusable interface that has none among `routes`. */
  listUnusableRoutes(routes: RouteStatistics[]): RouteStatistics[] {
    return this.unusable
      .filter(({ name }: UnusableUplink): boolean =>
        routes.every(({ uplink }: RouteStatistics): boolean => uplink !== name),
      )
      .map(({ name }: UnusableUplink): RouteStatistics => ({
        ...{ path: "relay", uplink: name, cost: "unmetered", protocol: "udp", carrier: null },
        ...{ state: "unusable", detail: UNUSABLE_UPLINK_DETAIL },
        ...{ roundTrip: null, lossRatio: 1, mtu: 0, estimate: 0, sentBytes: 0, receivedBytes: 0 },
      }));
  }

  close(): void {
    this.closure.abort();
  }
}
