import { execFile } from "node:child_process";
import { randomBytes } from "node:crypto";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { promisify } from "node:util";
import { NamespaceProcess } from "./process.js";

const HOSTS = ["field", "carrier", "servers", "office", "expert"] as const;
export type Host = (typeof HOSTS)[number];

async function runIp(...words: string[]): Promise<string> {
  return (await promisify(execFile)("ip", words)).stdout;
}

function parseIds(text: string): number[] {
  return (text.match(/\d+/g) ?? []).map(Number);
}

/** One network namespace for each host. None has a route to the machine's own network. */
export class Namespaces {
  private readonly prefix: string = `galewright-${randomBytes(4).toString("hex")}`;

  constructor(private readonly directory: string) {}

  /** `addresses` maps the names that programs can resolve. Chromium's ICE agent adds a final dot. */
  protected async createNamespaces(addresses: Record<string, string>): Promise<void> {
    const entries = Object.entries({ localhost: "127.0.0.1", ...addresses });
    writeFileSync(
      join(this.directory, "hosts"),
      entries.map(([name, address]: [string, string]): string => `${address} ${name} ${name}.\n`).join(""),
    );
    writeFileSync(join(this.directory, "resolv.conf"), "nameserver 127.0.0.1\n");
    for (const host of HOSTS) {
      await runIp("netns", "add", this.getNamespace(host));
      await this.runScript(
        host,
        "ip link set lo up",
        // Loose filtering is the default of systemd. The carrier's router drops a source that is foreign to the link.
        `sysctl -qw net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.default.rp_filter=${host === "carrier" ? 1 : 2}`,
      );
    }
  }

  getNamespace(host: Host): string {
    return `${this.prefix}-${host}`;
  }

  /** Returns the words to put before a command. `ip netns exec` keeps the mounts private to that command. */
  getCommandPrefix(host: Host): string[] {
    const script = 'for name in hosts resolv.conf; do mount --bind "$0/$name" "/etc/$name"; done; exec "$@"';
    return ["ip", "netns", "exec", this.getNamespace(host), "sh", "-ec", script, this.directory];
  }

  startProcess(host: Host, command: string[]): NamespaceProcess {
    return new NamespaceProcess([...this.getCommandPrefix(host), ...command], command.slice(0, 2).join(" "));
  }

  /** Runs shell commands and returns their output. */
  runScript(host: Host, ...lines: string[]): Promise<string> {
    return runIp("netns", "exec", this.getNamespace(host), "sh", "-ec", lines.join("\n"));
  }

  /** Includes descendants, because Firefox gives its content processes network namespaces of their own. */
  async listProcessIds(host: Host): Promise<number[]> {
    const processIds = new Set(parseIds(await runIp("netns", "pids", this.getNamespace(host))));
    const { stdout } = await promisify(execFile)("ps", ["-e", "-o", "pid=,ppid="]);
    const processes = stdout.split("\n").map(parseIds);
    for (const processId of processIds) {
      for (const [childId = 0, parentId] of processes) if (parentId === processId) processIds.add(childId);
    }
    return [...processIds];
  }

  async killProcesses(host: Host, signal: NodeJS.Signals = "SIGKILL"): Promise<void> {
    for (const processId of await this.listProcessIds(host)) {
      try {
        process.kill(processId, signal);
      } catch {
        // It ended with its parent.
      }
    }
  }

  /** Kills every process in the namespaces and deletes them. */
  async close(): Promise<void> {
    const deleteNamespace = async (host: Host): Promise<void> => {
      await this.killProcesses(host);
      await runIp("netns", "delete", this.getNamespace(host));
    };
    await Promise.allSettled(HOSTS.map(deleteNamespace));
  }
}
