import assert from "node:assert/strict";
import { describe, test, type TestContext } from "node:test";
import type { Probe } from "../pages/probe.js";
import { readProbe, startCall, waitUntilHealthy, type Call } from "../support/call.js";
import { Environment, PARALLEL } from "../support/environment.js";
import { FAULTS, measureFreeze, waitForFreshVideo, type Fault } from "../support/faults.js";

/** The promised time from a stall to its report. */
const DETECTION_LIMIT_MS = 2000;

function assertFreezesAreReported({ freshTimes, statuses }: Probe, fault: Fault, faultTime: number): void {
  const getStatus = (instant: number): string | undefined =>
    statuses.findLast(({ time }: Probe["statuses"][number]): boolean => time <= instant)?.status;
  assert.ok(getStatus(faultTime), "the page has been reloaded since the fault");
  if (fault.outageMs) assert.equal(getStatus(faultTime + DETECTION_LIMIT_MS), "recovering", fault.name);
  for (const [index, freshTime] of freshTimes.entries()) {
    const deadline = Math.max(freshTimes[index - 1] ?? 0, faultTime) + DETECTION_LIMIT_MS;
    if (freshTime > deadline)
      assert.notEqual(getStatus(deadline), "healthy", `the status ${deadline - faultTime} ms after the fault`);
  }
}

async function checkRecovery(context: TestContext, environment: Environment, call: Call, fault: Fault): Promise<void> {
  await environment.network.removeFaults();
  await waitUntilHealthy(call, fault.remainingPath && "direct");
  const { faultTime, excessFreezeMs } = await measureFreeze(environment, call.expert.page, fault);
  await waitUntilHealthy(call, fault.remainingPath);
  await Promise.all([call.expert.waitForSound(), call.field.waitForSound()]);
  context.diagnostic(`${fault.name}: excess freeze ${excessFreezeMs} ms`);
  assertFreezesAreReported(await readProbe(call.expert.page), fault, faultTime);
}

void describe("recovery", PARALLEL, (): void => {
  for (const [field, expert] of [
    ["chromium", "chromium"],
    ["chromium", "firefox"],
    ["firefox", "chromium"],
  ] as const) {
    test(`a call from ${field} to ${expert} survives every fault without a reload`, (context: TestContext): Promise<void> =>
      Environment.run(
        async (environment: Environment): Promise<void> => {
          const call = await startCall(environment);
          await waitForFreshVideo(call.expert.page);
          for (const fault of FAULTS) await checkRecovery(context, environment, call, fault);
        },
        { browsers: { field, expert } },
      ));
  }
});
