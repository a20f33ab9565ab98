import { setTimeout as sleep } from "node:timers/promises";
import { createRandomFile, selectTransfer, startCall } from "../support/call.js";
import { Environment } from "../support/environment.js";
import { waitUntil } from "../support/process.js";

const PHOTO_SIZE = 1_000_000;
const LINK_BITRATE = 500e3;
const WARM_UP_MS = 10_000;
const TRANSFER_TIMEOUT_MS = 120_000;

/** Counts the page's samples that do not show a live picture, in `data-stalled-count` of the body. */
function countStalledSamples(): void {
  let count = 0;
  setInterval((): void => {
    if (document.querySelector("#status:not([data-status=healthy]), #overlay:not([hidden])")) count++;
    document.body.dataset.stalledCount = String(count);
  }, 100);
}

/** Prints how long a photo takes beside video and speech. The call page sends it as urgent if `name` is an image's. */
export function sendUrgentPhoto(roundTripMs: string = "60", name: string = "photo.jpg"): Promise<void> {
  return Environment.run(
    async (environment: Environment): Promise<void> => {
      const { field, expert } = await startCall(environment);
      await sleep(WARM_UP_MS);
      await expert.page.evaluate(countStalledSamples);
      const startTime = performance.now();
      await field.sendFile(createRandomFile(environment, name, PHOTO_SIZE));
      const isCompleted = (): Promise<number> => expert.countElements(selectTransfer(name, "completed"));
      await waitUntil("the photo has arrived", isCompleted, TRANSFER_TIMEOUT_MS);
      const seconds = (performance.now() - startTime) / 1000;
      const stalledSeconds = Number(await expert.page.evaluate("document.body.dataset.stalledCount")) / 10;
      console.log(`${name} at ${roundTripMs} ms: ${seconds.toFixed(1)} s, of which ${stalledSeconds} s were not live`);
    },
    { links: [{ delayMs: Number(roundTripMs) / 2, lossRatio: 0, bitrate: LINK_BITRATE, queueMs: 200 }] },
  );
}
