import { setTimeout as sleep } from "node:timers/promises";
import type { Page } from "puppeteer-core";
import type { Role } from "../../src/index.js";
import { BLANK_URL, bundlePageScript, Environment } from "../support/environment.js";
import type { LinkProfile } from "../support/network.js";
import type { BenchmarkCase } from "./cases.js";
import { findRecoveryTime } from "./metrics.js";
import type { ClientOptions } from "./pages/client.js";
import type { System } from "./systems.js";
import type { PageLog, TrialLog } from "./trial-log.js";
import { confineToOneCore, startUsageMeter } from "./usage.js";

const WARM_UP_MS = 20_000;
const RECOVERY_TIMEOUT_MS = 45_000;
/** How long a trial continues after its recovery. */
const OBSERVATION_MS = 10_000;

export interface Trial {
  benchmarkCase: BenchmarkCase;
  system: System;
  /** Seeds the link's loss. */
  round: number;
  photoBase64: string;
}

async function readLog(page: Page): Promise<PageLog> {
  return JSON.parse(await page.evaluate((): string => JSON.stringify(trialPeer.log))) as PageLog;
}

async function preparePage(environment: Environment, { system, photoBase64 }: Trial, role: Role): Promise<Page> {
  const page = await environment.openTab(role, BLANK_URL);
  await page.setViewport({ width: 340, height: 200 });
  await page.evaluate(`${system.libraryScript ?? ""}\n;${bundlePageScript("../bench/pages/main")}`);
  await page.evaluate(
    (options: ClientOptions, photo: string): Promise<void> => trialPeer.prepareMedia(options, photo),
    system.getClientOptions(environment, role),
    photoBase64,
  );
  return page;
}

/** Runs in each worker. Video that WebCodecs decodes does not appear in getStats. */
function countDecodedBytes(): void {
  const channel = new BroadcastChannel("decoded-bytes");
  const decode = Reflect.get(VideoDecoder.prototype, "decode");
  let totalSize = 0;
  VideoDecoder.prototype.decode = function (this: VideoDecoder, chunk: EncodedVideoChunk): void {
    totalSize += chunk.byteLength;
    decode.call(this, chunk);
  };
  setInterval((): void => {
    if (totalSize > 0) channel.postMessage(totalSize);
  }, 250);
}

async function waitForRecovery(expert: Page, routeTime: number): Promise<void> {
  let recoveryTime = Infinity;
  while (Date.now() < Math.min(routeTime + RECOVERY_TIMEOUT_MS, recoveryTime + OBSERVATION_MS)) {
    await sleep(1000);
    recoveryTime = findRecoveryTime((await readLog(expert)).pictures, routeTime);
  }
}

async function measureCall(environment: Environment, trial: Trial): Promise<TrialLog> {
  const { network } = environment;
  const { system, benchmarkCase } = trial;
  const joinCall = (page: Page, role: Role): Promise<void> =>
    page.evaluate(
      (options: ClientOptions): void => void trialPeer.joinCall(options),
      system.getClientOptions(environment, role),
    );
  // A trace starts with the first packet on its link.
  network.setLinkState("down");
  if (benchmarkCase.isRelayed) await network.dropDirectPackets();
  const [field, expert] = await Promise.all([
    preparePage(environment, trial, "field"),
    preparePage(environment, trial, "expert"),
    system.startServers?.(environment),
  ]);
  if (benchmarkCase.throttlingRate) await field.emulateCPUThrottling(benchmarkCase.throttlingRate);
  if (benchmarkCase.usesOneCore) await confineToOneCore(network, "field");
  await joinCall(expert, "expert");
  await sleep(2000);
  network.setLinkState("up");
  await joinCall(field, "field");
  await sleep(WARM_UP_MS - 2000);
  await Promise.all([
    sleep(2000),
    ...[expert, ...expert.workers()].map((scope: Pick<Page, "evaluate">): Promise<unknown> =>
      scope.evaluate(`globalThis.VideoDecoder && (${countDecodedBytes.toString()})()`),
    ),
  ]);

  const getUsage = await startUsageMeter(network);
  const startTime = Date.now();
  let routeTime: number | undefined;
  if (benchmarkCase.sendsFile) await field.evaluate((): void => trialPeer.sendFile());
  if (benchmarkCase.injectFault) {
    await benchmarkCase.injectFault(network, system);
    await waitForRecovery(expert, (routeTime = Date.now()));
  }
  await sleep(1000 * (benchmarkCase.seconds ?? 0));
  return {
    caseName: benchmarkCase.name,
    systemName: system.name,
    startTime,
    routeTime,
    endTime: Date.now(),
    usage: await getUsage(),
    field: await readLog(field),
    expert: await readLog(expert),
    consoleLines: environment.logLines,
  };
}

/** Runs one call with a new network, new servers and two new browsers. */
export function runTrial(trial: Trial): Promise<TrialLog> {
  return Environment.run((environment: Environment): Promise<TrialLog> => measureCall(environment, trial), {
    ...trial.system.environmentOptions,
    links: trial.benchmarkCase.links.map((link: LinkProfile): LinkProfile => ({ ...link, seed: trial.round })),
    browsers: { field: "chromium", expert: "chromium" },
    initScript: "",
  });
}
