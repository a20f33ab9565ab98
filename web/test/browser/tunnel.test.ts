import { test } from "node:test";
import { startCall, waitUntilHealthy } from "../support/call.js";
import { Environment } from "../support/environment.js";
import { waitForFreshVideo } from "../support/faults.js";
import { CELLULAR } from "../support/network.js";

test("a browser that signals through the expert recovers from the expert's restart", (): Promise<void> =>
  Environment.run(
    async (environment: Environment): Promise<void> => {
      const call = await startCall(environment);
      await waitForFreshVideo(call.expert.page);
      await waitForFreshVideo(call.expert.page);
      environment.network.setLinkState("down", 0);
      await waitForFreshVideo(call.expert.page);
      await call.expert.page.reload();
      await waitForFreshVideo(call.expert.page);
      await waitUntilHealthy(call);
    },
    { links: [CELLULAR, CELLULAR], sourceRouting: true, browsers: { field: "chromium" } },
  ));
