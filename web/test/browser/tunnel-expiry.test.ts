import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { CallPage, createRandomFile, formatLink, readProbe, waitUntilHealthy } from "../support/call.js";
import { BLANK_URL, Environment } from "../support/environment.js";
import { waitForFreshVideo } from "../support/faults.js";
import { waitUntil } from "../support/process.js";

/** The age up to which a node accepts a token of `issueToken`. */
const MAX_TOKEN_AGE_SECONDS = 5400;
const REMAINING_VALIDITY_SECONDS = 20;
const RECOVERY_TIMEOUT_MS = 15_000;

async function checkRestartAfterExpiry(environment: Environment): Promise<void> {
  // Both browsers start before the token is issued.
  const [expert] = await Promise.all([CallPage.open(environment, "expert"), environment.openTab("field", BLANK_URL)]);
  const ageSeconds = MAX_TOKEN_AGE_SECONDS - REMAINING_VALIDITY_SECONDS;
  const token = environment.cluster.issueToken(environment.sessionId, "field", ageSeconds);
  const expiry = sleep(1000 * (REMAINING_VALIDITY_SECONDS + 1));
  const field = await CallPage.open(environment, "field", formatLink(environment, token));
  await waitUntilHealthy({ field, expert });
  await environment.network.dropPackets("meta l4proto tcp");
  // Only the field peer's signaling can complete this file, so it uses the tunnel by then.
  await expert.sendFile(createRandomFile(environment, "plan.bin", 1000));
  await expert.waitForTransfer("plan.bin", "completed");
  await expiry;
  await expert.page.reload();
  await waitUntil(
    "the restarted expert has a picture",
    async (): Promise<boolean> => (await readProbe(expert.page)).freshTimes.length > 0,
    RECOVERY_TIMEOUT_MS,
  );
  await waitForFreshVideo(expert.page);
  await waitUntilHealthy({ field, expert });
}

test("a browser whose token has expired recovers from the loss of its tunnel", (): Promise<void> =>
  Environment.run(checkRestartAfterExpiry, { browsers: { field: "chromium" } }));
