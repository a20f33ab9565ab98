import { test } from "node:test";
import { Environment } from "../support/environment.js";
import { CELLULAR } from "../support/network.js";
import { connectSdkPage, waitForExpression } from "../support/sdk-page.js";

/** The handshakes alone take 4 s of the link, and each loss among them doubles a retransmission timeout. */
const START_TIMEOUT_MS = 120_000;

async function checkNarrowStart(environment: Environment): Promise<void> {
  const [field, expert] = await Promise.all([
    connectSdkPage(environment, "field"),
    connectSdkPage(environment, "expert"),
  ]);
  await Promise.all([
    field.evaluate("publishDevices({ video: true, audio: true })"),
    expert.evaluate("publishDevices({ audio: true })"),
  ]);
  for (const page of [expert, field])
    await waitForExpression(page, `session.status.status === "healthy"`, START_TIMEOUT_MS);
}

test("a call that starts on a steady link of 64 kbit/s becomes healthy", (): Promise<void> =>
  Environment.run(checkNarrowStart, {
    links: [{ ...CELLULAR, bitrate: 64_000, queueMs: 500 }],
    browsers: { field: "chromium", expert: "chromium" },
  }));
