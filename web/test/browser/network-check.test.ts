import assert from "node:assert/strict";
import { test } from "node:test";
import { CallPage } from "../support/call.js";
import { Environment, PAGE_URL } from "../support/environment.js";

for (const [symmetricNat, expected] of [
  [false, /the same mapping for every destination/],
  [true, /symmetric/],
] as const) {
  test(`both browsers identify a NAT that is ${symmetricNat ? "" : "not "}symmetric`, (): Promise<void> =>
    Environment.run(
      async (environment: Environment): Promise<void> => {
        for (const role of ["field", "expert"] as const) {
          const page = await CallPage.open(environment, role, `${PAGE_URL}#url=${environment.cluster.urls[0] ?? ""}`);
          await page.clickButton("Check network");
          await page.waitForText("Calls can work on this network");
          assert.match(await page.readText(), expected, role);
        }
      },
      { symmetricNat, relayCount: 2, browsers: { field: "chromium", expert: "firefox" } },
    ));
}
