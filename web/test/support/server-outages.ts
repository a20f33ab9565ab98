// Faults that strike a call while no registry can help it.

import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import { CallPage, waitUntilHealthy } from "./call.js";
import type { RelayHost } from "./cluster.js";
import type { Environment, EnvironmentOptions } from "./environment.js";
import { measureFreeze, UDP_BLOCKED, waitForFreshVideo } from "./faults.js";
import { waitUntil } from "./process.js";

/** The spare paths and connections of a new call open within this time. */
export const SPARE_SETUP_MS = 6000;

export interface ServerOutage {
  name: string;
  options: EnvironmentOptions;
  /** Whether all signaling nodes are killed before the fault. */
  lacksSignaling: boolean;
  /** `firstRelay` has held the call's first relay path. */
  inject: (environment: Environment, firstRelay: RelayHost) => Promise<void>;
}

export const SERVER_OUTAGES: ServerOutage[] = [
  {
    name: "its region's servers and its direct route fail",
    options: { relayCount: 3, regions: ["eu", "us", "asia"] },
    lacksSignaling: false,
    inject: async ({ cluster, network }: Environment, firstRelay: RelayHost): Promise<void> => {
      cluster.killRegionAndMajority(firstRelay);
      await network.dropDirectPackets();
    },
  },
  {
    name: "both of its relays die",
    options: { relayCount: 3, symmetricNat: true },
    lacksSignaling: true,
    inject: async ({ cluster }: Environment): Promise<void> => {
      const usedRelays = await cluster.listUsedRelays();
      assert.equal(usedRelays.length, 2);
      for (const host of usedRelays) cluster.killRelay(host);
    },
  },
  {
    name: "both peers get new addresses",
    options: {},
    lacksSignaling: true,
    inject: ({ network }: Environment): Promise<void> => network.rebindBothNats(),
  },
  {
    name: "the expert changes interfaces",
    options: {},
    lacksSignaling: true,
    inject: ({ network }: Environment): Promise<void> => network.replaceExpertInterface(),
  },
  {
    name: "the field peer moves to a network without UDP",
    options: {},
    lacksSignaling: true,
    inject: async (environment: Environment): Promise<void> => {
      await UDP_BLOCKED.inject(environment);
      await environment.network.rebindNat();
    },
  },
];

/**
 * Starts a call, injects `outage`, waits for fresh video and returns the longest gap in it, in milliseconds.
 * If all signaling nodes were killed, it also restarts them and waits until the call is healthy.
 */
export async function measureOutage(environment: Environment, outage: ServerOutage): Promise<number> {
  const { cluster } = environment;
  const [field, expert, firstRelay] = await Promise.all([
    CallPage.open(environment, "field"),
    CallPage.open(environment, "expert"),
    waitUntil("a relay is used", async (): Promise<RelayHost | undefined> => (await cluster.listUsedRelays())[0]),
  ]);
  await waitUntilHealthy({ field, expert });
  if (outage.options.symmetricNat)
    await waitUntil("two relays are used", async (): Promise<boolean> => (await cluster.listUsedRelays()).length > 1);
  await sleep(SPARE_SETUP_MS);
  if (outage.lacksSignaling) await cluster.killSignalingNodes();
  await waitForFreshVideo(expert.page);
  const fault = { name: outage.name, inject: (): Promise<void> => outage.inject(environment, firstRelay) };
  const { excessFreezeMs } = await measureFreeze(environment, expert.page, fault);
  if (outage.lacksSignaling) {
    await cluster.startSignalingNodes();
    await waitUntilHealthy({ field, expert });
  }
  return excessFreezeMs;
}
