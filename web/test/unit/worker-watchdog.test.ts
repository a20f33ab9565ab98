import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { setImmediate as yieldToTasks } from "node:timers/promises";
import type { Status } from "../../src/index.js";
import { WorkerWatchdog } from "../../src/page/worker-watchdog.js";

test("healthy is withdrawn within 0.9 s of a worker's last answer, until its next", async (context: TestContext): Promise<void> => {
  context.mock.timers.enable({ apis: ["setInterval"] });
  let now = 0;
  context.mock.method(performance, "now", (): number => now);
  const statuses: string[] = [];
  let answerCheck: (() => void) | undefined;
  const watchdog = new WorkerWatchdog(
    (): Promise<void> => new Promise((resolve: () => void): void => void (answerCheck = resolve)),
    ({ status }: Status): void => void statuses.push(status),
  );
  watchdog.statusChanged({ status: "healthy" } as Status);
  for (const [silenceMs, expected] of [
    [750, ["healthy"]],
    [750, []],
    [900, ["recovering", "healthy"]],
    [12_150, ["recovering", "degraded", "healthy"]],
  ] as const) {
    for (const end = now + silenceMs; now < end; now += 50) context.mock.timers.tick(50);
    answerCheck?.();
    await yieldToTasks();
    assert.deepEqual(statuses.splice(0), expected);
  }
});
