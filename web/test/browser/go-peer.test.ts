import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { CallPage, computeDigest, createRandomFile } from "../support/call.js";
import { bundlePageScript, Environment, TESTBED_PATH } from "../support/environment.js";
import { waitUntil } from "../support/process.js";

for (const [browserRole, goRole] of [
  ["field", "expert"],
  ["expert", "field"],
] as const) {
  test(`a browser as ${browserRole} exchanges media and files with the Go SDK, and falls back to the relay`, (): Promise<void> =>
    Environment.run(async (environment: Environment): Promise<void> => {
      const browser = await CallPage.open(environment, browserRole);
      const options = {
        urls: environment.cluster.urls,
        token: environment.issueToken(goRole),
        directory: join(environment.directory, "received"),
        file: createRandomFile(environment, "from-go.bin", 1_000_000),
        clipFile: join(environment.directory, "clip.json"),
      };
      await browser.page.evaluate(bundlePageScript("clip"));
      writeFileSync(options.clipFile, JSON.stringify(await browser.page.evaluate((): Promise<object> => encodeClip())));
      const goPeer = environment.network.startProcess(goRole, [
        "env",
        `SSL_CERT_FILE=${environment.cluster.caPath}`,
        TESTBED_PATH,
        "peer",
        JSON.stringify(options),
      ]);
      await Promise.all([browser.waitForStatus("healthy", "direct"), goPeer.waitForEvent("status", "HEALTHY DIRECT")]);

      const path = createRandomFile(environment, "from-browser.bin", 1_000_000);
      await browser.sendFile(path);
      await environment.network.dropDirectPackets();
      await Promise.all([browser.waitForStatus("healthy", "relay"), goPeer.waitForEvent("status", "HEALTHY RELAY")]);

      const audioCount = goPeer.listEvents("audio").length;
      await waitUntil("the Go peer receives audio", (): boolean => goPeer.listEvents("audio").length > audioCount);
      await browser.waitForSound();
      await goPeer.waitForEvent("from-browser.bin", "TRANSFER_COMPLETED");
      assert.equal(await computeDigest(join(options.directory, "from-browser.bin")), await computeDigest(path));
      assert.equal(await browser.downloadDigest("from-go.bin"), await computeDigest(options.file));
    }));
}
