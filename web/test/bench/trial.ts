import { createHash } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import type { Role } from "../../src/index.js";
import { Environment } from "../support/environment.js";
import type { LinkProfile } from "../support/network.js";
import type { BenchmarkCase } from "./cases.js";
import { findRecoveryTime } from "./metrics.js";
import { BrowserPeer, GoPeer, type Peer } from "./peers.js";
import { Conversation } from "./speech/conversation.js";
import type { System } from "./systems.js";
import type { PageLog, TrialLog } from "./trial-log.js";
import { measureUnmuteDelays } from "./unmute.js";
import { confineToOneCore, startUsageMeter } from "./usage.js";

const RECOVERY_TIMEOUT_MS = 45_000;
/** How long a trial continues after its recovery. */
const OBSERVATION_MS = 10_000;
/** The users talk for this long before the measured time, and are heard for this long after it. */
const SPEECH_LEAD_MS = 8000;
const SPEECH_TAIL_MS = 10_000;

export interface Trial {
  benchmarkCase: BenchmarkCase;
  system: System;
  /** With the case's name, it seeds the link's loss. */
  round: number;
  photoBase64: string;
  /** The time from the field peer's join to the start of the measurement. */
  warmUpMs: number;
}

/** Returns the field peer and the experts. */
async function openPeers(environment: Environment, trial: Trial): Promise<[Peer, Peer, ...Peer[]]> {
  const { system, benchmarkCase, photoBase64 } = trial;
  const openBrowser = async (role: Role, id: string = role): Promise<BrowserPeer> => {
    const options = await system.getClientOptions(environment, role, id);
    const further = id === role ? undefined : ({ id, name: "chromium" } as const);
    const soundSource = benchmarkCase.usesSoundCards ? "device" : benchmarkCase.hasSpeech ? "script" : "voice";
    const peer = await BrowserPeer.open(environment, options, photoBase64, soundSource, system.libraryScript, further);
    if (role === "field" && benchmarkCase.throttlingRate)
      await peer.page.emulateCPUThrottling(benchmarkCase.throttlingRate);
    return peer;
  };
  const { goRole, isGroupCall } = benchmarkCase;
  if (isGroupCall) {
    // The field peer's invitation creates the call.
    const field = await openBrowser("field");
    const experts = [openBrowser("expert"), openBrowser("expert", "second"), openBrowser("expert", "third")] as const;
    return [field, ...(await Promise.all(experts))];
  }
  if (!goRole) return Promise.all([openBrowser("field"), openBrowser("expert")]);
  const browser = await openBrowser(goRole === "field" ? "expert" : "field");
  const goPeer = new GoPeer(environment, goRole, await browser.encodeScene());
  return goRole === "field" ? [goPeer, browser] : [browser, goPeer];
}

async function readSlowestLog(experts: Peer[], routeTime: number): Promise<PageLog> {
  const logs = await Promise.all(experts.map(async (expert: Peer): Promise<PageLog> => expert.readLog()));
  return logs.reduce((slowest: PageLog, log: PageLog): PageLog =>
    findRecoveryTime(log.pictures, routeTime) > findRecoveryTime(slowest.pictures, routeTime) ? log : slowest,
  );
}

async function waitForRecovery(experts: Peer[], routeTime: number): Promise<void> {
  let recoveryTime = Infinity;
  while (Date.now() < Math.min(routeTime + RECOVERY_TIMEOUT_MS, recoveryTime + OBSERVATION_MS)) {
    await sleep(1000);
    recoveryTime = findRecoveryTime((await readSlowestLog(experts, routeTime)).pictures, routeTime);
  }
}

async function measureCall(environment: Environment, trial: Trial): Promise<TrialLog> {
  const { network } = environment;
  const { system, benchmarkCase } = trial;
  // A trace starts with the first packet on its link.
  network.setLinkState("down");
  if (benchmarkCase.isRelayed) await network.dropDirectPackets();
  const [[field, ...experts]] = await Promise.all([openPeers(environment, trial), system.startServers?.(environment)]);
  const [expert] = experts;
  if (benchmarkCase.usesOneCore) await confineToOneCore(network, "field");
  const speechSeconds = (benchmarkCase.seconds ?? 0) + (SPEECH_LEAD_MS + SPEECH_TAIL_MS) / 1000;
  const conversation = benchmarkCase.hasSpeech
    ? await Conversation.prepare(environment, trial.round, speechSeconds)
    : undefined;
  for (const joining of experts) await joining.joinCall();
  await sleep(2000);
  network.setLinkState("up");
  const warmUpEndTime = Date.now() + (benchmarkCase.warmUpMs ?? trial.warmUpMs);
  await field.joinCall();
  if (conversation && field instanceof BrowserPeer && expert instanceof BrowserPeer) {
    await sleep(warmUpEndTime - SPEECH_LEAD_MS - Date.now());
    await conversation.startTalking({ field: field.page, expert: expert.page });
  }
  await sleep(warmUpEndTime - 2000 - Date.now());
  await Promise.all([sleep(2000), ...experts.map(async (counted: Peer): Promise<void> => counted.startCounters())]);

  const getUsage = await startUsageMeter(network);
  const startTime = Date.now();
  let routeTime: number | undefined;
  if (benchmarkCase.sendsFile) await field.sendFile();
  if (benchmarkCase.injectFault) {
    await benchmarkCase.injectFault(network, system);
    await waitForRecovery(experts, (routeTime = Date.now()));
  }
  const unmuteDelays = benchmarkCase.mutesMicrophone ? await measureUnmuteDelays(environment) : undefined;
  await sleep(1000 * (benchmarkCase.seconds ?? 0));
  const [endTime, usage] = [Date.now(), await getUsage()];
  if (conversation) await sleep(SPEECH_TAIL_MS);
  return {
    caseName: benchmarkCase.name,
    systemName: system.name,
    startTime,
    routeTime,
    endTime,
    usage,
    field: await field.readLog(),
    expert: await readSlowestLog(experts, routeTime ?? startTime),
    words: await conversation?.scoreSpeech(),
    unmuteDelays,
    consoleLines: environment.logLines,
  };
}

/** Runs one call with a new network, new servers and new browsers. */
export function runTrial(trial: Trial): Promise<TrialLog> {
  const seed = createHash("sha256").update(`${trial.benchmarkCase.name}/${trial.round}`).digest().readUInt32BE();
  return Environment.run((environment: Environment): Promise<TrialLog> => measureCall(environment, trial), {
    ...trial.system.environmentOptions,
    sourceRouting: trial.benchmarkCase.hasSourceRouting,
    links: trial.benchmarkCase.links.map((link: LinkProfile): LinkProfile => ({ ...link, seed })),
    browsers: { field: "chromium", expert: "chromium", ...trial.benchmarkCase.browsers },
    initScript: "",
    usesPulseAudio: true,
    soundCardRoles: trial.benchmarkCase.usesSoundCards ? ["field", "expert"] : [],
  });
}
