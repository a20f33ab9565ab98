import { spawn, type ChildProcess } from "node:child_process";
import { EventEmitter, once } from "node:events";
import type { Readable, Writable } from "node:stream";
import type { Role } from "../../src/index.js";
import { BLANK_URL, type Environment } from "./environment.js";
import { WAIT_TIMEOUT_MS, waitUntil } from "./process.js";

interface Reply {
  id?: number;
  error?: unknown;
  result: { targetId: string; sessionId: string; result: { value: unknown }; exceptionDetails?: unknown };
}

/** A tab behind another tab. It uses the DevTools protocol directly, because Playwright keeps every page visible. */
export class HiddenTab {
  private readonly replies = new EventEmitter();
  private commandCount: number = 0;
  private sessionId: string | undefined;

  private constructor(private readonly browser: ChildProcess) {
    let incomplete = "";
    (browser.stdio[4] as Readable).setEncoding("utf8").on("data", (data: string): void => {
      const messages = (incomplete + data).split("\0");
      incomplete = messages.pop() ?? "";
      for (const message of messages) {
        const reply = JSON.parse(message) as Reply;
        this.replies.emit(String(reply.id), reply);
      }
    });
  }

  static async launch(environment: Environment, role: Role): Promise<HiddenTab> {
    const { executablePath, profileDirectory } = await environment.prepareBrowser(role);
    const flags = ["--headless", "--remote-debugging-pipe", `--user-data-dir=${profileDirectory}`];
    if (process.getuid?.() === 0) flags.push("--no-sandbox");
    return new HiddenTab(spawn(executablePath, flags, { stdio: ["ignore", "ignore", "ignore", "pipe", "pipe"] }));
  }

  /** Opens the tab, runs `script` while it is visible, and hides it. */
  async openAndHide(script: string): Promise<void> {
    const { targetId } = await this.sendCommand("Target.createTarget", { url: BLANK_URL });
    this.sessionId = (await this.sendCommand("Target.attachToTarget", { targetId, flatten: true })).sessionId;
    await this.waitForValue("location.href", BLANK_URL);
    await this.evaluate(script);
    await this.sendCommand("Target.createTarget", { url: "about:blank" });
    await this.waitForValue("document.visibilityState", "hidden");
  }

  async evaluate(expression: string): Promise<unknown> {
    return (await this.sendCommand("Runtime.evaluate", { expression, awaitPromise: true, returnByValue: true })).result.value;
  }

  /** An evaluation fails if a navigation destroys its context, so failures count as other values. */
  waitForValue(expression: string, expected: string): Promise<void> {
    return waitUntil(
      `${expression} is ${expected}`,
      async (): Promise<boolean> => (await this.evaluate(expression).catch(String)) === expected,
    );
  }

  async close(): Promise<void> {
    if (this.browser.kill()) await once(this.browser, "exit");
  }

  private async sendCommand(method: string, params: object): Promise<Reply["result"]> {
    const id = ++this.commandCount;
    (this.browser.stdio[3] as Writable).write(`${JSON.stringify({ id, method, params, sessionId: this.sessionId })}\0`);
    const [reply] = (await once(this.replies, String(id), { signal: AbortSignal.timeout(WAIT_TIMEOUT_MS) })) as [Reply];
    if (reply.error ?? reply.result.exceptionDetails) throw new Error(`${method} failed: ${JSON.stringify(reply)}`);
    return reply.result;
  }
}
