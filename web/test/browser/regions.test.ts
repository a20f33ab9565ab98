import { test } from "node:test";
import { BLANK_URL, bundlePageScript, Environment } from "../support/environment.js";
import { waitUntil } from "../support/process.js";
import { waitForReason } from "../support/sdk-page.js";

const REGIONS = ["eu", "us", "asia"];

interface Session {
  peers: { regions?: object[] }[];
}

test("browsers measure every region, whether or not their URLs name them", (): Promise<void> =>
  Environment.run(
    async (environment: Environment): Promise<void> => {
      const { cluster } = environment;
      const taggedUrls = cluster.urls.map((url: string, index: number): string => `${url}#${REGIONS[index] ?? ""}`);
      for (const [index, urls] of [taggedUrls, taggedUrls.slice(0, 1), cluster.urls].entries()) {
        environment.sessionId = `regions-${index}`;
        const page = await environment.openTab("field", BLANK_URL);
        await page.evaluate(bundlePageScript("sdk"));
        await page.evaluate(`connectSession(${JSON.stringify({ urls })}, ["${environment.issueToken("field")}"])`);
        await waitForReason(page, "peer_absent");
        await waitUntil("the leader has the round trips", async (): Promise<boolean> => {
          const { peers } = await cluster.requestApi<Session>(`sessions/${environment.sessionId}`);
          return peers[0]?.regions?.length === REGIONS.length;
        });
        await page.close();
      }
    },
    { browsers: { field: "chromium" }, relayCount: 2, regions: REGIONS },
  ));
