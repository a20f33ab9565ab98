import { rmSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { createRandomFile, startCall, waitUntilHealthy, type Call } from "../support/call.js";
import { Environment } from "../support/environment.js";
import { buildBlackout, DIRECT_ROUTE_LOST, NEW_ADDRESS, UDP_BLOCKED } from "../support/faults.js";
import type { Fault } from "../support/faults.js";
import { CELLULAR } from "../support/network.js";
import { createMemoryPrinter, MEMORY_OPTIONS } from "./memory.js";

const SAMPLE_INTERVAL_MS = 30_000;
/** Each cycle has one fault and one file. */
const SAMPLES_PER_CYCLE = 4;
const FAULTS: Fault[] = [DIRECT_ROUTE_LOST, buildBlackout(8), NEW_ADDRESS, UDP_BLOCKED];
const FAULT_DURATION_MS = 8000;
const FILE_SIZE = 5_000_000;

async function injectFault(environment: Environment, fault: Fault): Promise<void> {
  await fault.inject(environment);
  await sleep(FAULT_DURATION_MS);
  await environment.network.removeFaults();
}

async function transferFile(environment: Environment, { field, expert }: Call, name: string): Promise<void> {
  const path = createRandomFile(environment, name, FILE_SIZE);
  await field.sendFile(path);
  await expert.waitForTransfer(name, "completed");
  rmSync(path);
}

async function sampleCall(environment: Environment, sampleCount: number): Promise<void> {
  const call = await startCall(environment);
  const printMemory = await createMemoryPrinter(environment.network, call);
  const startTime = Date.now();
  for (let index = 0; index <= sampleCount; index++) {
    await sleep(Math.max(startTime + index * SAMPLE_INTERVAL_MS - Date.now(), 0));
    await waitUntilHealthy(call);
    await printMemory({ visibility: await call.expert.page.evaluate((): string => document.visibilityState) });
    for (const role of ["field", "expert"] as const) {
      if (index === Math.round(sampleCount / 3)) await environment.openTab(role, "about:blank");
      if (index === Math.round((2 * sampleCount) / 3)) await call[role].page.bringToFront();
    }
    const cycle = Math.floor(index / SAMPLES_PER_CYCLE);
    if (index % SAMPLES_PER_CYCLE === 1) await injectFault(environment, FAULTS[cycle % FAULTS.length] as Fault);
    if (index % SAMPLES_PER_CYCLE === 3) await transferFile(environment, call, `file-${cycle}.bin`);
  }
}

/** Prints the memory of a call with a fault and a file every 2 minutes. Both tabs are hidden in its middle third. */
export function runLongCall(minutes: string = "60"): Promise<void> {
  const sampleCount = Math.round((60_000 * Number(minutes)) / SAMPLE_INTERVAL_MS);
  return Environment.run((environment: Environment): Promise<void> => sampleCall(environment, sampleCount), {
    links: [{ ...CELLULAR, lossRatio: 0.01 }],
    ...MEMORY_OPTIONS,
  });
}
