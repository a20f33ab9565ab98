import { setTimeout as sleep } from "node:timers/promises";
import { createRandomFile } from "../support/call.js";
import { Environment } from "../support/environment.js";
import type { LinkProfile } from "../support/network.js";
import { connectSdkPage, sendDiskFile, waitForReason } from "../support/sdk-page.js";
import { PlainCall } from "./plain-call.js";

const SATELLITE: LinkProfile = { delayMs: 300, lossRatio: 0.01, bitrate: 20e6, queueMs: 200 };
/** Excludes slow start, which would overstate the rate of a long transfer. */
const WARM_UP_MS = 25_000;
const MEASUREMENT_MS = 30_000;

async function measureGoodput(getReceivedBytes: () => Promise<number>): Promise<string> {
  await sleep(WARM_UP_MS);
  const [startBytes, startTime] = [await getReceivedBytes(), Date.now()];
  await sleep(MEASUREMENT_MS);
  return `${((8 * ((await getReceivedBytes()) - startBytes)) / (Date.now() - startTime) / 1000).toFixed(2)} Mbit/s`;
}

async function measureStockChannel(environment: Environment): Promise<string> {
  const { pages } = await PlainCall.start(environment, SATELLITE.delayMs, "file");
  return measureGoodput((): Promise<number> => pages.expert.evaluate((): number => plainCall.receivedBytes));
}

async function measureSdk(environment: Environment, stripeCount: number): Promise<string> {
  const options = { stripeCount, video: { disabled: true } };
  const [field, expert] = await Promise.all([
    connectSdkPage(environment, "field", options),
    connectSdkPage(environment, "expert", options),
  ]);
  await waitForReason(field, "fresh_evidence");
  await field.evaluate((): string[] => statuses.splice(0));
  await sendDiskFile(field, createRandomFile(environment, "scan.bin", 100e6));
  const goodput = await measureGoodput((): Promise<number> =>
    expert.evaluate(async (): Promise<number> => (await session.getStatistics()).receivedBytes),
  );
  return `${goodput}, ${await field.evaluate((): number => statuses.length)} status changes`;
}

/** Prints file goodput at a round trip of 600 ms and 1% loss. Each variant is "stock" or a stripe count. */
export async function compareGoodput(variants: string = "stock,0,12"): Promise<void> {
  for (const variant of variants.split(",")) {
    const measureVariant = (environment: Environment): Promise<string> =>
      variant === "stock" ? measureStockChannel(environment) : measureSdk(environment, Number(variant));
    console.log(`${variant}: ${await Environment.run(measureVariant, SATELLITE)}`);
  }
}
