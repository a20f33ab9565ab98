import { createHash, randomBytes } from "node:crypto";
import { appendFileSync, createReadStream } from "node:fs";
import { join } from "node:path";
import { pipeline } from "node:stream/promises";
import type { Locator, Page } from "playwright-core";
import type { PathKind, Role, Status, Transfer } from "../../src/index.js";
import type { Probe } from "../pages/probe.js";
import { PAGE_URL, type Environment } from "./environment.js";
import { waitUntil } from "./process.js";

export function readProbe(page: Page): Promise<Probe> {
  return page.evaluate((): Probe => probe);
}

/** The call page, operated as a user would. */
export class CallPage {
  constructor(readonly page: Page) {}

  static async open(environment: Environment, role: Role, token: string = environment.issueToken(role)): Promise<CallPage> {
    const fragment = new URLSearchParams([
      ["token", token],
      ...environment.cluster.urls.map((url: string): string[] => ["url", url]),
    ]);
    return new CallPage(await environment.openTab(role, `${PAGE_URL}#${fragment.toString()}`));
  }

  waitForStatus(status: Status["status"], path?: PathKind): Promise<void> {
    return this.page.locator(`#status[data-status=${status}]${path ? `[data-path=${path}]` : ""}`).waitFor();
  }

  waitForText(text: string | RegExp): Promise<void> {
    return this.page.getByText(text).first().waitFor();
  }

  clickButton(name: string): Promise<void> {
    return this.page.getByRole("button", { name, exact: true }).click();
  }

  async hasSoundSince(time: number): Promise<boolean> {
    return ((await readProbe(this.page)).soundTimes.at(-1) ?? 0) > time;
  }

  /** Waits for sound that is newer than anything in the jitter buffer. */
  waitForSound(): Promise<void> {
    const time = Date.now() + 500;
    return waitUntil("the remote stream carries sound", (): Promise<boolean> => this.hasSoundSince(time));
  }

  sendFile(path: string): Promise<void> {
    return this.page.locator("#files").setInputFiles(path);
  }

  findTransfer(name: string, state: Transfer["state"]): Locator {
    return this.page.locator(`#transfers li[data-state=${state}]`, { hasText: name });
  }

  async getSavedBytes(name: string): Promise<number> {
    return Number(await this.findTransfer(name, "active").getAttribute("data-saved-bytes"));
  }

  /** Waits for the file to complete, downloads it and returns its SHA-256. */
  async downloadDigest(name: string): Promise<string> {
    const row = this.findTransfer(name, "completed");
    await row.waitFor();
    const [download] = await Promise.all([this.page.waitForEvent("download"), row.getByText("Download").click()]);
    return computeDigest(await download.path());
  }
}

export interface Call {
  field: CallPage;
  expert: CallPage;
}

export async function startCall(environment: Environment): Promise<Call> {
  const [field, expert] = await Promise.all([CallPage.open(environment, "field"), CallPage.open(environment, "expert")]);
  await waitUntilHealthy({ field, expert }, "direct");
  return { field, expert };
}

export async function waitUntilHealthy({ field, expert }: Call, path?: PathKind): Promise<void> {
  await Promise.all([field.waitForStatus("healthy", path), expert.waitForStatus("healthy", path)]);
}

export function createRandomFile(environment: Environment, name: string, size: number): string {
  const path = join(environment.directory, name);
  const blockSize = 1 << 24;
  for (let offset = 0; offset <= size; offset += blockSize) appendFileSync(path, randomBytes(Math.min(blockSize, size - offset)));
  return path;
}

export async function computeDigest(path: string): Promise<string> {
  const hash = createHash("sha256");
  await pipeline(createReadStream(path), hash);
  return hash.digest("hex");
}
