import type { PathConfig } from "../engine-module.js";
import type { Role, RouteProtocol } from "../types.js";

/**
 * The peer connections of a path, in the order of their descriptions. A peer connection sends on one candidate
 * pair, so each is one route. Only a relay path between two browsers has more than the first.
 *
 * - primary: the pair that ICE prefers.
 * - stream: TCP or TLS to the relay at both ends.
 * - alternate: UDP from another interface of the field peer than the one that ICE prefers.
 */
export const CONNECTION_KINDS = ["primary", "stream", "alternate"] as const;
export type ConnectionKind = (typeof CONNECTION_KINDS)[number];

export function getUrlProtocol(url: string): RouteProtocol {
  if (url.startsWith("turns:")) return "tls";
  return url.endsWith("transport=tcp") ? "tcp" : "udp";
}

function isStreamUrl(url: string): boolean {
  return getUrlProtocol(url) !== "udp";
}

function selectUrls(role: Role, path: PathConfig, kind: ConnectionKind, isOnlyConnection: boolean): string[] {
  const streamUrls = path.serverUrls.filter(isStreamUrl);
  const udpUrls = path.serverUrls.filter((url: string): boolean => !isStreamUrl(url));
  if (kind !== "primary") return kind === "stream" ? streamUrls : udpUrls;
  if (path.kind === "direct" || role === "expert") return path.serverUrls;
  // The field peer sends to the expert's allocation from its own address, unless its network blocks UDP. It asks
  // the relay for that address, because Firefox pairs a relayed candidate with no private one.
  const stunUrls = udpUrls.map((url: string): string => url.replace(/^turn:([^?]*).*/, "stun:$1"));
  return isOnlyConnection ? [...stunUrls, ...streamUrls] : stunUrls;
}

export function buildConfiguration(
  role: Role,
  path: PathConfig,
  kind: ConnectionKind,
  isOnlyConnection: boolean,
): RTCConfiguration {
  const urls = selectUrls(role, path, kind, isOnlyConnection);
  return {
    bundlePolicy: "max-bundle",
    iceTransportPolicy: path.kind === "relay" && (role === "expert" || kind !== "primary") ? "relay" : "all",
    iceServers: urls.length > 0 ? [{ urls, username: path.username, credential: path.password }] : [],
  };
}
