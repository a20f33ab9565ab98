import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import { computeDigest, createRandomFile, selectTransfer, startCall } from "../support/call.js";
import { Environment } from "../support/environment.js";
import type { LinkProfile } from "../support/network.js";
import { waitUntil } from "../support/process.js";
import { createMemoryPrinter, MEMORY_OPTIONS } from "./memory.js";

const LOCAL_NETWORK: LinkProfile = { delayMs: 1, lossRatio: 0, bitrate: 500e6, queueMs: 50 };
const TRANSFER_TIMEOUT_MS = 3_600_000;
const FILE_NAME = "large.bin";
const WARM_UP_MS = 30_000;
const SAMPLE_INTERVAL_MS = 3000;

function readSavedBytes(): number {
  return Number(document.querySelector("#transfers li")?.getAttribute("data-saved-bytes") ?? 0);
}

/** Sends one file beside live video, prints memory against the saved bytes, and checks the download's digest. */
export function transferLargeFile(sizeMib: string = "2048"): Promise<void> {
  return Environment.run(
    async (environment: Environment): Promise<void> => {
      const path = createRandomFile(environment, FILE_NAME, Number(sizeMib) * 2 ** 20);
      const { field, expert } = await startCall(environment);
      const printMemory = await createMemoryPrinter(environment.network, { field, expert });
      await sleep(WARM_UP_MS);
      await printMemory({ savedMib: 0 });
      await field.sendFile(path);
      const isCompleted = async (): Promise<boolean> => {
        await sleep(SAMPLE_INTERVAL_MS);
        await printMemory({ savedMib: Math.round((await expert.page.evaluate(readSavedBytes)) / 2 ** 20) });
        return (await expert.countElements(selectTransfer(FILE_NAME, "completed"))) > 0;
      };
      await waitUntil("the transfer is completed", isCompleted, TRANSFER_TIMEOUT_MS);
      assert.equal(await expert.downloadDigest(FILE_NAME), await computeDigest(path));
    },
    { ...MEMORY_OPTIONS, links: [LOCAL_NETWORK] },
  );
}
