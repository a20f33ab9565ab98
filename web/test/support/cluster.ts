import { createHmac, randomBytes } from "node:crypto";
import { writeFileSync } from "node:fs";
import { join, resolve } from "node:path";
import type { Role } from "../../src/index.js";
import { FIELD_ADDRESS, SERVER_ADDRESS, type Network } from "./network.js";
import { waitUntil, type NamespaceProcess } from "./process.js";

export const GALEWRIGHT_PATH: string = resolve("../bin/galewright");
const NODE_IDS: number[] = [1, 2, 3];
/** A node's port is its ID added to one of these. */
const BASE_PORTS = { client: 7400, mesh: 7500, relay: 7600 } as const;

function getAddress(listener: keyof typeof BASE_PORTS, nodeId: number): string {
  return `${SERVER_ADDRESS}:${BASE_PORTS[listener] + nodeId}`;
}

/** Three signaling nodes and one relay, run by the production commands. */
export class Cluster {
  readonly urls: string[] = NODE_IDS.map((nodeId: number): string => `ws://${getAddress("client", nodeId)}`);
  private readonly tokenSecret: string = randomBytes(32).toString("hex");
  private readonly nodes = new Map<number, NamespaceProcess>();

  constructor(private readonly network: Network) {}

  async startNodes(directory: string): Promise<void> {
    const keyPath = join(directory, "token.key");
    writeFileSync(keyPath, this.tokenSecret, { mode: 0o600 });
    for (const nodeId of NODE_IDS) {
      const flags = [
        ...["--bootstrap", "--insecure-clients", "--insecure-nodes", "--cluster-id=test", "--shards=3", `--id=${nodeId}`],
        ...NODE_IDS.map((memberId: number): string => `--member=${memberId}=${getAddress("mesh", memberId)}`),
        `--data-dir=${join(directory, `signaling-${nodeId}`)}`,
        `--token-key=test=${keyPath}`,
        `--listen=${getAddress("client", nodeId)}`,
        `--listen-mesh=${getAddress("mesh", nodeId)}`,
        `--listen-relay=${getAddress("relay", nodeId)}`,
        `--advertise-url=ws://${getAddress("client", nodeId)}`,
      ];
      this.nodes.set(nodeId, this.network.startProcess("servers", [GALEWRIGHT_PATH, "signaling", ...flags]));
    }
    this.network.startProcess("servers", [
      ...[
        GALEWRIGHT_PATH,
        "relay",
        "--id=relay-1",
        "--insecure-nodes",
        `--listen=${SERVER_ADDRESS}:3478`,
        "--trusted-network=10.0.0.0/8",
      ],
      ...NODE_IDS.map((nodeId: number): string => `--signaling=${getAddress("relay", nodeId)}`),
    ]);
    await waitUntil("the relay has reached every signaling node", (): boolean =>
      NODE_IDS.every((nodeId: number): boolean => this.hasConnection(getAddress("relay", nodeId), SERVER_ADDRESS)),
    );
  }

  issueToken(sessionId: string, role: Role, ageSeconds: number = 0): string {
    const encodePart = (part: object): string => Buffer.from(JSON.stringify(part)).toString("base64url");
    const issuedAt = Math.floor(Date.now() / 1000) - ageSeconds;
    const claims = { sid: sessionId, role, iat: issuedAt, exp: issuedAt + 3600 };
    const content = `${encodePart({ alg: "HS256", typ: "JWT", kid: "test" })}.${encodePart(claims)}`;
    return `${content}.${createHmac("sha256", this.tokenSecret).update(content).digest("base64url")}`;
  }

  killNodeOfFieldPeer(): void {
    for (const [nodeId, node] of this.nodes) {
      if (this.hasConnection(getAddress("client", nodeId), FIELD_ADDRESS)) return node.kill();
    }
    throw new Error("the field peer has no signaling socket");
  }

  private hasConnection(localAddress: string, remoteHost: string): boolean {
    return (
      this.network.runCommand("servers", ["ss", "-Htn", "state", "established", "src", localAddress, "dst", remoteHost]) !== ""
    );
  }
}
