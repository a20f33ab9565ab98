import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { WebWorker } from "puppeteer-core";
import { Environment } from "../support/environment.js";
import { waitUntil } from "../support/process.js";
import { connectSdkPage, waitForExpression } from "../support/sdk-page.js";

/** An offer takes two round trips of 60 ms to reach the expert. */
const OFFER_DELAY_MS = 1500;
/** Stands for a slow disk: the engine's requests to write its state wait until `releaseWrites` is called. */
const HOLD_WRITES_SCRIPT = `{
  const { postMessage } = MessagePort.prototype;
  globalThis.heldWrites = [];
  MessagePort.prototype.postMessage = function (...values) {
    const send = () => postMessage.apply(this, values);
    if (values[0]?.path?.[0] === "saveState") heldWrites.push(send);
    else send();
  };
  globalThis.releaseWrites = () => {
    MessagePort.prototype.postMessage = postMessage;
    for (const send of heldWrites) send();
  };
}`;

async function checkOfferOrder(environment: Environment): Promise<void> {
  const [field, expert] = await Promise.all([
    connectSdkPage(environment, "field", { video: { disabled: true } }),
    connectSdkPage(environment, "expert"),
  ]);
  await waitForExpression(field, `session.status.status !== "connecting"`);
  const worker = await waitUntil("the page has an engine worker", (): WebWorker | undefined =>
    field.workers().find((candidate: WebWorker): boolean => candidate.url().endsWith("engine-worker.js")),
  );
  await worker.evaluate(HOLD_WRITES_SCRIPT);
  await field.evaluate(`void session.sendFile(new File(["text"], "note.txt"))`);
  await waitUntil("a write of the state is held", (): Promise<unknown> => worker.evaluate("heldWrites.length"));
  await sleep(OFFER_DELAY_MS);
  assert.deepEqual(await expert.evaluate("Object.keys(transfers)"), [], "the offer has preceded the write");
  await worker.evaluate("releaseWrites()");
  await waitForExpression(expert, `transfers["note.txt"]?.state === "completed"`);
}

test("a file is offered only once the sender's state has it, so that a restart cannot call it interrupted", (): Promise<void> =>
  Environment.run(checkOfferOrder, { browsers: { field: "chromium", expert: "chromium" } }));
