import { test } from "node:test";
import { createRandomFile, startCall, waitUntilHealthy } from "../support/call.js";
import { Environment } from "../support/environment.js";
import { waitForFreshVideo } from "../support/faults.js";

test("a browser that signals through the expert recovers from the expert's restart", (): Promise<void> =>
  Environment.run(
    async (environment: Environment): Promise<void> => {
      const call = await startCall(environment);
      await waitForFreshVideo(call.expert.page);
      await environment.network.dropPackets("meta l4proto tcp");
      // Only the field peer's signaling can complete this file, so it has left its WebSocket by then.
      await call.expert.sendFile(createRandomFile(environment, "plan.bin", 1000));
      await call.expert.waitForTransfer("plan.bin", "completed");
      await call.expert.page.reload();
      await waitForFreshVideo(call.expert.page);
      await waitUntilHealthy(call);
    },
    { browsers: { field: "chromium" } },
  ));
