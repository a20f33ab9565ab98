import assert from "node:assert/strict";
import { test } from "node:test";
import { CallPage, startCall, waitUntilHealthy } from "../support/call.js";
import { Environment, GALEWRIGHT_PATH, PAGE_URL } from "../support/environment.js";
import { waitUntil, type NamespaceProcess } from "../support/process.js";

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

test("the check does not promise a call while the registry has no majority", (): Promise<void> =>
  Environment.run(async (environment: Environment): Promise<void> => {
    const { cluster, network } = environment;
    cluster.killMajority();
    const doctor = `'${GALEWRIGHT_PATH}' doctor --url ${cluster.urls[0] ?? ""} --ca-file '${cluster.caPath}'`;
    const process = await waitUntil("the doctor fails", async (): Promise<NamespaceProcess | undefined> => {
      const started = network.startProcess("expert", ["sh", "-c", `${doctor}; echo "exit code $?"`]);
      await waitUntil("the doctor exits", (): boolean => started.output.includes("exit code"));
      return started.output.includes("exit code 0") ? undefined : started;
    });
    assert.match(process.output, /The registry has no majority/);
    const page = await CallPage.open(environment, "field", `${PAGE_URL}#url=${cluster.urls[0] ?? ""}`);
    await page.clickButton("Check network");
    await page.waitForText("Calls cannot start now");
  }));

test("a closed tab is reported as an absent user, and a silent link is not", (): Promise<void> =>
  Environment.run(async (environment: Environment): Promise<void> => {
    const { field, expert } = await startCall(environment);
    await field.page.close();
    await expert.waitForText("The technician is not in the call");
    const reopened = await CallPage.open(environment, "field");
    await waitUntilHealthy({ field: reopened, expert });
    environment.network.setLinkState("down");
    await expert.waitForText("Reconnecting automatically");
  }));
