// Orders of a sender's storage operations that a slow disk produces.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { Page, WebWorker } from "puppeteer-core";
import { Environment } from "../support/environment.js";
import { waitUntil } from "../support/process.js";
import { connectSdkPage, waitForExpression } from "../support/sdk-page.js";

const CHROMIUM = { browsers: { field: "chromium", expert: "chromium" } } as const;
/** An offer takes two round trips of 60 ms to reach the expert. */
const OFFER_DELAY_MS = 1500;
/** The engine's calls of a method of the store wait from `holdCalls` until `releaseCalls`. */
const HOLD_CALLS_SCRIPT = `{
  const { postMessage } = MessagePort.prototype;
  globalThis.heldCalls = {};
  MessagePort.prototype.postMessage = function (...values) {
    const send = () => postMessage.apply(this, values);
    if (!heldCalls[values[0]?.path?.at(-1)]?.push(send)) send();
  };
  globalThis.holdCalls = (method) => void (heldCalls[method] = []);
  globalThis.releaseCalls = (method) => {
    for (const send of heldCalls[method]) send();
    delete heldCalls[method];
  };
}`;

async function waitInWorker(worker: WebWorker, expression: string): Promise<void> {
  await waitUntil(expression, (): Promise<unknown> => worker.evaluate(expression));
}

/** Sends a file, and returns both pages and the sender's engine worker once a call of `heldMethod` waits. */
async function sendWithHeldCall(environment: Environment, heldMethod: string): Promise<[Page, Page, WebWorker]> {
  const [field, expert] = await Promise.all([
    connectSdkPage(environment, "field", { video: { disabled: true } }),
    connectSdkPage(environment, "expert"),
  ]);
  await waitForExpression(field, `session.status.status !== "connecting"`);
  const worker = await waitUntil("the page has an engine worker", (): WebWorker | undefined =>
    field.workers().find((candidate: WebWorker): boolean => candidate.url().endsWith("engine-worker.js")),
  );
  await worker.evaluate(`${HOLD_CALLS_SCRIPT} holdCalls("${heldMethod}")`);
  await field.evaluate(`void session.sendFile(new File(["text"], "note.txt"))`);
  await waitInWorker(worker, `heldCalls.${heldMethod}.length`);
  return [field, expert, worker];
}

async function checkOfferOrder(environment: Environment): Promise<void> {
  const [, expert, worker] = await sendWithHeldCall(environment, "saveState");
  await sleep(OFFER_DELAY_MS);
  assert.deepEqual(await expert.evaluate("Object.keys(transfers)"), [], "the offer has preceded the write");
  await worker.evaluate(`releaseCalls("saveState")`);
  await waitForExpression(expert, `transfers["note.txt"]?.state === "completed"`);
}

async function checkCancellationDuringRead(environment: Environment): Promise<void> {
  const [field, , worker] = await sendWithHeldCall(environment, "readFile");
  await waitForExpression(field, `transfers["note.txt"]`);
  await field.evaluate(`session.cancelTransfer(transfers["note.txt"].id)`);
  await waitForExpression(field, `transfers["note.txt"].state === "cancelled"`);
  await worker.evaluate(`releaseCalls("readFile")`);
  await waitForExpression(field, "listStorage().then((names) => names.length === 0)");
}

test("a file is offered only once the sender's state has it, so that a restart cannot call it interrupted", (): Promise<void> =>
  Environment.run(checkOfferOrder, CHROMIUM));

test("the copy of a file that is cancelled during a read is deleted", (): Promise<void> =>
  Environment.run(checkCancellationDuringRead, CHROMIUM));
