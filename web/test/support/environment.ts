import { randomUUID } from "node:crypto";
import { mkdtempSync } from "node:fs";
import { rm } from "node:fs/promises";
import { availableParallelism, tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { buildSync } from "esbuild";
import type { Browser, ConsoleMessage, Page } from "puppeteer-core";
import type { Role } from "../../src/index.js";
import { launchBrowser, type BrowserName } from "./browsers.js";
import { Cluster } from "./cluster.js";
import { Network, type NetworkOptions } from "./network.js";
import { waitUntil, type NamespaceProcess } from "./process.js";
import { restrictToSafariInterfaces } from "./safari-interfaces.js";
import { SoundCard } from "./sound-card.js";

const BINARY_DIRECTORY: string = resolve("../bin");
export const GALEWRIGHT_PATH: string = join(BINARY_DIRECTORY, "galewright");
export const TESTBED_PATH: string = join(BINARY_DIRECTORY, "testbed");
/** Each peer's namespace has its own page server, so that loading the page does not depend on the link. */
const PAGE_ADDRESS = "127.0.0.1:8080";
export const PAGE_URL: string = `http://${PAGE_ADDRESS}/`;
/** A document of the page's origin that runs no script. */
export const BLANK_URL: string = `${PAGE_URL}NOTICE`;
/** tsx wraps named functions in this helper, also those that a test passes to a page. */
const NAME_HELPER_SCRIPT = "globalThis.__name = (target) => target;";

/** Options of `describe` that run its tests side by side. With the other test files, each gets about 4 cores. */
export const PARALLEL = { concurrency: Math.ceil(availableParallelism() / 16) };

export interface EnvironmentOptions extends NetworkOptions {
  /** The default is $GALEWRIGHT_BROWSER, or Chromium. */
  browsers?: Partial<Record<Role, BrowserName>>;
  chromiumFlags?: Partial<Record<Role, string[]>>;
  /** Applies to Chromium. The default is whether $GALEWRIGHT_BROWSER is "safari-interfaces". */
  hasSafariInterfaces?: boolean;
  firefoxPreferences?: Record<string, unknown>;
  /** Replaces Firefox's mock audio device, whose clock runs slow in proportion to its work. */
  usesPulseAudio?: boolean;
  /** Gives the browsers of these roles the speaker and microphone of a SoundCard. Chromium then has no camera. */
  soundCardRoles?: Role[];
  /** Runs in each tab before the page's own scripts. The default is ../pages/probe.ts. */
  initScript?: string;
  /** Holds `galewright` and `testbed` of the build whose nodes and call page are used. */
  binaryDirectory?: string;
  /** Generates the cluster's certificates, but starts no node. */
  withoutNodes?: boolean;
  relayCount?: 1 | 2 | 3;
  sfuCount?: 1 | 2;
  /** Gives the cluster a directory for the files of calls. */
  hasStorage?: boolean;
  /** The region of each signaling node, and of the relay with the same index. */
  regions?: string[];
}

/** A further browser in the namespace of a role, with its own profile, as for another expert of a group call. */
export interface FurtherBrowser {
  id: string;
  name: BrowserName;
}

export function bundlePageScript(name: string): string {
  return (
    buildSync({ entryPoints: [`test/pages/${name}.ts`], bundle: true, ignoreAnnotations: true, write: false })
      .outputFiles[0]?.text ?? ""
  );
}

const openEnvironments = new Set<Environment>();
for (const signal of ["SIGINT", "SIGTERM"]) {
  process.once(signal, (): void => {
    const closures = [...openEnvironments].map((environment: Environment): Promise<void> => environment.close());
    void Promise.allSettled(closures).then((): never => process.exit(1));
  });
}

/** A network, a cluster, one session, and a browser for each peer that needs one. Environments share nothing. */
export class Environment {
  readonly directory: string = mkdtempSync(join(tmpdir(), "galewright-browser-"));
  readonly network: Network;
  readonly cluster: Cluster;
  sessionId: string = randomUUID();
  /** The pages' console output. */
  readonly logLines: string[] = [];
  /** Holds the card of each of `soundCardRoles` once its browser has started. */
  readonly soundCards = new Map<Role, SoundCard>();
  /** The words to put before the command of each role's browser. */
  readonly browserPrefixes = new Map<Role, string[]>();
  /** By role, or by the ID of a FurtherBrowser. */
  private readonly browsers = new Map<string, Promise<Browser>>();
  private readonly pageServers = new Map<Role, NamespaceProcess>();

  private constructor(private readonly options: EnvironmentOptions) {
    this.network = new Network(this.directory, options);
    this.cluster = new Cluster(
      this.network,
      this.directory,
      this.getProgramPath("galewright"),
      options.relayCount,
      options.regions,
      options.sfuCount,
    );
    openEnvironments.add(this);
  }

  /** Runs `use` in a new environment, and prints the pages' console output if it fails. */
  static async run<Result>(
    use: (environment: Environment) => Promise<Result>,
    options: EnvironmentOptions = {},
  ): Promise<Result> {
    const environment = new Environment(options);
    let printsLog = true;
    try {
      await environment.network.connectHosts(TESTBED_PATH);
      await environment.cluster.generateConfiguration(options.hasStorage);
      if (!options.withoutNodes) await environment.cluster.startNodes();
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

  getDownloadDirectory(browserId: string): string {
    return join(this.directory, `downloads-${browserId}`);
  }

  getProfileDirectory(browserId: string): string {
    return join(this.directory, `profile-${browserId}`);
  }

  /** Kills every process of the device of `role`. Its next tab starts the browser again, with the same profile. */
  async killBrowser(role: Role): Promise<void> {
    await waitUntil(`the processes of ${role} have exited`, async (): Promise<boolean> => {
      await this.network.killProcesses(role);
      return (await this.network.listProcessIds(role)).length === 0;
    });
    await (await this.browsers.get(role))?.disconnect();
    this.browsers.delete(role);
    this.pageServers.delete(role);
  }

  /** Opens a tab in the browser of `role`, which hides that browser's other tabs. */
  async openTab(role: Role, url: string, further?: FurtherBrowser): Promise<Page> {
    const { browsers, hasSafariInterfaces = process.env.GALEWRIGHT_BROWSER === "safari-interfaces" } = this.options;
    const defaultName = process.env.GALEWRIGHT_BROWSER === "firefox" ? "firefox" : "chromium";
    const { id, name } = further ?? { id: role, name: browsers?.[role] ?? defaultName };
    const browser = this.browsers.get(id) ?? this.startBrowser(role, id, name);
    this.browsers.set(id, browser);
    const page = await (await browser).newPage();
    page.on("console", (message: ConsoleMessage): void => this.appendLog(id, message.text()));
    page.on("pageerror", (error: unknown): void => this.appendLog(id, `uncaught ${String(error)}`));
    if (hasSafariInterfaces && name !== "firefox") await restrictToSafariInterfaces(page);
    await page.evaluateOnNewDocument(NAME_HELPER_SCRIPT + (this.options.initScript ?? bundlePageScript("probe")));
    await page.goto(url);
    return page;
  }

  async close(): Promise<void> {
    for (const browser of await Promise.allSettled(this.browsers.values())) {
      if (browser.status === "fulfilled") await browser.value.disconnect();
    }
    await this.network.close();
    await rm(this.directory, { recursive: true, force: true, maxRetries: 5 });
    openEnvironments.delete(this);
  }

  private getProgramPath(name: string): string {
    return join(this.options.binaryDirectory ?? BINARY_DIRECTORY, name);
  }

  private async startBrowser(role: Role, id: string, name: BrowserName): Promise<Browser> {
    const pageServer =
      this.pageServers.get(role) ??
      this.network.startProcess(role, [this.getProgramPath("testbed"), "page", PAGE_ADDRESS]);
    this.pageServers.set(role, pageServer);
    await pageServer.waitForEvent("ready");
    const { chromiumFlags, firefoxPreferences = {}, usesPulseAudio, soundCardRoles } = this.options;
    const usesRealMicrophone = soundCardRoles?.includes(role);
    const hasCard = usesRealMicrophone === true || (usesPulseAudio === true && name === "firefox");
    const card = hasCard ? await SoundCard.start(this.network, join(this.directory, `sound-${id}`)) : undefined;
    if (card && usesRealMicrophone) this.soundCards.set(role, card);
    return launchBrowser(name, {
      network: this.network,
      role,
      profileDirectory: this.getProfileDirectory(id),
      commandPrefix: this.browserPrefixes.get(role),
      downloadDirectory: this.getDownloadDirectory(id),
      chromiumFlags: [
        `--ignore-certificate-errors-spki-list=${this.cluster.listKeyDigests().join()}`,
        ...(chromiumFlags?.[role] ?? []),
      ],
      firefoxPreferences,
      soundServer: card?.address,
      usesRealMicrophone,
    });
  }
}
