// Launches browsers in network namespaces. Their throttling of hidden tabs stays on, as for a user.

import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdirSync, writeFileSync } from "node:fs";
import { createServer, type AddressInfo, type Socket } from "node:net";
import { join } from "node:path";
import { pipeline } from "node:stream/promises";
import puppeteer, { type Browser } from "puppeteer-core";
import type { Role } from "../../src/index.js";
import type { Network } from "./network.js";
import { WAIT_TIMEOUT_MS, waitUntil } from "./process.js";

export type BrowserName = "chromium" | "firefox";

export interface LaunchOptions {
  network: Network;
  role: Role;
  profileDirectory: string;
  downloadDirectory: string;
  /** The words to put before the browser's command, inside its namespaces. */
  commandPrefix?: string[];
  chromiumFlags: string[];
  firefoxPreferences: Record<string, unknown>;
  /** The address of a PulseAudio server. */
  soundServer?: string;
  /** Uses the microphone of `soundServer`. Chromium then has no camera. */
  usesRealMicrophone?: boolean;
}

const CHROMIUM_FLAGS: string[] = [
  "--headless",
  "--no-sandbox",
  "--disable-gpu",
  "--disable-dev-shm-usage",
  "--disable-quic",
  "--no-first-run",
  "--disable-background-networking",
  "--disable-component-update",
  "--disable-extensions",
  "--disable-sync",
  "--password-store=basic",
  "--use-fake-ui-for-media-stream",
];

const FIREFOX_PREFERENCES: Record<string, unknown> = {
  "media.navigator.permission.disabled": true,
  "browser.download.folderList": 2,
  "browser.download.alwaysOpenPanel": false,
  "network.proxy.type": 0,
  "network.captive-portal-service.enabled": false,
  "network.connectivity-service.enabled": false,
  "dom.storageManager.prompt.testing": true,
  "dom.storageManager.prompt.testing.allow": true,
};

function launchChromium({
  network,
  role,
  profileDirectory,
  downloadDirectory,
  commandPrefix = [],
  chromiumFlags,
  soundServer,
  usesRealMicrophone,
}: LaunchOptions): Promise<Browser> {
  const deviceFlags = usesRealMicrophone ? [] : ["--use-fake-device-for-media-stream=device-count=3"];
  const executablePath = `${profileDirectory}.sh`;
  const prefix = [...network.getCommandPrefix(role), ...commandPrefix].map((word: string): string => `'${word}'`);
  writeFileSync(executablePath, `#!/bin/sh\nexec ${prefix.join(" ")} "\${CHROMIUM:-chromium}" "$@"\n`, { mode: 0o700 });
  return puppeteer.launch({
    executablePath,
    pipe: true,
    ignoreDefaultArgs: true,
    env: { ...process.env, PULSE_SERVER: soundServer },
    args: [...CHROMIUM_FLAGS, ...deviceFlags, `--user-data-dir=${profileDirectory}`, ...chromiumFlags, "about:blank"],
    downloadBehavior: { policy: "allow", downloadPath: downloadDirectory },
    networkEnabled: false,
    timeout: WAIT_TIMEOUT_MS,
    handleSIGINT: false,
    handleSIGTERM: false,
  });
}

/** Firefox is controlled only over TCP, so a loopback port is forwarded to the same port in its namespace. */
async function launchFirefox({
  network,
  role,
  profileDirectory,
  downloadDirectory,
  commandPrefix = [],
  firefoxPreferences,
  soundServer,
  usesRealMicrophone,
}: LaunchOptions): Promise<Browser> {
  const preferences = Object.entries({
    ...FIREFOX_PREFERENCES,
    // Without an audio device, an AudioContext never starts.
    "media.cubeb.force_mock_context": !soundServer,
    "media.navigator.streams.fake": !usesRealMicrophone,
    "browser.download.dir": downloadDirectory,
    ...firefoxPreferences,
  });
  const formatPreference = ([name, value]: [string, unknown]): string =>
    `user_pref("${name}", ${JSON.stringify(value)});\n`;
  mkdirSync(profileDirectory, { recursive: true });
  writeFileSync(join(profileDirectory, "user.js"), preferences.map(formatPreference).join(""));

  const forwarder = createServer().listen(0, "127.0.0.1").unref();
  await once(forwarder, "listening");
  const { port } = forwarder.address() as AddressInfo;
  forwarder.on("connection", (socket: Socket): void => {
    const script = `process.stdin.pipe(net.connect(${port}, "127.0.0.1").setNoDelay()).pipe(process.stdout)`;
    const bridge = spawn("ip", ["netns", "exec", network.getNamespace(role), process.execPath, "-e", script]);
    void Promise.allSettled([pipeline(socket.setNoDelay(), bridge.stdin), pipeline(bridge.stdout, socket)]);
  });
  const firefox = network.startProcess(role, [
    ...commandPrefix,
    ...(soundServer ? ["env", `PULSE_SERVER=${soundServer}`] : []),
    process.env.FIREFOX ?? "firefox-esr",
    "--headless",
    "--no-remote",
    "--profile",
    profileDirectory,
    `--remote-debugging-port=${port}`,
    "about:blank",
  ]);
  await waitUntil("Firefox listens", (): boolean => firefox.errorOutput.includes("WebDriver BiDi listening"));
  const browser = await puppeteer.connect({
    browserWSEndpoint: `ws://127.0.0.1:${port}/session`,
    protocol: "webDriverBiDi",
    acceptInsecureCerts: true,
    networkEnabled: false,
  });
  forwarder.close();
  return browser;
}

export function launchBrowser(name: BrowserName, options: LaunchOptions): Promise<Browser> {
  mkdirSync(options.downloadDirectory, { recursive: true });
  return name === "chromium" ? launchChromium(options) : launchFirefox(options);
}
