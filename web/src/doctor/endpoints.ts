import type { TokenStatus } from "./types.js";

/** The JSON of wire.Endpoints. */
export interface Endpoints {
  node_urls: string[] | null;
  relays: { urls: string[] }[] | null;
  registry_available?: boolean;
  unix_ms: number;
  token_status?: TokenStatus;
}

/** Returns `nodeUrl` with the given scheme family and path. */
export function formatNodeUrl(nodeUrl: string, scheme: "http" | "ws", path: string): string {
  // A fragment names the node's region, which only the engine reads.
  return nodeUrl
    .replace(/#.*/, "")
    .replace(/^(ws|http)/, scheme)
    .replace(/(\/v1\/session)?\/?$/, path);
}

export function formatEndpointsUrl(nodeUrl: string): string {
  return new URL(formatNodeUrl(nodeUrl, "http", "/v1/endpoints")).href;
}

export async function fetchEndpoints(nodeUrl: string, signal: AbortSignal, token?: string): Promise<Endpoints> {
  const headers = token ? { Authorization: `Bearer ${token}` } : undefined;
  const response = await fetch(formatEndpointsUrl(nodeUrl), { headers, signal, cache: "no-store" });
  if (!response.ok) throw new Error(`HTTP status ${response.status}`);
  return (await response.json()) as Endpoints;
}
