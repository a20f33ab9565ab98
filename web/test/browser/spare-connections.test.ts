import { test } from "node:test";
import type { RouteStatistics, Statistics } from "../../src/index.js";
import { Environment } from "../support/environment.js";
import { waitUntil } from "../support/process.js";
import { connectSdkPage, waitForReason } from "../support/sdk-page.js";

test("Chromium closes the spare connections of a relay path in an outage, and reopens them after it", (): Promise<void> =>
  Environment.run(
    async (environment: Environment): Promise<void> => {
      const field = await connectSdkPage(environment, "field");
      await field.evaluate((): Promise<void> => publishDevices({ video: true }));
      const expert = await connectSdkPage(environment, "expert");
      const waitForRelayRoutes = (expected: string): Promise<boolean> =>
        waitUntil(`the relay routes are ${expected}`, async (): Promise<boolean> => {
          const { routes } = await expert.evaluate((): Promise<Statistics> => session.getStatistics());
          const relayed = routes.filter(({ path }: RouteStatistics): boolean => path === "relay");
          return (
            relayed
              .map(({ protocol }: RouteStatistics): string => protocol)
              .sort()
              .join() === expected
          );
        });
      await waitForRelayRoutes("tls,udp,udp");
      environment.network.setLinkState("down");
      await waitForRelayRoutes("udp");
      environment.network.setLinkState("up");
      await waitForRelayRoutes("tls,udp,udp");
      await waitForReason(field, "fresh_evidence");
    },
    { browsers: { field: "chromium", expert: "chromium" } },
  ));
