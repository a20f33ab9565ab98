import { setTimeout as sleep } from "node:timers/promises";
import type { Page } from "puppeteer-core";
import type { PathKind } from "../../src/index.js";
import { readProbe } from "./call.js";
import type { Environment } from "./environment.js";
import { waitUntil } from "./process.js";

/** A freeze is over once this many fresh pictures have been shown: 2 s of video. */
const RECOVERED_PICTURE_COUNT = 30;

export interface Fault {
  name: string;
  inject: (environment: Environment) => void | Promise<void>;
  /** How long no route exists. A fault without it is permanent and leaves a route. */
  outageMs?: number;
  /** The only kind of path that can work afterwards. */
  remainingPath?: PathKind;
}

const LARGE_UDP = "meta l4proto udp meta length > 300";

export function buildBlackout(seconds: number): Fault {
  return {
    name: `blackout of ${seconds} s`,
    outageMs: 1000 * seconds,
    inject: ({ network }: Environment): void => network.setLinkState("down"),
  };
}

/** Stands for a browser that gives a sender's transform no frames. */
export const DISABLE_LANES_SCRIPT = "RTCRtpSender.prototype.replaceTrack = async () => {};";

export const DIRECT_ROUTE_LOST: Fault = {
  name: "direct route lost",
  remainingPath: "relay",
  inject: ({ network }: Environment): Promise<void> => network.dropDirectPackets(),
};

export const NEW_ADDRESS: Fault = {
  name: "new interface address",
  inject: ({ network }: Environment): Promise<void> => network.replaceFieldAddress(),
};

export const UDP_BLOCKED: Fault = {
  name: "UDP blocked",
  remainingPath: "relay",
  inject: ({ network }: Environment): Promise<void> => network.dropPackets("meta l4proto udp"),
};

export const FAULTS: Fault[] = [
  {
    name: "large packets dropped",
    remainingPath: "relay",
    inject: ({ network }: Environment): Promise<void> => network.dropDirectPackets(LARGE_UDP),
  },
  buildBlackout(3),
  DIRECT_ROUTE_LOST,
  buildBlackout(20),
  { name: "new NAT address", inject: ({ network }: Environment): Promise<void> => network.rebindNat() },
  UDP_BLOCKED,
  NEW_ADDRESS,
  {
    name: "signaling node killed and direct route lost",
    remainingPath: "relay",
    inject: async ({ network, cluster }: Environment): Promise<void> => {
      await cluster.killNodeOfFieldPeer();
      await network.dropDirectPackets();
    },
  },
];

export async function waitForFreshVideo(expert: Page): Promise<void> {
  const startTime = Date.now();
  await waitUntil(
    "the expert sees fresh video",
    async (): Promise<boolean> => ((await readProbe(expert)).freshTimes.at(-RECOVERED_PICTURE_COUNT) ?? 0) > startTime,
  );
}

/** Returns when the fault took effect, and the longest gap between fresh pictures less the outage. */
export async function measureFreeze(
  environment: Environment,
  expert: Page,
  fault: Fault,
): Promise<{ faultTime: number; excessFreezeMs: number }> {
  const startIndex = (await readProbe(expert)).freshTimes.length - 1;
  await fault.inject(environment);
  const faultTime = Date.now();
  environment.appendLog("test", fault.name);
  let outageMs = 0;
  if (fault.outageMs) {
    await sleep(fault.outageMs);
    outageMs = Date.now() - faultTime;
    await environment.network.removeFaults();
    environment.appendLog("test", "the outage has ended");
  }
  await waitForFreshVideo(expert);
  const times = (await readProbe(expert)).freshTimes.slice(startIndex);
  const gaps = times.map((time: number, index: number): number => time - (times[index - 1] ?? time));
  return { faultTime, excessFreezeMs: Math.max(...gaps) - outageMs };
}
