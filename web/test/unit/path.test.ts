import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { setImmediate as flushTasks } from "node:timers/promises";
import type { PathConfig } from "../../src/engine-api/paths.js";
import type { ConnectionContext } from "../../src/paths/connection.js";
import { Path } from "../../src/paths/path.js";

const KEYS = "a=ice-ufrag:name\r\na=ice-pwd:password\r\na=fingerprint:sha-256 00\r\n";

class FakePeerConnection {
  static instances: FakePeerConnection[] = [];
  readonly localDescription = { sdp: KEYS };
  readonly sctp = { transport: { state: "new", iceTransport: new EventTarget() } };
  connectionState: string = "new";
  iceConnectionState: string = "new";
  onconnectionstatechange?: () => void;
  oniceconnectionstatechange?: () => void;
  readonly createDataChannel = (): object => ({});
  readonly getConfiguration = (): RTCConfiguration => ({});
  readonly close = (): void => undefined;
  readonly getTransceivers = (): unknown[] => [];
  readonly getStats = (): Map<string, unknown> => new Map();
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
