// The time from opening the call page with an empty cache to the expert's first picture, on a slow link.

import { setTimeout as sleep } from "node:timers/promises";
import { CallPage, formatLink, readProbe } from "../support/call.js";
import { Environment, PAGE_URL, TESTBED_PATH } from "../support/environment.js";
import { CELLULAR, SERVER_ADDRESSES } from "../support/network.js";
import { waitUntil } from "../support/process.js";

const SERVER_ADDRESS: string = SERVER_ADDRESSES["signaling-1.example.test"];
const [SERVER_PORT, FORWARDED_PORT] = [8080, 8082];
/** A page may capture, and gets Brotli, only in a secure context, so a loopback port leads to the far server. */
const FORWARDER_SCRIPT = `net.createServer((client) => {
  stream.pipeline(client, net.connect(${SERVER_PORT}, "${SERVER_ADDRESS}"), client, () => {});
}).listen(${FORWARDED_PORT}, "127.0.0.1", () => console.log('{"name":"ready","value":""}'))`;

async function measureJoins(environment: Environment): Promise<void> {
  const { network } = environment;
  await network
    .startProcess("servers", [TESTBED_PATH, "page", `${SERVER_ADDRESS}:${SERVER_PORT}`])
    .waitForEvent("ready");
  await network.startProcess("field", [process.execPath, "-e", FORWARDER_SCRIPT]).waitForEvent("ready");
  const expert = await CallPage.open(environment, "expert");
  const field = await environment.openTab("field", "about:blank");
  const url = formatLink(environment, environment.issueToken("field")).replace(
    PAGE_URL,
    `http://127.0.0.1:${FORWARDED_PORT}/`,
  );
  for (const cache of ["empty", "filled"]) {
    await field.goto("about:blank");
    await sleep(3000);
    const startTime = Date.now();
    await field.goto(url, { waitUntil: "domcontentloaded" });
    const progressTexts = new Set<string>();
    const pictureTime = await waitUntil("the expert sees a picture", async (): Promise<number | undefined> => {
      const text = await field.evaluate((): string => document.querySelector("#status")?.textContent ?? "");
      if (text.startsWith("Loading")) progressTexts.add(text);
      return (await readProbe(expert.page)).freshTimes.find((time: number): boolean => time > startTime);
    });
    console.log(`${cache} cache: ${(pictureTime - startTime) / 1000} s, ${progressTexts.size} steps of progress`);
  }
}

export function measureFirstPicture(kilobitsPerSecond: string = "500"): Promise<void> {
  return Environment.run(measureJoins, { links: [{ ...CELLULAR, bitrate: 1000 * Number(kilobitsPerSecond) }] });
}
