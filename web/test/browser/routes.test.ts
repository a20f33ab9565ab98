import assert from "node:assert/strict";
import { describe, test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { CallPage, computeDigest, createRandomFile, startCall, waitUntilHealthy, type Call } from "../support/call.js";
import { RELAY_HOST } from "../support/cluster.js";
import { bundlePageScript, Environment, PARALLEL } from "../support/environment.js";
import { DISABLE_LANES_SCRIPT, measureFreeze, UDP_BLOCKED, waitForFreshVideo } from "../support/faults.js";
import { SERVER_ADDRESSES } from "../support/network.js";
import { waitUntil } from "../support/process.js";
import { waitForExpression } from "../support/sdk-page.js";

const FILE_SIZE = 10_000_000;
const PROXY_PORT = 3128;
const PROXY_SCRIPT = `http.createServer().on("connect", ({ url }, client) => {
  const [host, port] = url.split(":");
  const server = net.connect(port, host, () => client.write("HTTP/1.1 200 OK\\r\\n\\r\\n"));
  stream.pipeline(client, server, client, () => {});
}).listen(${PROXY_PORT}, () => console.log('{"name":"ready","value":""}'))`;

async function joinThroughRelay(environment: Environment): Promise<Call> {
  const [field, expert] = await Promise.all([
    CallPage.open(environment, "field"),
    CallPage.open(environment, "expert"),
  ]);
  await waitUntilHealthy({ field, expert }, "relay");
  await waitForFreshVideo(expert.page);
  return { field, expert };
}

void describe("routes", PARALLEL, (): void => {
  test("video and a file continue when UDP is blocked during a call", (context: TestContext): Promise<void> =>
    Environment.run(async (environment: Environment): Promise<void> => {
      const call = await startCall(environment);
      const path = createRandomFile(environment, "scan.bin", FILE_SIZE);
      await call.field.sendFile(path);
      const savedBytes = await waitUntil("a chunk is saved", (): Promise<number> =>
        call.expert.getSavedBytes("scan.bin"),
      );
      assert.ok(savedBytes < FILE_SIZE / 2, `${savedBytes} bytes were saved before the fault`);
      const { excessFreezeMs } = await measureFreeze(environment, call.expert.page, UDP_BLOCKED);
      context.diagnostic(`freeze ${excessFreezeMs} ms`);
      await waitUntilHealthy(call, "relay");
      assert.equal(await call.expert.downloadDigest("scan.bin"), await computeDigest(path));
    }));

  test("a field peer without UDP joins an expert that cannot reach the relay over TLS", (): Promise<void> =>
    Environment.run(async (environment: Environment): Promise<void> => {
      await UDP_BLOCKED.inject(environment);
      const rule = `ip daddr ${SERVER_ADDRESSES[RELAY_HOST]} tcp dport 443 drop`;
      await environment.network.runScript(
        "office",
        `nft 'table ip fault { chain forward { type filter hook forward priority 0; ${rule}; }; }'`,
      );
      await joinThroughRelay(environment);
    }));

  test("Chromium joins from a network that allows only an HTTP proxy", (): Promise<void> =>
    Environment.run(
      async (environment: Environment): Promise<void> => {
        const { network } = environment;
        await network.startProcess("servers", [process.execPath, "-e", PROXY_SCRIPT]).waitForEvent("ready");
        await network.addFaultRules(`tcp dport ${PROXY_PORT} accept`, `tcp sport ${PROXY_PORT} accept`, "drop");
        await joinThroughRelay(environment);
      },
      {
        browsers: { field: "chromium" },
        chromiumFlags: { field: [`--proxy-server=relay.example.test:${PROXY_PORT}`] },
      },
    ));

  test("peers behind symmetric NATs join through the relay", async (): Promise<void> => {
    await Environment.run(joinThroughRelay, { symmetricNat: true });
  });

  test("browsers whose lanes carry nothing use the data channel", (): Promise<void> =>
    Environment.run(
      async (environment: Environment): Promise<void> => {
        const { field, expert } = await startCall(environment);
        const path = createRandomFile(environment, "scan.bin", 1_000_000);
        await field.sendFile(path);
        await Promise.all([waitForFreshVideo(expert.page), expert.waitForSound(), field.waitForSound()]);
        assert.equal(await expert.downloadDigest("scan.bin"), await computeDigest(path));
      },
      { initScript: DISABLE_LANES_SCRIPT + bundlePageScript("probe") },
    ));

  test("Chromium follows changes of address and a long outage without signaling", (): Promise<void> =>
    Environment.run(
      async (environment: Environment): Promise<void> => {
        const { network } = environment;
        const { field, expert } = await joinThroughRelay(environment);
        const { page } = expert;
        // After a slow dial, the roaming connection is created only once the link has proved wide.
        await waitForExpression(field.page, 'document.querySelector("head > iframe") !== null');
        await waitForFreshVideo(page);
        await network.dropPackets("meta l4proto tcp");
        for (let changeCount = 0; changeCount < 2; changeCount++) {
          await network.rebindNat();
          await network.replaceFieldAddress();
          await waitForFreshVideo(page);
        }
        // The candidate pairs fail after about 17 s, so an idle mapping of the expert's NAT would expire in the outage.
        await network.runScript("office", "sysctl -qw net.netfilter.nf_conntrack_udp_timeout_stream=4");
        network.setLinkState("down");
        await sleep(23_000);
        network.setLinkState("up");
        await waitForFreshVideo(page);
        // Only the roaming connection, which belongs to a frame, can restart after this.
        await field.page.evaluate("void (RTCPeerConnection.prototype.createOffer = () => new Promise(() => {}))");
        await Promise.all([network.rebindNat(), network.replaceFieldAddress()]);
        await waitForFreshVideo(page);
      },
      { symmetricNat: true, browsers: { field: "chromium", expert: "chromium" } },
    ));
});
