import assert from "node:assert/strict";
import type { Page, WebWorker } from "puppeteer-core";
import type { ConnectOptions, Role, Status } from "../../src/index.js";
import { BLANK_URL, bundlePageScript, type Environment } from "./environment.js";
import { waitUntil } from "./process.js";

/** An expression for the stored sessions of a call page. */
export const LISTING = 'import("./index.js").then((sdk) => sdk.listStoredSessions())';

/** Opens a page whose global `session` is connected. See ../pages/sdk.ts. */
export async function connectSdkPage(
  environment: Environment,
  role: Role,
  options: Partial<Omit<ConnectOptions, "getToken">> = {},
  tokens: string[] = [environment.issueToken(role)],
): Promise<Page> {
  const page = await environment.openTab(role, BLANK_URL);
  await page.evaluate(bundlePageScript("sdk"));
  const parameters: Parameters<typeof connectSession> = [{ urls: environment.cluster.urls, ...options }, tokens];
  await page.evaluate(
    (values: Parameters<typeof connectSession>): Promise<void> => connectSession(...values),
    parameters,
  );
  return page;
}

export async function waitForExpression(page: Page, expression: string, timeoutMs?: number): Promise<void> {
  await waitUntil(expression, (): Promise<unknown> => page.evaluate(expression), timeoutMs);
}

export async function waitForReason(page: Page, reason: Status["reason"]): Promise<void> {
  await waitUntil(
    `the reason is ${reason}`,
    async (): Promise<boolean> => (await page.evaluate((): string => session.status.reason)) === reason,
  );
}

export async function sendDiskFile(page: Page, path: string): Promise<void> {
  const input = await page.evaluateHandle((): HTMLInputElement =>
    document.body.appendChild(Object.assign(document.createElement("input"), { type: "file" })),
  );
  await input.uploadFile(path);
  await input.evaluate(({ files }: HTMLInputElement): Promise<string> => session.sendFile(files?.[0] as File));
}

export function findStorageWorker(page: Page): WebWorker {
  const worker = page.workers().find((candidate: WebWorker): boolean => candidate.url().endsWith("storage-worker.js"));
  assert.ok(worker, "the page has no storage worker");
  return worker;
}
