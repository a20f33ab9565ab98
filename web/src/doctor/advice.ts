import type { NetworkCheck } from "./types.js";

const FIREWALL_REQUEST = "Ask the firewall owner to allow outbound";

export function hasPassed(checks: NetworkCheck[], kind: NetworkCheck["kind"]): boolean {
  return checks.some((check: NetworkCheck): boolean => check.kind === kind && check.ok === true);
}

function formatAddress({ kind, target, protocol }: NetworkCheck): string {
  if (kind !== "signaling") return target;
  const { hostname, port } = new URL(target);
  return `${hostname}:${port || (protocol === "tls" ? "443" : "80")}`;
}

/** Returns one piece of advice for each kind of failure. */
export function listAdvice(checks: NetworkCheck[]): string[] {
  const [hasNode, hasRelay] = [hasPassed(checks, "signaling"), hasPassed(checks, "relay")];
  if (!hasNode && !hasPassed(checks, "uplink")) return ["Connect this device to Wi-Fi, a cable or mobile data."];
  const listFailed = (kind: NetworkCheck["kind"], isUdp: boolean = false): string => {
    const isMatch = (check: NetworkCheck): boolean =>
      check.ok === false && check.kind === kind && (kind !== "relay" || (check.protocol === "udp") === isUdp);
    return [...new Set(checks.filter(isMatch).map(formatAddress))].join(", ");
  };
  const [names, nodes, udpRelays] = [listFailed("lookup"), listFailed("signaling"), listFailed("relay", true)];
  const streamRelays = hasRelay ? "" : listFailed("relay");
  const uplinks = listFailed("uplink");
  return [
    checks.some(({ kind, ok }: NetworkCheck): boolean => kind === "registry" && !ok)
      ? "The service has a fault that keeps calls from starting. This network is not the cause. Tell its operator."
      : "",
    uplinks &&
      `A call cannot move to the interface with the address ${uplinks}. If that is a second network, check its ` +
        'connection. On Linux, also run "ip rule add from ADDRESS table 100" and "ip route add default via GATEWAY table 100".',
    names && `Check the spelling of ${names}, and ask the firewall owner to allow DNS lookups of it.`,
    nodes && !hasNode ? "Sign in to the site's captive portal if there is one, and check this device's clock." : "",
    nodes && `${FIREWALL_REQUEST} TCP to ${nodes}, with WebSocket upgrades and without TLS inspection.`,
    udpRelays &&
      `${FIREWALL_REQUEST} UDP to ${udpRelays} and its replies. ` +
        "Without UDP, calls need a relay over TCP or TLS and have more delay.",
    streamRelays && `${FIREWALL_REQUEST} TCP to ${streamRelays}, without TLS inspection.`,
    hasNode && !hasRelay && !(names + udpRelays + streamRelays) ? "The service named no relay. Tell its operator." : "",
  ].filter(Boolean);
}
