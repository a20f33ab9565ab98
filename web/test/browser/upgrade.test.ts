import assert from "node:assert/strict";
import { execFileSync, spawnSync } from "node:child_process";
import { existsSync, mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { dirname, join } from "node:path";
import { after, before, describe, test } from "node:test";
import type { Role, Statistics } from "../../src/index.js";
import {
  CallPage,
  computeDigest,
  createRandomFile,
  listStoredFiles,
  readProbe,
  startCall,
  waitUntilHealthy,
  type Call,
} from "../support/call.js";
import { BLANK_URL, Environment, GALEWRIGHT_PATH, PAGE_URL, PARALLEL, TESTBED_PATH } from "../support/environment.js";
import { waitUntil } from "../support/process.js";
import { ProfileDisk } from "../support/profile-disk.js";
import { connectSdkPage, waitForExpression } from "../support/sdk-page.js";
import { makeStorageUnreadable } from "../support/unreadable-storage.js";

const PREVIOUS_DIRECTORY: string = mkdtempSync(join(tmpdir(), "galewright-previous-"));
const PARTIAL_NAME = "partial.bin";
/** Takes the link long enough for a part to be missing after two saves. */
const LAYERED_SIZE = 12_000_000;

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

/** Returns the paths of a file that has been received, and of one of `partialSize` bytes of which a part is saved. */
async function sendBothFiles(environment: Environment, call: Call, partialSize: number): Promise<[string, string]> {
  const finishedPath = createRandomFile(environment, "finished.bin", 100_000);
  await call.field.sendFile(finishedPath);
  await call.expert.waitForTransfer("finished.bin", "completed");
  const partialPath = createRandomFile(environment, PARTIAL_NAME, partialSize);
  await call.field.sendFile(partialPath);
  await waitUntil("a part is saved", (): Promise<number> => call.expert.getSavedBytes(PARTIAL_NAME));
  return [finishedPath, partialPath];
}

async function checkUpgrade(environment: Environment, order: Role[]): Promise<void> {
  const call = await startCall(environment);
  const [finishedPath, partialPath] = await sendBothFiles(environment, call, 5_000_000);
  const savedBytes = await call.expert.getSavedBytes(PARTIAL_NAME);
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

/** Holds the entry `name` open in a new tab, as a suspended tab does. cea17701 then continues it in an overlay. */
async function lockEntry(environment: Environment, name: string): Promise<void> {
  await waitForExpression(
    await environment.openTab("expert", BLANK_URL),
    `navigator.storage.getDirectory().then(async (root) => {
      const directory = await (await root.getDirectoryHandle("galewright-v1")).getDirectoryHandle("expert.${environment.sessionId}");
      return Boolean((globalThis.stream = await (await directory.getFileHandle("${name}")).createWritable()));
    }).catch(() => false)`,
  );
}

/** Upgrades a receiver whose files exist only in cea17701's redo log, or partly in its overlay. */
async function checkStorageLayers(environment: Environment, layer: "redo log" | "overlay"): Promise<void> {
  const disk = new ProfileDisk(environment, "expert");
  const call = await startCall(environment);
  const [finishedPath, partialPath] = await sendBothFiles(environment, call, LAYERED_SIZE);
  if (layer === "overlay") {
    await call.expert.page.goto(BLANK_URL);
    const names = await listStoredFiles(call.expert);
    const isPartial = (name: string): boolean =>
      name.endsWith(".data") && !names.includes(name.replace("data", "published"));
    await lockEntry(environment, names.find(isPartial) ?? "");
    call.expert = await CallPage.open(environment, "expert");
    const earlierBytes = await call.field.getSavedBytes(PARTIAL_NAME);
    await waitUntil(
      "more is saved",
      async (): Promise<boolean> => (await call.field.getSavedBytes(PARTIAL_NAME)) > earlierBytes,
    );
  }
  const savedBytes = await call.field.getSavedBytes(PARTIAL_NAME);
  if (layer === "overlay") await call.expert.page.close();
  else await disk.cutPower();

  call.expert = await CallPage.open(environment, "expert", BLANK_URL);
  await upgradePage(environment, call, "expert");
  const countRecords = `new Promise((resolve) => (indexedDB.open("galewright-v1-${layer === "overlay" ? "overlays" : "redo-log"}")
    .onsuccess = ({ target }) => (target.result.transaction("flushes").objectStore("flushes").count()
    .onsuccess = ({ target }) => resolve(target.result))))`;
  assert.notEqual(await call.expert.page.evaluate(countRecords), 0);
  const receiver = await connectSdkPage(environment, "expert");
  await waitForExpression(receiver, `transfers["${PARTIAL_NAME}"]?.state === "completed"`);
  const { receivedBytes } = await receiver.evaluate((): Promise<Statistics> => session.getStatistics());
  assert.ok(receivedBytes <= LAYERED_SIZE - savedBytes, `${receivedBytes} bytes followed ${savedBytes} saved ones`);
  const expert = await CallPage.open(environment, "expert", PAGE_URL);
  assert.equal(await expert.downloadDigest(PARTIAL_NAME), await computeDigest(partialPath));
  assert.equal(await expert.downloadDigest("finished.bin"), await computeDigest(finishedPath));
}

/** Nodes of cea17701 would take an unknown store for a new one, and fail its transfers. */
async function checkUnknownStore(environment: Environment): Promise<void> {
  const call = await startCall(environment);
  const [, partialPath] = await sendBothFiles(environment, call, LAYERED_SIZE);
  const restoreStorage = await makeStorageUnreadable(environment, call.expert.page);
  call.expert = await CallPage.open(environment, "expert", BLANK_URL);
  await upgradePage(environment, call, "expert");
  const receiver = await connectSdkPage(environment, "expert");
  await waitForExpression(receiver, 'session.status.detail.includes("store_id")');
  restoreStorage();
  await waitForExpression(receiver, `transfers["${PARTIAL_NAME}"]?.state === "completed"`);
  const expert = await CallPage.open(environment, "expert", PAGE_URL);
  assert.equal(await expert.downloadDigest(PARTIAL_NAME), await computeDigest(partialPath));
}

const BUILD_SCRIPT = "../scripts/build-previous-release.sh";
const skip = spawnSync(BUILD_SCRIPT).status !== 0 && "this checkout lacks the git history of the previous release";

const RELEASES: string[] = ["cea17701", "bfc521f", "a457f88"];

void describe("an upgrade", { ...PARALLEL, skip }, (): void => {
  before((): void => {
    for (const release of RELEASES) execFileSync(BUILD_SCRIPT, [join(PREVIOUS_DIRECTORY, release), release]);
  });
  after((): void => rmSync(PREVIOUS_DIRECTORY, { recursive: true }));

  const options = {
    binaryDirectory: join(PREVIOUS_DIRECTORY, "cea17701"),
    browsers: { field: "chromium", expert: "chromium" },
  } as const;
  for (const layer of ["redo log", "overlay"] as const) {
    test(`from cea17701 resumes a transfer whose chunks are in its ${layer}`, (): Promise<void> =>
      Environment.run((environment: Environment): Promise<void> => checkStorageLayers(environment, layer), options));
  }

  test("from cea17701 fails no transfer of a new page whose storage is unreadable", (): Promise<void> =>
    Environment.run(checkUnknownStore, options));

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
