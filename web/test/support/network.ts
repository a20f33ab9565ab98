// An isolated Internet. Each peer has a private address behind a NAT that drops unsolicited packets.
//
//   field ==(shaped links)== carrier -- servers -- office -- expert
//   10.1.N.2                 NAT        203.0.113.N  NAT     10.2.0.2

import { Namespaces, type Host } from "./namespaces.js";
import { waitUntil, type NamespaceProcess } from "./process.js";

/** Reserved ranges that stand for public addresses here. */
const NAT_NETWORK = "198.18.0.0/15";
const OFFICE_ADDRESS = "198.18.2.1";
export const PUBLIC_NETWORKS: string[] = [NAT_NETWORK, "203.0.113.0/24"];

export const SERVER_ADDRESSES = {
  "signaling-1.example.test": "203.0.113.1",
  "signaling-2.example.test": "203.0.113.2",
  "signaling-3.example.test": "203.0.113.3",
  "relay.example.test": "203.0.113.4",
  "relay-2.example.test": "203.0.113.5",
  "relay-3.example.test": "203.0.113.6",
} as const;

/** A start and an end, in milliseconds since the link's first packet. */
export type Interval = [number, number];

/** Each value applies to each direction. See linkOptions in internal/harness/testbed. */
export interface LinkProfile {
  delayMs: number;
  lossRatio: number;
  bitrate: number;
  queueMs: number;
  seed?: number;
  /** The uplink's trace and the downlink's. */
  traceFiles?: [string, string];
  traceOffsetMs?: number;
  outages?: [Interval[], Interval[]];
  pauses?: Interval[];
  jitterMs?: number;
}

export const CELLULAR: LinkProfile = { delayMs: 30, lossRatio: 0, bitrate: 10e6, queueMs: 100 };
export const SATELLITE: LinkProfile = { delayMs: 300, lossRatio: 0, bitrate: 10e6, queueMs: 200 };

export interface NetworkOptions {
  /** The field peer's links. The first has the default route. */
  links?: LinkProfile[];
  /** Gives every flow a random public port, so that no direct route exists. */
  symmetricNat?: boolean;
  /** Adds the rule that docs/browser.md requires on Linux for a second interface. Phones need none. */
  sourceRouting?: boolean;
}

export class Network extends Namespaces {
  private readonly links: NamespaceProcess[] = [];
  private rebindCount: number = 0;
  private addressChangeCount: number = 0;

  constructor(
    directory: string,
    private readonly options: NetworkOptions,
  ) {
    super(directory);
  }

  async connectHosts(testbedPath: string): Promise<void> {
    await this.createNamespaces(SERVER_ADDRESSES);
    for (const [index, profile] of (this.options.links ?? [CELLULAR]).entries()) {
      const [device, gatewayDevice] = [`eth${index}`, `lan${index}`];
      const link = this.startProcess("carrier", [
        testbedPath,
        "link",
        JSON.stringify({ ...profile, devices: [device, gatewayDevice] }),
      ]);
      this.links.push(link);
      await link.waitForEvent("ready");
      await this.runScript("carrier", `ip link set ${device} netns ${this.getNamespace("field")}`);
      await this.configureSubnet("field", "carrier", gatewayDevice, `10.1.${index}`, index);
    }
    for (const [host, gateway, gatewayDevice, subnet] of [
      ["expert", "office", "lan0", "10.2.0"],
      ["carrier", "servers", "carrier", "198.19.1"],
      ["office", "servers", "office", "198.19.2"],
    ] as const) {
      await this.runScript(
        gateway,
        `ip link add name ${gatewayDevice} type veth peer name eth0 netns ${this.getNamespace(host)}`,
      );
      await this.configureSubnet(host, gateway, gatewayDevice, subnet, 0);
    }
    await this.runScript(
      "servers",
      "ip route add 198.18.1.0/24 via 198.19.1.2",
      "ip route add 198.18.2.0/24 via 198.19.2.2",
      // The NAT drops these silently, as the Internet does. A blackhole route would fail the send call.
      "ip route add default via 198.19.2.2",
      ...Object.values(SERVER_ADDRESSES).map((address: string): string => `ip address add ${address}/32 dev office`),
    );
    await this.translateAddresses("office", [OFFICE_ADDRESS]);
    await this.translateFieldAddresses();
    // Linux marks a new interface as running up to a second after it is set up, and programs ignore it until then.
    for (const host of ["field", "expert"] as const) {
      await waitUntil(
        `the interfaces of ${host} are running`,
        async (): Promise<boolean> => !(await this.runScript(host, "ip link show up")).includes("NO-CARRIER"),
      );
    }
  }

  /** A link that is down loses every packet, while its interface stays up. */
  setLinkState(state: "down" | "up", linkIndex: number = 0): void {
    this.links[linkIndex]?.sendCommand(state);
  }

  /** Removes the address and the routes of the field peer's interface `linkIndex`, as the system does when it loses its network. */
  async disconnectFieldInterface(linkIndex: number): Promise<void> {
    await this.runScript("field", `ip address flush dev eth${linkIndex}`);
  }

  /** Returns the bytes that each link has delivered from the field peer. */
  async readUplinkBytes(): Promise<number[]> {
    return (await this.runScript("carrier", "cat /sys/class/net/lan*/statistics/rx_bytes"))
      .trim()
      .split("\n")
      .map(Number);
  }

  /** Drops the field peer's packets, in both directions, that match an nftables expression. */
  dropPackets(expression: string = ""): Promise<void> {
    return this.addFaultRules(`${expression} drop`);
  }

  /** Like dropPackets, but only between the two peers. */
  dropDirectPackets(expression: string = ""): Promise<void> {
    return this.addFaultRules(
      `ip daddr ${NAT_NETWORK} ${expression} drop`,
      `ip saddr ${NAT_NETWORK} ${expression} drop`,
    );
  }

  /** Adds nftables rules for the packets that the field peer's NAT forwards. */
  async addFaultRules(...rules: string[]): Promise<void> {
    await this.runScript(
      "carrier",
      `nft 'table ip fault { chain forward { type filter hook forward priority 0; ${rules.join("; ")}; }; }'`,
    );
  }

  async removeFaults(): Promise<void> {
    for (const link of this.links) link.sendCommand("up");
    await this.runScript("carrier", "nft 'table ip fault; delete table ip fault'");
  }

  /** Gives the field peer's NAT new mappings and public addresses. The peer's sockets stay valid. */
  rebindNat(): Promise<void> {
    this.rebindCount++;
    return this.translateFieldAddresses();
  }

  /** Replaces the address of the field peer's interface `linkIndex`, which invalidates its sockets. */
  async replaceFieldAddress(linkIndex: number = 0): Promise<void> {
    const subnet = `10.1.${linkIndex}`;
    await this.runScript(
      "field",
      `ip address flush dev eth${linkIndex}`,
      `ip address add ${subnet}.${2 + ++this.addressChangeCount}/24 dev eth${linkIndex}`,
      `ip route replace default via ${subnet}.1 metric ${linkIndex}`,
      ...(linkIndex > 0 && this.options.sourceRouting
        ? [`ip route replace default via ${subnet}.1 table ${linkIndex}`]
        : []),
    );
  }

  /** Connects the expert through a new interface with another public address, and removes the address of its first one. */
  async replaceExpertInterface(): Promise<void> {
    await this.runScript(
      "office",
      `ip link add name lan1 type veth peer name eth1 netns ${this.getNamespace("expert")}`,
    );
    await this.translateAddresses("office", [OFFICE_ADDRESS, "198.18.2.2"]);
    await this.configureSubnet("expert", "office", "lan1", "10.2.1", 1);
    await this.runScript("expert", "ip address flush dev eth0");
  }

  /** Gives both NATs new mappings and public addresses. The peers' sockets stay valid. */
  async rebindBothNats(): Promise<void> {
    await Promise.all([this.rebindNat(), this.translateAddresses("office", [`198.18.2.${1 + this.rebindCount}`])]);
  }

  private async configureSubnet(
    host: Host,
    gateway: Host,
    gatewayDevice: string,
    subnet: string,
    index: number,
  ): Promise<void> {
    // A link-local address that appears later would make Chromium abort its requests.
    const configureDevice = (device: string, address: string): string =>
      `ip link set dev ${device} addrgenmode none txqueuelen 10000; ip address add ${address}/24 dev ${device}; ip link set dev ${device} up`;
    await this.runScript(gateway, configureDevice(gatewayDevice, `${subnet}.1`), "sysctl -qw net.ipv4.ip_forward=1");
    await this.runScript(
      host,
      configureDevice(`eth${index}`, `${subnet}.2`),
      `ip route add default via ${subnet}.1 metric ${index}`,
    );
    if (index > 0 && this.options.sourceRouting)
      await this.runScript(
        host,
        `ip rule add from ${subnet}.0/24 table ${index}`,
        `ip route add default via ${subnet}.1 table ${index}`,
      );
  }

  private translateFieldAddresses(): Promise<void> {
    const firstOctet = 1 + this.rebindCount * this.links.length;
    return this.translateAddresses(
      "carrier",
      [...this.links.keys()].map((index: number): string => `198.18.1.${firstOctet + index}`),
    );
  }

  /** Replaces the NAT of `gateway`. A new connection tracking zone has none of the earlier mappings. */
  private async translateAddresses(gateway: Host, publicAddresses: string[]): Promise<void> {
    const flag = this.options.symmetricNat ? "fully-random" : "";
    const rules = publicAddresses.map(
      (address: string, index: number): string => `iifname lan${index} snat to ${address} ${flag};`,
    );
    await this.runScript(
      gateway,
      `nft 'table ip nat; delete table ip nat; table ip nat {
      chain tracking { type filter hook prerouting priority raw; ct zone set ${this.rebindCount}; };
      chain unsolicited { type filter hook forward priority 0; iifname eth0 ct state new,invalid drop; };
      chain translation { type nat hook postrouting priority srcnat; ${rules.join(" ")} }; }'`,
    );
  }
}
