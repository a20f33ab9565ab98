import type { PathConfig } from "../engine-api/paths.js";
import type { Role, RouteProtocol } from "../types.js";

/**
 * The peer connections of a path, in the order of their descriptions. A peer connection sends on one candidate
 * pair, so each is one route. A direct path has only the first, and a relay path to a Go peer the first two.
 *
 * - primary: the pair that ICE prefers.
 * - stream: TCP or TLS to the relay at both ends.
 * - roaming: UDP from a socket of the field peer that follows the default route.
 * - alternate: UDP from another interface of the field peer than the one that ICE prefers.
 */
export const CONNECTION_KINDS = ["primary", "stream", "roaming", "alternate"] as const;
export type ConnectionKind = (typeof CONNECTION_KINDS)[number];

export function getUrlProtocol(url: string): RouteProtocol {
  if (url.startsWith("turns:")) return "tls";
  return url.endsWith("transport=tcp") ? "tcp" : "udp";
}

export function convertToStunUrl(url: string): string {
  return url.replace(/^turn:([^?]*).*/, "stun:$1");
}

function isStreamUrl(url: string): boolean {
  return getUrlProtocol(url) !== "udp";
}

let enforcedPolicy: RTCIceTransportPolicy | undefined;

/** A privacy setting, such as Firefox's media.peerconnection.ice.relay_only, overrides the policy of every connection. */
function isRelayEnforced(): boolean {
  if (!enforcedPolicy && "RTCPeerConnection" in globalThis) {
    const connection = new RTCPeerConnection({ iceTransportPolicy: "all" });
    enforcedPolicy = connection.getConfiguration().iceTransportPolicy;
    connection.close();
  }
  return enforcedPolicy === "relay";
}

/** Whether this end of a relay path uses no address but its allocations. */
function allocatesOnly(role: Role, kind: ConnectionKind): boolean {
  return role === "expert" || kind === "stream" || kind === "alternate" || isRelayEnforced();
}

/** The choices that an end makes for one peer connection. */
export interface ServerUse {
  /** Whether a stream connection stands by for UDP. Each TURN URL costs an allocation, so it then uses TLS alone. */
  isStandby: boolean;
  /** Whether the field peer's primary connection adds an allocation over UDP to its own addresses. */
  addsAllocation: boolean;
}

function selectUrls(role: Role, path: PathConfig, kind: ConnectionKind, use: ServerUse): string[] {
  const streamUrls = path.serverUrls.filter(isStreamUrl);
  const udpUrls = path.serverUrls.filter((url: string): boolean => !isStreamUrl(url));
  const tlsUrls = streamUrls.filter((url: string): boolean => getUrlProtocol(url) === "tls");
  if (path.kind === "direct") return path.serverUrls;
  if (kind === "stream") return use.isStandby && tlsUrls.length > 0 ? tlsUrls : streamUrls;
  const fallbackUrls = path.isRemoteBrowser ? [] : streamUrls;
  if (allocatesOnly(role, kind)) return [...udpUrls, ...fallbackUrls];
  // The field peer sends to the expert's allocation from its own address, unless its network blocks UDP. It asks
  // the relay for that address, because Firefox pairs a relayed candidate with no private one.
  const allocationUrls = kind === "primary" && use.addsAllocation ? udpUrls : [];
  return [...udpUrls.map(convertToStunUrl), ...allocationUrls, ...fallbackUrls];
}

export function buildConfiguration(
  role: Role,
  path: PathConfig,
  kind: ConnectionKind,
  use: ServerUse,
): RTCConfiguration {
  const urls = selectUrls(role, path, kind, use);
  return {
    bundlePolicy: "max-bundle",
    iceTransportPolicy: path.kind === "relay" && allocatesOnly(role, kind) ? "relay" : "all",
    iceServers: urls.length > 0 ? [{ urls, username: path.username, credential: path.password }] : [],
  };
}

export function omitStunServers(configuration: RTCConfiguration): RTCConfiguration {
  const iceServers = configuration.iceServers?.flatMap((server: RTCIceServer): RTCIceServer[] => {
    const urls = [server.urls].flat().filter((url: string): boolean => url.startsWith("turn"));
    return urls.length > 0 ? [{ ...server, urls }] : [];
  });
  return { ...configuration, iceServers };
}
