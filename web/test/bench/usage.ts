import { execFile } from "node:child_process";
import { readFile } from "node:fs/promises";
import { cpus } from "node:os";
import { promisify } from "node:util";
import type { Role } from "../../src/index.js";
import type { Network } from "../support/network.js";
import type { Usage } from "./trial-log.js";

const TICKS_PER_SECOND = 100;
let confinedBrowserCount = 0;

function parseCpuSeconds(stat: string): number {
  const [userTicks, systemTicks] = stat.slice(stat.lastIndexOf(")")).split(" ").slice(12);
  return (Number(userTicks) + Number(systemTicks)) / TICKS_PER_SECOND;
}

async function readCpuSeconds(network: Network, role: Role): Promise<number> {
  let total = 0;
  for (const processId of await network.listProcessIds(role)) {
    total += await readFile(`/proc/${processId}/stat`, "utf8").then(parseCpuSeconds, (): number => 0);
  }
  return total;
}

async function readUsage(network: Network): Promise<Usage> {
  const [firstLinkBytes = 0, secondLinkBytes = 0] = await network.readUplinkBytes();
  let [machineIdleMs, machineTotalMs] = [0, 0];
  for (const { times } of cpus()) {
    machineIdleMs += times.idle;
    machineTotalMs += times.idle + times.user + times.nice + times.sys + times.irq;
  }
  const fieldCpuSeconds = await readCpuSeconds(network, "field");
  const expertCpuSeconds = await readCpuSeconds(network, "expert");
  return { fieldCpuSeconds, expertCpuSeconds, firstLinkBytes, secondLinkBytes, machineIdleMs, machineTotalMs };
}

/** The result returns the usage since this call. */
export async function startUsageMeter(network: Network): Promise<() => Promise<Usage>> {
  const initial = await readUsage(network);
  return async (): Promise<Usage> => {
    const usage = await readUsage(network);
    for (const name of Object.keys(usage) as (keyof Usage)[]) usage[name] -= initial[name];
    return usage;
  };
}

async function listAllowedCores(): Promise<number[]> {
  const ranges = /Cpus_allowed_list:\s*(\S+)/.exec(await readFile("/proc/self/status", "utf8"))?.[1] ?? "0";
  return ranges.split(",").flatMap((range: string): number[] => {
    const [first = 0, last = first] = range.split("-").map(Number);
    return Array.from({ length: last - first + 1 }, (_: unknown, index: number): number => first + index);
  });
}

export async function confineToOneCore(network: Network, role: Role): Promise<void> {
  const cores = await listAllowedCores();
  const coreIndex = String(cores[confinedBrowserCount++ % cores.length]);
  for (const processId of await network.listProcessIds(role)) {
    await promisify(execFile)("taskset", ["--all-tasks", "--pid", "--cpu-list", coreIndex, String(processId)]);
  }
}
