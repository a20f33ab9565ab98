import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { CallPage, computeDigest, createRandomFile, formatLink, startCall } from "../support/call.js";
import { BLANK_URL, Environment, PARALLEL } from "../support/environment.js";
import { waitForFreshVideo } from "../support/faults.js";
import { LISTING, waitForExpression } from "../support/sdk-page.js";

/** Takes about 6 s on the default link, which is much longer than killing the nodes does. */
const FILE_SIZE = 6e6;

async function checkLinksAfterForcedStart(environment: Environment): Promise<void> {
  const call = await startCall(environment);
  await environment.cluster.killSignalingNodes();
  await environment.cluster.startSignalingNodes(["--assume-disk-intact"]);
  for (const page of [call.field, call.expert]) await page.waitForText("The service was restored");
  await waitForFreshVideo(call.expert.page);

  await call.field.sendFile(createRandomFile(environment, "plan.bin", 1000));
  await call.field.waitForTransfer("plan.bin", "offered");
  for (const role of ["field", "expert"] as const) {
    await call[role].page.goto(BLANK_URL);
    await call[role].page.goto(formatLink(environment, environment.issueToken(role)));
  }
  await call.expert.waitForTransfer("plan.bin", "completed");
}

async function checkWithheldFile(environment: Environment): Promise<void> {
  const { field, expert } = await startCall(environment);
  const path = createRandomFile(environment, "scan.bin", FILE_SIZE);
  await field.clickButton("Pause video");
  await field.sendFile(path);
  await expert.waitForTransfer("scan.bin", "active");
  await environment.cluster.killSignalingNodes(true);
  // The list is empty until the first chunk is stored. The verification takes far less time than the nodes' start.
  await waitForExpression(expert.page, `${LISTING}.then(([stored]) => stored?.unfinishedBytes >= ${FILE_SIZE})`);
  await environment.cluster.startSignalingNodes();
  // The first session of the new cluster rules out a restore.
  await CallPage.open(environment, "field", formatLink(environment, environment.cluster.issueToken("other", "field")));

  await expert.waitForTransfer("scan.bin", "failed");
  await expert.waitForText("Not received: the sender may have cancelled this file");
  const countsScript = `${LISTING}.then(([{ files, withheldFiles }]) => [files.length, withheldFiles.length])`;
  assert.deepEqual(await expert.page.evaluate(countsScript), [0, 1]);
  assert.equal(await expert.downloadDigest("scan.bin"), await computeDigest(path));
}

describe("restores", PARALLEL, (): void => {
  test("the call page names a link from before a forced start, and a new link continues its files", (): Promise<void> =>
    Environment.run(checkLinksAfterForcedStart));
  test("a verified file of a lost session is withheld, and can be downloaded", (): Promise<void> =>
    Environment.run(checkWithheldFile));
});
