import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { CallPage, waitUntilHealthy } from "../support/call.js";
import { RELAY_HOST } from "../support/cluster.js";
import { bundlePageScript, Environment, PAGE_URL, PARALLEL } from "../support/environment.js";
import { waitForFreshVideo } from "../support/faults.js";
import { startGoPeer } from "../support/go-peer.js";
import { SERVER_ADDRESSES } from "../support/network.js";

/** Allows the field peer DNS and the signaling nodes, and of the relay only UDP port 3478, where `expression` also matches. */
function allowOnlyTurnPort({ network }: Environment, expression: string = ""): Promise<void> {
  return network.addFaultRules(
    ...["dport", "sport"].flatMap((port: string): string[] => [
      `udp ${port} 53 accept`,
      `udp ${port} 3478 ${expression} accept`,
    ]),
    "meta l4proto udp drop",
    `ip daddr ${SERVER_ADDRESSES[RELAY_HOST]} drop`,
  );
}

async function checkNetwork(environment: Environment, expectedVerdict: string): Promise<string> {
  const page = await CallPage.open(environment, "field", `${PAGE_URL}#url=${environment.cluster.urls[0] ?? ""}`);
  await page.clickButton("Check network");
  await page.waitForText(expectedVerdict);
  return page.readText();
}

void describe("a site that allows only TURN's UDP port", PARALLEL, (): void => {
  for (const name of ["chromium", "firefox"] as const) {
    test(`${name} passes the network check, and joins a call that survives a new NAT address`, (): Promise<void> =>
      Environment.run(
        async (environment: Environment): Promise<void> => {
          await allowOnlyTurnPort(environment);
          assert.doesNotMatch(await checkNetwork(environment, "Calls can work"), /offers no test/);
          const [field, expert] = await Promise.all([
            CallPage.open(environment, "field"),
            CallPage.open(environment, "expert"),
          ]);
          await waitUntilHealthy({ field, expert }, "relay");
          await environment.network.rebindNat();
          await waitForFreshVideo(expert.page);
        },
        { browsers: { field: name, expert: "chromium" } },
      ));
  }

  test("a browser joins a Go expert", (): Promise<void> =>
    Environment.run(async (environment: Environment): Promise<void> => {
      await allowOnlyTurnPort(environment);
      const browser = await CallPage.open(environment, "field");
      await browser.page.evaluate(bundlePageScript("clip"));
      const goPeer = startGoPeer(environment, "expert", "vp8", await browser.page.evaluate('encodeClip("vp8")'));
      await Promise.all([browser.waitForStatus("healthy", "relay"), goPeer.waitForEvent("status", "HEALTHY RELAY")]);
    }));

  test("the network check promises no call if only STUN passes that port", (): Promise<void> =>
    Environment.run(
      async (environment: Environment): Promise<void> => {
        // The magic cookie of STUN follows the UDP header and 4 bytes.
        await allowOnlyTurnPort(environment, "@th,96,32 0x2112a442");
        assert.match(await checkNetwork(environment, "Calls may fail"), /a call's packets do not pass/);
      },
      { browsers: { field: "chromium" } },
    ));
});
