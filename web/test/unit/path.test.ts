import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { setImmediate as flushTasks } from "node:timers/promises";
import type { PathConfig } from "../../src/engine-api/paths.js";
import { AllocationFallback } from "../../src/paths/allocation-fallback.js";
import type { Connection, ConnectionContext } from "../../src/paths/connection.js";
import { LinkMonitor } from "../../src/paths/link-monitor.js";
import { Path } from "../../src/paths/path.js";

const KEYS = "a=ice-ufrag:name\r\na=ice-pwd:password\r\na=fingerprint:sha-256 00\r\n";

class FakePeerConnection {
  static instances: FakePeerConnection[] = [];
  readonly localDescription = { sdp: KEYS };
  readonly sctp = { transport: { state: "new", iceTransport: new EventTarget() } };
  connectionState: string = "new";
  iceConnectionState: string = "new";
  onicecandidate?: (event: { candidate: { candidate: string } }) => void;
  onconnectionstatechange?: () => void;
  oniceconnectionstatechange?: () => void;
  readonly createDataChannel = (): object => ({});
  readonly getConfiguration = (): RTCConfiguration => ({});
  readonly close = (): void => undefined;
  readonly getTransceivers = (): unknown[] => [];
  readonly getStats = (): Map<string, unknown> => new Map();
  readonly addIceCandidate = (): Promise<void> => Promise.resolve();
  readonly setLocalDescription = (): void => undefined;
  readonly setRemoteDescription = (): void => undefined;

  constructor() {
    FakePeerConnection.instances.push(this);
  }

  /** Like Firefox, it fails the DTLS transport together with ICE. */
  async setState(state: "connected" | "failed"): Promise<void> {
    this.connectionState = this.iceConnectionState = this.sctp.transport.state = state;
    this.oniceconnectionstatechange?.();
    this.onconnectionstatechange?.();
    await flushTasks();
  }
}

for (const [remote, connectionCount] of [
  ["a Go peer", 0],
  ["a browser", 2],
] as const) {
  for (const [firstName, firstIndex] of [
    ["primary", 0],
    ["stream", 1],
  ] as const) {
    test(`a path to ${remote} outlasts its ${firstName} connection, and fails with the other`, async (context: TestContext): Promise<void> => {
      Object.assign(globalThis, { RTCPeerConnection: FakePeerConnection });
      context.mock.method(console, "warn", (): void => undefined);
      const [pathFailed, ignoreCall] = [context.mock.fn(), context.mock.fn()];
      const path = new Path(
        {
          role: "field",
          acceptsUnilateralRestart: Promise.resolve(false),
          driver: { pathFailed, descriptionChanged: ignoreCall, links: { openLink: ignoreCall } },
          createLaneSource: (): object => ({ laneCount: 0 }),
          recordingUplinks: { handleRoute: ignoreCall },
        } as unknown as ConnectionContext,
        { id: 1, kind: "relay", serverUrls: [] } as unknown as PathConfig,
      );
      const description = `${KEYS}a=x-lanes:111\r\na=x-connection-count:${connectionCount}\r\n`;
      path.setRemoteDescription(`${description}\r\n${description}`);
      const connections = FakePeerConnection.instances.slice(-2);
      for (const connection of connections) await connection.setState("connected");

      await connections[firstIndex]?.setState("failed");
      assert.equal(pathFailed.mock.callCount(), 0);
      await connections[1 - firstIndex]?.setState("failed");
      assert.equal(pathFailed.mock.callCount(), 1);
    });
  }
}

const REFLEXIVE_CANDIDATE = "1 1 udp 1 198.18.1.1 5000 typ srflx";
const OFFER = `${KEYS}a=x-lanes:111\r\na=x-connection-count:1\r\na=x-suspends-spares\r\na=candidate:1 1 udp 1 203.0.113.4 5000 typ relay\r\n`;

/** Returns a field peer's relay path to a browser. Its primary connection has `candidates` when the other offers arrive. */
async function openRelayPath(link: LinkMonitor, candidates: string[]): Promise<Path> {
  Object.assign(globalThis, { RTCPeerConnection: FakePeerConnection });
  const ignoreCall = (): void => undefined;
  const path = new Path(
    {
      role: "field",
      isStandardsOnly: true,
      acceptsUnilateralRestart: Promise.resolve(true),
      driver: {
        descriptionChanged: ignoreCall,
        getStatistics: (): object => ({ estimate: 0 }),
        links: { openLink: ignoreCall, closeLink: ignoreCall },
      },
      createLaneSource: (): object => ({ laneCount: 0 }),
    } as unknown as ConnectionContext,
    { id: 1, kind: "relay", serverUrls: [], isRemoteBrowser: true } as unknown as PathConfig,
    new AllocationFallback(),
    link,
  );
  path.setRemoteDescription(OFFER);
  for (const candidate of candidates)
    FakePeerConnection.instances.at(-1)?.onicecandidate?.({ candidate: { candidate } });
  await flushTasks();
  path.setRemoteDescription([OFFER, OFFER, OFFER].join("\r\n"));
  await flushTasks();
  return path;
}

function createLinkMonitor(dialMs: number): LinkMonitor {
  const link = new LinkMonitor();
  link.handleState(0, { dialMs, estimate: 400_000, roundTrip: 100, isFading: false });
  return link;
}

test("after a slow dial, the spare connections wait until the link has proved wide", async (context: TestContext): Promise<void> => {
  context.mock.method(performance, "now", (): number => 0);
  const link = createLinkMonitor(1000);
  const path = await openRelayPath(link, [REFLEXIVE_CANDIDATE]);
  Object.assign(path.connections[0] as Connection, { hasConnected: true, isConnected: true });
  path.resumeSpares();
  assert.equal(path.connections.length, 1);
  link.handleState(2000, { dialMs: 1000, estimate: 400_000, roundTrip: 100, isFading: false });
  path.resumeSpares();
  assert.equal(path.connections.length, 3);
});

test("deferred spare connections open when the primary one loses its link", async (context: TestContext): Promise<void> => {
  context.mock.method(performance, "now", (): number => 0);
  const path = await openRelayPath(createLinkMonitor(1000), [REFLEXIVE_CANDIDATE]);
  assert.equal(path.connections.length, 1);
  Object.assign(path.connections[0] as Connection, { hasConnected: true, isConnected: false });
  path.resumeSpares();
  assert.equal(path.connections.length, 3);
});

for (const [situation, candidates, timeoutMs] of [
  ["the relay does not answer over UDP", [], 1200],
  ["the primary one does not open", [REFLEXIVE_CANDIDATE], 5000],
] as const) {
  test(`deferred spare connections open if ${situation}`, async (context: TestContext): Promise<void> => {
    let now = 0;
    context.mock.method(performance, "now", (): number => now);
    const path = await openRelayPath(createLinkMonitor(1000), [...candidates]);
    now = timeoutMs - 1;
    path.resumeSpares();
    assert.equal(path.connections.length, 1);
    now = timeoutMs;
    path.resumeSpares();
    assert.equal(path.connections.length, 3);
  });
}

for (const [situation, dialMs, candidates] of [
  ["after a quick dial", 200, [REFLEXIVE_CANDIDATE]],
  [
    "with a second interface",
    1000,
    [
      REFLEXIVE_CANDIDATE,
      ...[1, 2].map((id: number): string => `1 1 udp 1 10.1.${id}.2 5000 typ host network-id ${id}`),
    ],
  ],
] as const) {
  test(`the spare connections open at once ${situation}`, async (): Promise<void> => {
    assert.equal((await openRelayPath(createLinkMonitor(dialMs), [...candidates])).connections.length, 3);
  });
}

test("a long pause closes the spare connections only while the roaming one can stand in", async (): Promise<void> => {
  const path = await openRelayPath(createLinkMonitor(200), [REFLEXIVE_CANDIDATE]);
  const listClosed = (): boolean[] => path.connections.map(({ isClosed }: Connection): boolean => isClosed);
  path.closeSpares();
  assert.deepEqual(listClosed(), [false, false, false]);
  (path.connections[2] as Connection).isConnected = true;
  path.closeSpares();
  assert.deepEqual(listClosed(), [true, true, false]);
});
