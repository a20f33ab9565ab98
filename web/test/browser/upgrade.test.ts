import assert from "node:assert/strict";
import { execFileSync, spawnSync } from "node:child_process";
import { existsSync, mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { dirname, join } from "node:path";
import { after, before, describe, test } from "node:test";
import type { Role } from "../../src/index.js";
import { computeDigest, createRandomFile, readProbe, startCall, waitUntilHealthy, type Call } from "../support/call.js";
import { Environment, GALEWRIGHT_PATH, PAGE_URL, PARALLEL, TESTBED_PATH } from "../support/environment.js";
import { waitUntil } from "../support/process.js";

const PREVIOUS_DIRECTORY: string = mkdtempSync(join(tmpdir(), "galewright-previous-"));
const PARTIAL_NAME = "partial.bin";

/** Returns the arguments of each process of the previous release in the namespace of `host`, by process ID. */
async function listPreviousProcesses(environment: Environment, host: Role | "servers"): Promise<Map<number, string[]>> {
  const processes = new Map<number, string[]>();
  for (const id of await environment.network.listProcessIds(host)) {
    const path = `/proc/${id}/cmdline`;
    const [program = "", ...flags] = existsSync(path) ? readFileSync(path, "utf8").split("\0").slice(0, -1) : [];
    if (dirname(dirname(program)) === PREVIOUS_DIRECTORY) processes.set(id, flags);
  }
  return processes;
}

async function stopProcess(id: number): Promise<void> {
  process.kill(id, "SIGTERM");
  await waitUntil(`process ${id} has exited`, (): boolean => !existsSync(`/proc/${id}`));
}

/** Upgrades one signaling node at a time, as docs/operations.md describes. */
async function upgradeNodes(environment: Environment): Promise<void> {
  const { cluster, network } = environment;
  let upgradedCount = 0;
  for (const [id, flags] of await listPreviousProcesses(environment, "servers")) {
    if (flags[0] !== "signaling") continue;
    await stopProcess(id);
    network.startProcess("servers", [GALEWRIGHT_PATH, ...flags]);
    const configuration = readFileSync(flags[1]?.replace("--config=", "") ?? "", "utf8");
    const address = /listen: "?([\d.]+):/.exec(configuration)?.[1] ?? "";
    const request = `curl -sf --noproxy '*' --cacert '${cluster.caPath}' https://${address}:7403/readyz || true`;
    await waitUntil(`${address} is ready`, (): Promise<string> => network.runScript("servers", request));
    upgradedCount++;
  }
  assert.equal(upgradedCount, cluster.urls.length);
}

/** Serves this release's call page at the same origin, so that the reloaded tab finds its storage. */
async function upgradePage(environment: Environment, call: Call, role: Role): Promise<void> {
  for (const id of (await listPreviousProcesses(environment, role)).keys()) await stopProcess(id);
  await environment.network.startProcess(role, [TESTBED_PATH, "page", new URL(PAGE_URL).host]).waitForEvent("ready");
  await call[role].page.reload();
}

async function checkCall(environment: Environment, call: Call, fileName: string): Promise<void> {
  await waitUntilHealthy(call);
  await Promise.all([call.field.waitForSound(), call.expert.waitForSound()]);
  const startTime = Date.now();
  await waitUntil(
    "the expert presents a fresh picture",
    async (): Promise<boolean> => ((await readProbe(call.expert.page)).freshTimes.at(-1) ?? 0) > startTime,
  );
  const path = createRandomFile(environment, fileName, 200_000);
  await call.expert.sendFile(path);
  await call.expert.waitForTransfer(fileName, "completed");
  assert.equal(await call.field.downloadDigest(fileName), await computeDigest(path));
}

async function checkUpgrade(environment: Environment, order: Role[]): Promise<void> {
  const call = await startCall(environment);
  const finishedPath = createRandomFile(environment, "finished.bin", 100_000);
  await call.field.sendFile(finishedPath);
  await call.expert.waitForTransfer("finished.bin", "completed");
  const partialPath = createRandomFile(environment, PARTIAL_NAME, 5_000_000);
  await call.field.sendFile(partialPath);
  const savedBytes = await waitUntil("a part is saved", (): Promise<number> => call.expert.getSavedBytes(PARTIAL_NAME));
  const partialRow = `li[data-name="${PARTIAL_NAME}"]`;
  await call.field.clickButton("Pause", partialRow);

  await upgradeNodes(environment);
  await checkCall(environment, call, "new-nodes.bin");
  for (const role of order) {
    await upgradePage(environment, call, role);
    await checkCall(environment, call, `new-${role}.bin`);
    assert.ok((await call[role].getSavedBytes(PARTIAL_NAME)) >= savedBytes);
  }
  await call.field.clickButton("Resume", partialRow);
  await call.field.waitForTransfer(PARTIAL_NAME, "completed");
  assert.equal(await call.expert.downloadDigest(PARTIAL_NAME), await computeDigest(partialPath));
  assert.equal(await call.expert.downloadDigest("finished.bin"), await computeDigest(finishedPath));
}

const BUILD_SCRIPT = "../scripts/build-previous-release.sh";
const skip = spawnSync(BUILD_SCRIPT).status !== 0 && "this checkout lacks the git history of the previous release";

const RELEASES: string[] = ["bfc521f", "a457f88"];

void describe("an upgrade", { ...PARALLEL, skip }, (): void => {
  before((): void => {
    for (const release of RELEASES) execFileSync(BUILD_SCRIPT, [join(PREVIOUS_DIRECTORY, release), release]);
  });
  after((): void => rmSync(PREVIOUS_DIRECTORY, { recursive: true }));

  for (const release of RELEASES) {
    for (const order of [
      ["field", "expert"],
      ["expert", "field"],
    ] satisfies Role[][]) {
      test(`from ${release} keeps the call and its stored files through new nodes, then a new ${order.join(" and ")} page`, (): Promise<void> =>
        Environment.run((environment: Environment): Promise<void> => checkUpgrade(environment, order), {
          binaryDirectory: join(PREVIOUS_DIRECTORY, release),
        }));
    }
  }
});
