import assert from "node:assert/strict";
import { computeDigest, createRandomFile, readProbe, selectTransfer, startCall } from "../support/call.js";
import { Environment } from "../support/environment.js";
import type { LinkProfile } from "../support/network.js";
import { waitUntil } from "../support/process.js";
import { measureMemory } from "./usage.js";

const LOCAL_NETWORK: LinkProfile = { delayMs: 1, lossRatio: 0, bitrate: 500e6, queueMs: 50 };
const TRANSFER_TIMEOUT_MS = 3_600_000;
const FILE_NAME = "large.bin";

/** Sends one file beside live video, checks the download's digest, and prints time and memory. */
export function transferLargeFile(sizeMib: string = "2048"): Promise<void> {
  return Environment.run(
    async (environment: Environment): Promise<void> => {
      const path = createRandomFile(environment, FILE_NAME, Number(sizeMib) * 2 ** 20);
      const { field, expert } = await startCall(environment);
      const peakMib = { field: 0, expert: 0 };
      const sampleMemory = async (): Promise<void> => {
        for (const role of ["field", "expert"] as const) {
          peakMib[role] = Math.max(peakMib[role], await measureMemory(environment.network, role));
        }
      };
      await sampleMemory();
      console.log("memory before, MiB:", peakMib);
      const startTime = Date.now();
      await field.sendFile(path);
      for (const state of ["active", "completed"] as const) {
        const hasState = async (): Promise<boolean> => {
          await sampleMemory();
          return (await expert.countElements(selectTransfer(FILE_NAME, state))) > 0;
        };
        await waitUntil(`the transfer is ${state}`, hasState, TRANSFER_TIMEOUT_MS);
        console.log(`${state} after ${(Date.now() - startTime) / 1000} s; peak memory, MiB:`, peakMib);
      }
      assert.equal(await expert.downloadDigest(FILE_NAME), await computeDigest(path));
      console.log(`the download is identical; ${(await readProbe(expert.page)).statuses.length} status changes in all`);
    },
    { links: [LOCAL_NETWORK] },
  );
}
