import { checkNetwork, type NetworkCheck } from "../src/index.js";
import { createElement, findElement, handleClick, setEnabled } from "./dom.js";

const KIND_NAMES: Record<NetworkCheck["kind"], string> = {
  uplink: "Network interface",
  lookup: "Name",
  signaling: "Server",
  registry: "Call service",
  relay: "Relay",
  nat: "NAT",
};

function createCheckRow({ kind, target, protocol, ok, roundTrip, detail }: NetworkCheck): HTMLElement {
  const notes = [protocol.toUpperCase(), roundTrip !== null && `${roundTrip} ms`, detail].filter(Boolean).join(", ");
  const row = createElement("li", `${KIND_NAMES[kind]} ${target}${notes && ` (${notes})`}`);
  Object.assign(row.dataset, { kind, protocol, ok });
  return row;
}

export function showNetworkCheck(urls: string[]): void {
  const output = findElement("#network-report");
  const runCheck = async (): Promise<void> => {
    setEnabled("#check-network", false);
    output.replaceChildren(createElement("p", "Checking. This takes about 10 seconds."));
    const { ok, checks, advice } = await checkNetwork(urls).finally((): void => {
      setEnabled("#check-network", true);
      output.replaceChildren();
    });
    const hasRegistryFault = checks.some((check: NetworkCheck): boolean => check.kind === "registry" && !check.ok);
    const list = createElement("ul", "", "summary");
    list.append(...checks.map(createCheckRow));
    output.append(
      createElement(
        "strong",
        ok
          ? "Calls can work on this network."
          : hasRegistryFault
            ? "Calls cannot start now."
            : "Calls may fail on this network.",
      ),
      ...advice.map((text: string): HTMLElement => createElement("p", text)),
      list,
    );
  };
  setEnabled("#check-network", urls.length > 0);
  handleClick(findElement("#check-network"), runCheck, (): string => "This browser cannot run the network check.");
}
