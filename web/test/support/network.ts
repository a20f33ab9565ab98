// Four network namespaces. Only the field peer's link is shaped, and faults are nftables rules at the router.
//
//   field ==(user-space link)== router -- expert (stateful firewall)
//                                  |
//                               servers

import { execFileSync } from "node:child_process";
import { randomBytes } from "node:crypto";
import { NamespaceProcess } from "./process.js";

const HOSTS = ["field", "expert", "servers", "router"] as const;
export type Host = (typeof HOSTS)[number];

const SUBNETS = { field: "10.1.0", expert: "10.2.0", servers: "10.3.0" } as const;
export const FIELD_ADDRESS: string = `${SUBNETS.field}.2`;
export const SERVER_ADDRESS: string = `${SUBNETS.servers}.2`;

/** Each value applies to each direction. */
export interface LinkProfile {
  delayMs: number;
  lossRatio: number;
  bitrate: number;
  queueMs: number;
}

export const CELLULAR: LinkProfile = { delayMs: 30, lossRatio: 0, bitrate: 10e6, queueMs: 100 };

export class Network {
  private readonly prefix: string = `galewright-${randomBytes(4).toString("hex")}`;
  private readonly processes: NamespaceProcess[] = [];

  constructor() {
    for (const host of HOSTS) {
      execFileSync("ip", ["netns", "add", this.getNamespace(host)]);
      this.configureHost(host, "link set lo up");
    }
  }

  async connectHosts(testbedPath: string, profile: LinkProfile): Promise<void> {
    await this.startProcess("router", [
      testbedPath,
      "link",
      JSON.stringify({ ...profile, devices: ["field", "eth0"] }),
    ]).waitForEvent("ready");
    this.configureHost("router", `link set eth0 netns ${this.getNamespace("field")}`);
    for (const host of ["field", "expert", "servers"] as const) {
      if (host !== "field")
        this.configureHost("router", `link add ${host} type veth peer name eth0 netns ${this.getNamespace(host)}`);
      const subnet = SUBNETS[host];
      this.configureHost("router", `address add ${subnet}.1/24 dev ${host}`, `link set ${host} up`);
      // A link-local address that appears later would make Chromium abort its requests.
      this.configureHost(
        host,
        "link set eth0 addrgenmode none",
        `address add ${subnet}.2/24 dev eth0`,
        "link set eth0 up",
        `route add default via ${subnet}.1`,
      );
    }
    this.runCommand("router", ["tee", "/proc/sys/net/ipv4/ip_forward"], "1");
    this.addRules("expert", "input", ['iifname "eth0" ct state new drop']);
  }

  getNamespace(host: Host): string {
    return `${this.prefix}-${host}`;
  }

  startProcess(host: Host, command: string[]): NamespaceProcess {
    const started = new NamespaceProcess(this.getNamespace(host), command);
    this.processes.push(started);
    return started;
  }

  runCommand(host: Host, command: string[], input: string = ""): string {
    return execFileSync("ip", ["netns", "exec", this.getNamespace(host), ...command], { input, encoding: "utf8" });
  }

  /** Drops the field peer's packets, in both directions, that match an nftables expression. */
  dropPackets(expression: string = ""): void {
    this.addRules("router", "forward", [`iifname "field" ${expression} drop`, `oifname "field" ${expression} drop`]);
  }

  /** Like dropPackets, but only between the two peers. */
  dropDirectPackets(expression: string = ""): void {
    this.addRules("router", "forward", [`iifname != "servers" oifname != "servers" ${expression} drop`]);
  }

  /** Gives the field peer another public address, as a carrier's NAT does. Its sockets stay valid. */
  rebindNat(): void {
    const translated = "10.9.0.2";
    this.addRules("router", "prerouting", [
      `ip daddr ${FIELD_ADDRESS} drop`,
      `ip saddr ${FIELD_ADDRESS} ip saddr set ${translated}`,
      `ip daddr ${translated} ip daddr set ${FIELD_ADDRESS}`,
    ]);
  }

  /** Replaces the address of the field peer's interface, which invalidates its sockets. */
  replaceFieldAddress(): void {
    const subnet = SUBNETS.field;
    this.configureHost(
      "field",
      "address flush dev eth0",
      `address add ${subnet}.3/24 dev eth0`,
      `route replace default via ${subnet}.1`,
    );
  }

  removeFaults(): void {
    this.runCommand("router", ["nft", "flush", "ruleset"]);
  }

  close(): void {
    for (const started of this.processes) started.kill();
    for (const host of HOSTS) execFileSync("ip", ["netns", "delete", this.getNamespace(host)]);
  }

  private configureHost(host: Host, ...commands: string[]): void {
    this.runCommand(host, ["ip", "-batch", "-"], commands.join("\n"));
  }

  private addRules(host: Host, hook: string, rules: string[]): void {
    this.runCommand(host, [
      "nft",
      `table ip test { chain ${hook} { type filter hook ${hook} priority 0; ${rules.join("; ")}; }; }`,
    ]);
  }
}
