import { test } from "node:test";
import { CallPage, startCall, waitUntilHealthy } from "../support/call.js";
import { Environment } from "../support/environment.js";

for (const field of ["chromium", "firefox"] as const) {
  test(`a closed tab of ${field} is absent, and a killed browser is a closed connection`, (): Promise<void> =>
    Environment.run(
      async (environment: Environment): Promise<void> => {
        const { field: closedTab, expert } = await startCall(environment);
        await closedTab.page.close();
        await expert.waitForText("The technician is not in the call");

        await waitUntilHealthy({ field: await CallPage.open(environment, "field"), expert });
        await environment.killBrowser("field");
        await expert.waitForText("The technician's connection was closed");
      },
      { browsers: { field } },
    ));
}
