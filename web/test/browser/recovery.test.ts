import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import type { Probe } from "../pages/probe.js";
import { CallPage, readProbe, startCall, waitUntilHealthy } from "../support/call.js";
import { Environment } from "../support/environment.js";
import { FAULTS, measureFreeze, waitForFreshVideo } from "../support/faults.js";

/** The promised time from a stall to the start of recovery. */
const DETECTION_LIMIT_MS = 2000;

for (const fault of FAULTS) {
  test(`recovers without a reload: ${fault.name}`, (context: TestContext): Promise<void> =>
    Environment.run(async (environment: Environment): Promise<void> => {
      const call = await startCall(environment);
      await waitForFreshVideo(call.expert.page);
      const { faultTime, excessFreezeMs } = await measureFreeze(environment, call.expert.page, fault);
      await waitUntilHealthy(call, fault.remainingPath);
      await Promise.all([call.expert.waitForSound(), call.field.waitForSound()]);

      const { statuses } = await readProbe(call.expert.page);
      const firstIndex = statuses.findLastIndex(({ time }: Probe["statuses"][number]): boolean => time <= faultTime);
      assert.ok(firstIndex >= 0, "the page has been reloaded since the fault");
      const detection = statuses
        .slice(firstIndex)
        .find(({ status }: Probe["statuses"][number]): boolean => status === "recovering");
      const detectionMs = (detection?.time ?? Infinity) - faultTime;
      context.diagnostic(`recovering after ${detectionMs} ms, excess freeze ${excessFreezeMs} ms`);
      assert.ok(detectionMs <= DETECTION_LIMIT_MS, `recovery started after ${detectionMs} ms`);
    }));
}

test("a field peer whose network blocks UDP joins through the relay", (): Promise<void> =>
  Environment.run(async (environment: Environment): Promise<void> => {
    await environment.network.dropPackets("meta l4proto udp");
    const [field, expert] = await Promise.all([
      CallPage.open(environment, "field"),
      CallPage.open(environment, "expert"),
    ]);
    await waitUntilHealthy({ field, expert }, "relay");
    await waitForFreshVideo(expert.page);
  }));
