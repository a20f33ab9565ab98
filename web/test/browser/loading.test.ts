// The call starts by itself although the connections that load the page break.

import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { CallPage, formatLink } from "../support/call.js";
import { Environment, PARALLEL } from "../support/environment.js";

const PROXY_PORT = 8082;

/** A change of address resets a connection or leaves it silent. Either follows the first 100 bytes of the body. */
type Fault = "reset" | "stall" | "outdated";
/** Resets every connection after this many bytes, of about 1,000,000 in the compressed engine. */
type SizeLimit = number;

/** Forwards to the page's server, and applies the next of a path's faults to each GET. */
const PROXY_SCRIPT = `const faults = JSON.parse(process.argv[1]);
http.createServer(({ url, method, headers }, response) => {
  http.request({ port: 8080, host: "127.0.0.1", path: url, method, headers }, async (upstream) => {
    const pathFaults = method === "GET" && faults[url.slice(1).split("?")[0]];
    const fault = pathFaults?.shift?.();
    const body = Buffer.concat(await upstream.toArray());
    if (fault === "outdated") {
      const script = zlib.gunzipSync(body).toString().replace("API_LEVEL", "OTHER_NAME");
      return response.writeHead(200, { "Content-Type": "text/javascript" }).end(script);
    }
    response.writeHead(upstream.statusCode, upstream.headers);
    if (fault) response.write(body.subarray(0, 100), () => fault === "reset" && response.destroy());
    else if (typeof pathFaults === "number" && body.length > pathFaults)
      response.write(body.subarray(0, pathFaults), () => setTimeout(() => response.destroy(), 200));
    else response.end(body);
  }).end();
}).listen(${PROXY_PORT}, "127.0.0.1", () => console.log(JSON.stringify({ name: "ready", value: "" })))`;

const SCENARIOS: ["chromium" | "firefox", Record<string, Fault[]>][] = [
  ["chromium", { "engine.wasm": ["stall", "reset"], "audio-worklet.js": ["stall", "reset"], "call.css": ["reset"] }],
  ["chromium", { "call.js": ["reset"], "index.js": ["outdated", "outdated"], "engine-worker.js": ["stall", "reset"] }],
  [
    "firefox",
    { "engine.wasm": ["stall", "reset"], "storage-worker.js": ["reset"], "audio-worklet.js": ["reset", "reset"] },
  ],
];

/** Returns the technician's link through the proxy. */
async function startProxy(environment: Environment, faults: Record<string, Fault[] | SizeLimit>): Promise<string> {
  const command = [process.execPath, "-e", PROXY_SCRIPT, JSON.stringify(faults)];
  await environment.network.startProcess("field", command).waitForEvent("ready");
  return formatLink(environment, environment.issueToken("field")).replace("8080", String(PROXY_PORT));
}

void describe("loading", PARALLEL, (): void => {
  test("a page that could not load joins only once it is shown", (): Promise<void> =>
    Environment.run(
      async (environment: Environment): Promise<void> => {
        const link = await startProxy(environment, { "engine-worker.js": ["reset", "reset", "reset", "reset"] });
        const field = await CallPage.open(environment, "field", link);
        await environment.openTab("field", "about:blank");
        await field.waitForStatus("ended");
        await sleep(4000);
        assert.equal(await field.page.evaluate('performance.getEntriesByType("navigation")[0].type'), "navigate");
        await Promise.all([field.page.waitForNavigation(), field.page.bringToFront()]);
        await field.waitForText("Waiting for the expert");
      },
      { browsers: { field: "chromium" } },
    ));

  test("the engine loads although no connection lasts for its whole download", (): Promise<void> =>
    Environment.run(
      async (environment: Environment): Promise<void> => {
        const link = await startProxy(environment, { "engine.wasm": 600_000 });
        await (await CallPage.open(environment, "field", link)).waitForText("Waiting for the expert");
      },
      { browsers: { field: "chromium" } },
    ));

  for (const [browser, faults] of SCENARIOS) {
    test(`${browser} starts a call with sound after ${JSON.stringify(faults)}`, (): Promise<void> =>
      Environment.run(
        async (environment: Environment): Promise<void> => {
          const link = await startProxy(environment, faults);
          const [expert, field] = await Promise.all([
            CallPage.open(environment, "expert"),
            CallPage.open(environment, "field", link),
          ]);
          await expert.waitForStatus("healthy");
          await Promise.all([field.waitForStatus("healthy"), expert.waitForSound()]);
          assert.equal(await field.page.evaluate("getComputedStyle(document.body).display"), "flex");
          assert.ok(await field.page.evaluate('import("./index.js").then((sdk) => sdk.API_LEVEL)'));
        },
        { browsers: { field: browser, expert: "chromium" } },
      ));
  }
});
