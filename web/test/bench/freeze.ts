import { setTimeout as sleep } from "node:timers/promises";
import { startCall } from "../support/call.js";
import { Environment } from "../support/environment.js";
import { buildBlackout, FAULTS, measureFreeze, waitForFreshVideo, type Fault } from "../support/faults.js";
import { CELLULAR } from "../support/network.js";
import { TimeoutError } from "../support/process.js";
import { PlainCall } from "./plain-call.js";

/** Lets ICE and the bandwidth estimate reach their steady state. */
const WARM_UP_MS = 10_000;

function measureClient(fault: Fault, client: "galewright" | "plain"): Promise<string> {
  return Environment.run(async (environment: Environment): Promise<string> => {
    const plain = client === "plain" ? await PlainCall.start(environment, CELLULAR.delayMs, "media") : undefined;
    const expert = plain?.pages.expert ?? (await startCall(environment)).expert.page;
    await sleep(WARM_UP_MS);
    await waitForFreshVideo(expert);
    if (plain) plain.signalingResumeTime = Date.now() + (fault.outageMs ?? 0);
    try {
      return `${(await measureFreeze(environment, expert, fault)).excessFreezeMs} ms`;
    } catch (error: unknown) {
      if (error instanceof TimeoutError) return "no recovery";
      throw error;
    }
  });
}

/** Prints the excess freeze of each fault whose name contains `filter`. */
export async function compareFreezes(filter: string = ""): Promise<void> {
  for (const fault of [buildBlackout(8), ...FAULTS]) {
    // The plain page has no signaling node to lose.
    if (!fault.name.includes(filter) || fault.name.includes("signaling")) continue;
    console.log(
      `${fault.name}: galewright ${await measureClient(fault, "galewright")}, plain ${await measureClient(fault, "plain")}`,
    );
  }
}
