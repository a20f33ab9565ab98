// Finds the interfaces from which this browser cannot reach the Internet, so that nobody counts on them for a failover.

import { gatherCandidates, isReflexive, type Gathering } from "../doctor/gathering.js";
import type { RouteStatistics } from "../types.js";
import { getNetworkId, listHostAddresses } from "./candidates.js";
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

function getHostAddresses({ candidates }: Pick<Gathering, "candidates">): string[] {
  return listHostAddresses(candidates.map(({ candidate }: RTCIceCandidate): string => candidate));
}

/** Returns the interfaces on which no STUN server answers, provided that one answers on another. */
export async function findUnusableUplinks(stunUrls: string[], signal: AbortSignal): Promise<UnusableUplink[]> {
  const { candidates, networkTypes } = await gatherCandidates(stunUrls, signal);
  const answeredAddresses = new Set(
    candidates.filter(isReflexive).map(({ relatedAddress }: RTCIceCandidate): string | null => relatedAddress),
  );
  const hostAddresses = getHostAddresses({ candidates });
  const silentAddresses = hostAddresses.filter((address: string): boolean => !answeredAddresses.has(address));
  if (silentAddresses.length === hostAddresses.length) return [];
  return silentAddresses.map((address: string): UnusableUplink => {
    const host = candidates.find((candidate: RTCIceCandidate): boolean => candidate.address === address);
    // Firefox numbers no interface.
    const networkId = getNetworkId(host?.candidate ?? "");
    return { name: `${networkTypes.get(address) ?? "network"}-${networkId === "0" ? address : networkId}`, address };
  });
}

/** Probes the interfaces during a call. A browser with one interface sends nothing for it. */
export class UplinkMonitor {
  private stunUrls: string[] = [];
  private unusable: UnusableUplink[] = [];
  private interfaces: string = "";
  private nextProbeAt: number = 0;
  private isProbing: boolean = false;
  private readonly closure = new AbortController();

  /** Takes the server URLs of a path. A relay's TURN port also answers STUN. */
  setServers(urls: string[]): void {
    const udpUrls = urls.filter((url: string): boolean => /^stun:|^turn:.*transport=udp$/.test(url));
    if (udpUrls.length > 0) this.stunUrls = udpUrls.map(convertToStunUrl);
  }

  /** Call it when the page begins to capture, which reveals the interfaces. */
  requestProbe(): void {
    this.nextProbeAt = 0;
  }

  /** Takes the host addresses of the peer connections. Those opened before the page could capture have none. */
  async probeIfDue(addresses: string[]): Promise<void> {
    const interfaces = addresses.toSorted().join();
    const isDue = interfaces !== this.interfaces || performance.now() >= this.nextProbeAt;
    if (!isDue || this.isProbing || this.stunUrls.length === 0) return;
    [this.interfaces, this.isProbing, this.nextProbeAt] = [interfaces, true, performance.now() + PROBE_INTERVAL_MS];
    this.unusable = await this.probeUplinks(addresses).catch((): UnusableUplink[] => []);
    this.isProbing = false;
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

  private async probeUplinks(knownAddresses: string[]): Promise<UnusableUplink[]> {
    const signal = AbortSignal.any([this.closure.signal, AbortSignal.timeout(PROBE_TIMEOUT_MS)]);
    const addresses = knownAddresses.length > 0 ? knownAddresses : getHostAddresses(await gatherCandidates([], signal));
    return addresses.length < 2 ? [] : findUnusableUplinks(this.stunUrls, signal);
  }
}
