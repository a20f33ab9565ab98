import { test } from "node:test";
import { BLANK_URL, bundlePageScript, Environment } from "../support/environment.js";
import { waitForReason } from "../support/sdk-page.js";

test("a page that knows only removed nodes asks its application", (): Promise<void> =>
  Environment.run(
    async (environment: Environment): Promise<void> => {
      const page = await environment.openTab("field", BLANK_URL);
      await page.evaluate(bundlePageScript("sdk"));
      const options = `{ urls: ["ws://127.0.0.1:7499"], getUrls: () => ${JSON.stringify(environment.cluster.urls)} }`;
      await page.evaluate(`connectSession(${options}, ["${environment.issueToken("field")}"])`);
      await waitForReason(page, "peer_absent");
    },
    { browsers: { field: "chromium" } },
  ));
