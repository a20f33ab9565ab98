import { randomUUID } from "node:crypto";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { buildSync } from "esbuild";
import { chromium, type BrowserContext, type ConsoleMessage, type Page } from "playwright-core";
import type { Role } from "../../src/index.js";
import { Cluster } from "./cluster.js";
import { CELLULAR, Network, type LinkProfile } from "./network.js";
import { WAIT_TIMEOUT_MS } from "./process.js";

export const TESTBED_PATH: string = resolve("../bin/testbed");
/** Each peer's namespace has its own page server, because only loopback is a secure context without TLS. */
const PAGE_ADDRESS = "127.0.0.1:8080";
export const PAGE_URL: string = `http://${PAGE_ADDRESS}/`;
/** A document of the page's origin that runs no script. */
export const BLANK_URL: string = `${PAGE_URL}NOTICE`;

const CHROMIUM_FLAGS: string[] = [
  "--disable-gpu",
  "--disable-quic",
  "--no-first-run",
  "--disable-background-networking",
  "--disable-component-update",
  "--disable-sync",
  "--use-fake-device-for-media-stream",
  "--use-fake-ui-for-media-stream",
  "--autoplay-policy=no-user-gesture-required",
];

export function bundlePageScript(name: string): string {
  return buildSync({ entryPoints: [`test/pages/${name}.ts`], bundle: true, write: false }).outputFiles[0]?.text ?? "";
}

/** A network, a cluster, one session, and a Chromium process for each peer that needs one. */
export class Environment {
  readonly directory: string = mkdtempSync(join(tmpdir(), "galewright-browser-"));
  readonly network = new Network();
  readonly cluster = new Cluster(this.network);
  readonly sessionId: string = randomUUID();
  /** The pages' console output. */
  private readonly logLines: string[] = [];
  private readonly browsers = new Map<Role, Promise<BrowserContext>>();

  /** Runs `use` in a new environment, and prints the pages' console output if it fails. */
  static async run<Result>(use: (environment: Environment) => Promise<Result>, profile: LinkProfile = CELLULAR): Promise<Result> {
    const environment = new Environment();
    let printsLog = true;
    try {
      await environment.network.connectHosts(TESTBED_PATH, profile);
      await environment.cluster.startNodes(environment.directory);
      const result = await use(environment);
      printsLog = "GALEWRIGHT_VERBOSE" in process.env;
      return result;
    } finally {
      if (printsLog) console.error(environment.logLines.join("\n"));
      await environment.close();
    }
  }

  issueToken(role: Role): string {
    return this.cluster.issueToken(this.sessionId, role);
  }

  appendLog(source: string, text: string): void {
    this.logLines.push(`${new Date().toISOString().slice(14, 23)} ${source}: ${text}`);
  }

  async openTab(role: Role, url: string): Promise<Page> {
    const browser = this.browsers.get(role) ?? this.launchBrowser(role);
    this.browsers.set(role, browser);
    const page = await (await browser).newPage();
    page.on("console", (message: ConsoleMessage): void => this.appendLog(role, message.text()));
    page.on("pageerror", (error: Error): void => this.appendLog(role, `uncaught ${error.message}`));
    await page.goto(url);
    return page;
  }

  /** Starts the page server of `role`, and returns a script that runs Chromium in its namespace. */
  async prepareBrowser(role: Role): Promise<{ executablePath: string; profileDirectory: string }> {
    await this.network.startProcess(role, [TESTBED_PATH, "page", PAGE_ADDRESS]).waitForEvent("ready");
    const executablePath = join(this.directory, `chromium-${role}`);
    const command = `ip netns exec ${this.network.getNamespace(role)} "\${CHROMIUM:-chromium}" ${CHROMIUM_FLAGS.join(" ")}`;
    writeFileSync(executablePath, `#!/bin/sh\nexec ${command} "$@"\n`, { mode: 0o700 });
    return { executablePath, profileDirectory: join(this.directory, `profile-${role}`) };
  }

  private async launchBrowser(role: Role): Promise<BrowserContext> {
    const { executablePath, profileDirectory } = await this.prepareBrowser(role);
    const browser = await chromium.launchPersistentContext(profileDirectory, { executablePath });
    browser.setDefaultTimeout(WAIT_TIMEOUT_MS);
    await browser.addInitScript(bundlePageScript("probe"));
    return browser;
  }

  private async close(): Promise<void> {
    await Promise.allSettled(
      [...this.browsers.values()].map(async (browser: Promise<BrowserContext>): Promise<void> => (await browser).close()),
    );
    this.network.close();
    rmSync(this.directory, { recursive: true, maxRetries: 5 });
  }
}
