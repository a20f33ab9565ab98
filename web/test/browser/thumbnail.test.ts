import { test } from "node:test";
import { startCall, waitUntilHealthy, type CallPage } from "../support/call.js";
import { Environment } from "../support/environment.js";
import { waitForExpression } from "../support/sdk-page.js";

const THUMBNAIL_HEIGHT = 90;

function waitForThumbnail({ page }: CallPage, isExpected: boolean): Promise<void> {
  const height = `document.querySelector("#remote").videoHeight`;
  return waitForExpression(page, `${height} > 0 && ${height} <= ${THUMBNAIL_HEIGHT} === ${isExpected}`);
}

async function checkThumbnails(environment: Environment): Promise<void> {
  const call = await startCall(environment);
  await waitForThumbnail(call.expert, false);
  await environment.network.addFaultRules("oifname lan0 drop");
  await Promise.all([waitForThumbnail(call.expert, true), call.expert.waitForText("rough picture")]);
  await environment.network.removeFaults();
  await waitForThumbnail(call.expert, false);
  await waitUntilHealthy(call);
}

for (const [field, expert] of [
  ["chromium", "firefox"],
  ["firefox", "chromium"],
] as const) {
  test(`${expert} shows the thumbnails of ${field} while the downlink alone is out`, (): Promise<void> =>
    Environment.run(checkThumbnails, { browsers: { field, expert } }));
}
