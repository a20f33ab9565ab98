import { createHash, randomBytes } from "node:crypto";
import { appendFileSync, createReadStream, readdirSync, rmSync } from "node:fs";
import { join } from "node:path";
import { pipeline } from "node:stream/promises";
import type { Page } from "puppeteer-core";
import type { PathKind, Role, Status, Transfer } from "../../src/index.js";
import type { Probe } from "../pages/probe.js";
import { PAGE_URL, type Environment, type FurtherBrowser } from "./environment.js";
import { waitUntil } from "./process.js";

export async function readProbe(page: Page): Promise<Probe> {
  return JSON.parse(await page.evaluate((): string => JSON.stringify(probe))) as Probe;
}

export function formatLink(environment: Environment, token: string): string {
  const urls = environment.cluster.urls.map((url: string): string[] => ["url", url]);
  return `${PAGE_URL}#${new URLSearchParams([["token", token], ...urls]).toString()}`;
}

export function selectTransfer(name: string, state: Transfer["state"]): string {
  return `#transfers li[data-state=${state}][data-name=${JSON.stringify(name)}]`;
}

/** The call page, operated as a user would. */
export class CallPage {
  constructor(
    readonly page: Page,
    private readonly downloadDirectory: string = "",
  ) {}

  static async open(
    environment: Environment,
    role: Role,
    url: string = formatLink(environment, environment.issueToken(role)),
    further?: FurtherBrowser,
  ): Promise<CallPage> {
    return new CallPage(
      await environment.openTab(role, url, further),
      environment.getDownloadDirectory(further?.id ?? role),
    );
  }

  /** Waits until a rendered element matches `selector`. */
  async waitForElement(selector: string): Promise<void> {
    await waitUntil(`the page shows ${selector}`, async (): Promise<number> => this.countElements(selector));
  }

  countElements(selector: string): Promise<number> {
    return this.page.evaluate(
      (query: string): number =>
        [...document.querySelectorAll(query)].filter((element: Element): boolean => element.checkVisibility()).length,
      selector,
    );
  }

  waitForStatus(status: Status["status"], path?: PathKind): Promise<void> {
    return this.waitForElement(`#status[data-status=${status}]${path ? `[data-path=${path}]` : ""}`);
  }

  readText(): Promise<string> {
    return this.page.evaluate((): string => document.body.innerText);
  }

  async waitForText(expected: string | RegExp): Promise<void> {
    let text = "";
    const hasText = async (): Promise<boolean> => {
      text = await this.readText();
      return typeof expected === "string" ? text.includes(expected) : expected.test(text);
    };
    await waitUntil(`the page shows ${String(expected)}`, hasText).catch((cause: unknown): never => {
      throw new Error(`expected ${String(expected)} in the page's text:\n${text}`, { cause });
    });
  }

  /** Clicks the enabled button with the text `name` inside an element that matches `scope`. */
  async clickButton(name: string, scope: string = "body"): Promise<void> {
    const focusButton = (query: string, text: string): { isClicked: boolean } | undefined => {
      const button = [...document.querySelectorAll<HTMLElement>(query)].find(
        (candidate: Element): boolean => candidate.textContent === text && candidate.checkVisibility(),
      );
      const outcome = { isClicked: false };
      button?.addEventListener("click", (): void => void (outcome.isClicked = true));
      button?.focus();
      return button && document.activeElement === button ? outcome : undefined;
    };
    await this.page.bringToFront();
    // A stored file's row is replaced when its session reports the file, which takes the focus from its button.
    await waitUntil(`the button "${name}" in ${scope} is clicked`, async (): Promise<boolean> => {
      const outcome = await this.page.evaluateHandle(focusButton, `${scope} button:enabled`, name);
      if (!(await outcome.jsonValue())) return false;
      // A key press reaches the button even if the layout shifts meanwhile.
      await this.page.keyboard.press("Enter");
      // A click that navigates invalidates the handle.
      return (await outcome.jsonValue().catch((): undefined => undefined))?.isClicked ?? true;
    });
  }

  /** Clicks a button that asks a question, and agrees. */
  async confirmButton(name: string, scope?: string): Promise<void> {
    await this.clickButton(name, scope);
    await this.clickButton("Yes", "#question");
  }

  async sendChat(text: string): Promise<void> {
    await (await this.page.waitForSelector("#chat-text:enabled"))?.focus();
    await this.page.keyboard.sendCharacter(text);
    await this.page.keyboard.press("Enter");
  }

  listMessages(): Promise<string[]> {
    return this.page.$$eval("#messages li", (rows: Element[]): string[] =>
      rows.map((row: Element): string => row.textContent),
    );
  }

  async hasSoundSince(time: number): Promise<boolean> {
    return ((await readProbe(this.page)).soundTimes.at(-1) ?? 0) > time;
  }

  /** Waits for sound that is newer than anything in the jitter buffer. */
  async waitForSound(): Promise<void> {
    const time = Date.now() + 500;
    await waitUntil("the remote stream carries sound", (): Promise<boolean> => this.hasSoundSince(time));
  }

  async sendFile(...paths: string[]): Promise<void> {
    await (await this.page.waitForSelector("input#files:enabled"))?.uploadFile(...paths);
  }

  /** Selects files of zeros, which need neither disk space nor memory. `sizes` has the megabytes for each name. */
  async selectGeneratedFiles(sizes: Record<string, number>): Promise<void> {
    const selectFiles = (input: HTMLInputElement, entries: [string, number][]): void => {
      const chosen = new DataTransfer();
      const block = new Blob([new Uint8Array(1e6)]);
      for (const [name, blockCount] of entries) chosen.items.add(new File(Array<Blob>(blockCount).fill(block), name));
      Object.assign(input, { files: chosen.files }).dispatchEvent(new Event("change"));
    };
    await (await this.page.waitForSelector("input#files:enabled"))?.evaluate(selectFiles, Object.entries(sizes));
  }

  waitForTransfer(name: string, state: Transfer["state"]): Promise<void> {
    return this.waitForElement(selectTransfer(name, state));
  }

  async getSavedBytes(name: string): Promise<number> {
    await this.waitForTransfer(name, "active");
    return this.page.$eval(selectTransfer(name, "active"), (row: Element): number =>
      Number(row.getAttribute("data-saved-bytes")),
    );
  }

  /** Waits until the file `name` can be downloaded, downloads it and returns its SHA-256. */
  async downloadDigest(name: string): Promise<string> {
    await this.clickButton("Download", `li[data-name=${JSON.stringify(name)}]`);
    const path = await this.waitForDownload();
    return computeDigest(path).finally((): void => rmSync(path));
  }

  /** Returns the path of the only download, once it has finished. */
  async waitForDownload(): Promise<string> {
    let previousNames = "";
    // Firefox creates an empty file under the final name just before its partial file.
    const savedName = await waitUntil("a download has finished", (): string | undefined => {
      const names = readdirSync(this.downloadDirectory);
      const isStable = previousNames === (previousNames = names.join());
      return isStable && names.length === 1 && !/^\.|\.(crdownload|part)$/.test(previousNames) ? names[0] : undefined;
    });
    return join(this.downloadDirectory, savedName);
  }
}

export interface Call {
  field: CallPage;
  expert: CallPage;
}

export async function startCall(environment: Environment): Promise<Call> {
  const [field, expert] = await Promise.all([
    CallPage.open(environment, "field"),
    CallPage.open(environment, "expert"),
  ]);
  await waitUntilHealthy({ field, expert }, "direct");
  return { field, expert };
}

/** Runs the command `invitation`, and returns the link of the participant whom it adds. */
export async function inviteParticipant(environment: Environment, invitation: string): Promise<string> {
  return formatLink(environment, await environment.cluster.issueParticipantToken(invitation));
}

export async function joinCall(
  environment: Environment,
  role: Role,
  invitation: string,
  further?: FurtherBrowser,
): Promise<CallPage> {
  return CallPage.open(environment, role, await inviteParticipant(environment, invitation), further);
}

export async function waitUntilHealthy({ field, expert }: Call, path?: PathKind): Promise<void> {
  await Promise.all([field.waitForStatus("healthy", path), expert.waitForStatus("healthy", path)]);
}

export async function listStoredFiles({ page }: CallPage): Promise<string[]> {
  return page.evaluate((): Promise<string[]> => listStorage());
}

export function createRandomFile(environment: Environment, name: string, size: number): string {
  const path = join(environment.directory, name);
  const blockSize = 1 << 24;
  for (let offset = 0; offset <= size; offset += blockSize)
    appendFileSync(path, randomBytes(Math.min(blockSize, size - offset)));
  return path;
}

export async function computeDigest(path: string): Promise<string> {
  const hash = createHash("sha256");
  await pipeline(createReadStream(path), hash);
  return hash.digest("hex");
}
