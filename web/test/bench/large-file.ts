import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFile } from "node:fs/promises";
import { computeDigest, createRandomFile, readProbe, startCall } from "../support/call.js";
import { Environment } from "../support/environment.js";
import type { LinkProfile } from "../support/network.js";
import { waitUntil } from "../support/process.js";

const LOCAL_NETWORK: LinkProfile = { delayMs: 1, lossRatio: 0, bitrate: 500e6, queueMs: 50 };
const TRANSFER_TIMEOUT_MS = 3_600_000;
const FILE_NAME = "large.bin";

/** Returns the anonymous resident memory of all processes in a namespace, in MiB. */
async function measureMemory(namespace: string): Promise<number> {
  let totalKib = 0;
  for (const processId of execFileSync("ip", ["netns", "pids", namespace], { encoding: "utf8" }).trim().split("\n")) {
    const status = await readFile(`/proc/${processId}/status`, "utf8").catch((): string => "");
    totalKib += Number(/RssAnon:\s*(\d+)/.exec(status)?.[1] ?? 0);
  }
  return Math.round(totalKib / 1024);
}

/** Sends one file beside live video, checks the download's digest, and prints time and memory. */
export function transferLargeFile(sizeMib: string = "2048"): Promise<void> {
  return Environment.run(async (environment: Environment): Promise<void> => {
    const path = createRandomFile(environment, FILE_NAME, Number(sizeMib) * 2 ** 20);
    const { field, expert } = await startCall(environment);
    const peakMib = { field: 0, expert: 0 };
    const sampleMemory = async (): Promise<void> => {
      for (const role of ["field", "expert"] as const) {
        peakMib[role] = Math.max(peakMib[role], await measureMemory(environment.network.getNamespace(role)));
      }
    };
    await sampleMemory();
    console.log("memory before, MiB:", peakMib);
    const startTime = Date.now();
    await field.sendFile(path);
    for (const state of ["active", "completed"] as const) {
      const hasState = async (): Promise<boolean> => {
        await sampleMemory();
        return expert.findTransfer(FILE_NAME, state).isVisible();
      };
      await waitUntil(`the transfer is ${state}`, hasState, TRANSFER_TIMEOUT_MS);
      console.log(`${state} after ${(Date.now() - startTime) / 1000} s; peak memory, MiB:`, peakMib);
    }
    assert.equal(await expert.downloadDigest(FILE_NAME), await computeDigest(path));
    console.log(`the download is identical; ${(await readProbe(expert.page)).statuses.length} status changes, the join included`);
  }, LOCAL_NETWORK);
}
