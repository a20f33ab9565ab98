import { createHash, createHmac, X509Certificate } from "node:crypto";
import { readdirSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import type { Role } from "../../src/index.js";
import { PUBLIC_NETWORKS, SERVER_ADDRESSES, type Network } from "./network.js";
import { waitUntil, type NamespaceProcess } from "./process.js";

export const RELAY_HOST = "relay.example.test";
const RELAY_HOSTS = [RELAY_HOST, "relay-2.example.test"] as const;
type RelayHost = (typeof RELAY_HOSTS)[number];
const SIGNALING_HOSTS = ["signaling-1.example.test", "signaling-2.example.test", "signaling-3.example.test"] as const;
type SignalingHost = (typeof SIGNALING_HOSTS)[number];

export function signToken(keyId: string, secret: string, claims: object, ageSeconds: number = 0): string {
  const encodePart = (part: object): string => Buffer.from(JSON.stringify(part)).toString("base64url");
  const issuedAt = Math.floor(Date.now() / 1000) - ageSeconds;
  const content = [
    { alg: "HS256", typ: "JWT", kid: keyId },
    { ...claims, iat: issuedAt, exp: issuedAt + 5400 },
  ]
    .map(encodePart)
    .join(".");
  return `${content}.${createHmac("sha256", secret).update(content).digest("base64url")}`;
}

/** Default settings, but for addresses, TLS on port 443 and fewer shards. The relay trusts no private network. */
function buildClusterFile(directory: string, relayHosts: RelayHost[], regions: string[]): object {
  const describeRelay = (host: RelayHost, index: number): object => ({
    id: index + 1,
    region: regions[index],
    host: SERVER_ADDRESSES[host],
    "public-host": host,
    settings: {
      advertise: SERVER_ADDRESSES[host],
      listen: `${SERVER_ADDRESSES[host]}:3478`,
      "listen-tcp": `${SERVER_ADDRESSES[host]}:3478`,
      "listen-tls": `${SERVER_ADDRESSES[host]}:443`,
      "tls-hostname": host,
      "trusted-network": PUBLIC_NETWORKS,
    },
  });
  const describeNode = (host: SignalingHost, index: number): object => ({
    id: index + 1,
    region: regions[index],
    host: SERVER_ADDRESSES[host],
    "public-host": host,
    settings: {
      listen: `${SERVER_ADDRESSES[host]}:443`,
      "advertise-url": `wss://${host}`,
      "data-dir": join(directory, host),
    },
  });
  return {
    "cluster-id": "test",
    signaling: { settings: { shards: 3 }, nodes: SIGNALING_HOSTS.map(describeNode) },
    relay: { nodes: relayHosts.map(describeRelay) },
  };
}

/** Three signaling nodes and their relays, from `galewright generate` and run by the production commands. */
export class Cluster {
  readonly urls: string[] = SIGNALING_HOSTS.map((host: string): string => `wss://${host}`);
  private readonly nodes = new Map<SignalingHost, NamespaceProcess>();

  constructor(
    private readonly network: Network,
    private readonly directory: string,
    private readonly programPath: string,
    private readonly relayCount: number = 1,
    private readonly regions: string[] = [],
  ) {}

  get caPath(): string {
    return join(this.directory, "operator/ca.pem");
  }

  async generateConfiguration(): Promise<void> {
    const path = join(this.directory, "cluster.yaml");
    writeFileSync(
      path,
      JSON.stringify(buildClusterFile(this.directory, RELAY_HOSTS.slice(0, this.relayCount), this.regions)),
    );
    await this.network.runScript("servers", `'${this.programPath}' generate '${path}'`);
  }

  async startNodes(signalingFlags: string[] = []): Promise<void> {
    const startNode = (kind: string, nodeId: number): NamespaceProcess =>
      this.network.startProcess("servers", [
        this.programPath,
        kind,
        `--config=${this.directory}/nodes/${kind}-${nodeId}/config.yaml`,
        ...(kind === "signaling" ? signalingFlags : []),
      ]);
    for (const [index, host] of SIGNALING_HOSTS.entries()) this.nodes.set(host, startNode("signaling", index + 1));
    await this.waitUntilReady(`${SERVER_ADDRESSES[SIGNALING_HOSTS[0]]}:7403`);
    for (const [index, host] of RELAY_HOSTS.slice(0, this.relayCount).entries()) {
      startNode("relay", index + 1);
      await this.waitUntilReady(`${SERVER_ADDRESSES[host]}:7404`);
    }
  }

  /** Returns the SHA-256 of each node's public key, by which Chromium can be told to trust it. */
  listKeyDigests(): string[] {
    const nodesDirectory = join(this.directory, "nodes");
    return readdirSync(nodesDirectory, { recursive: true, encoding: "utf8" })
      .filter((name: string): boolean => name.endsWith(".pem"))
      .map((name: string): string => readFileSync(join(nodesDirectory, name), "utf8"))
      .filter((pem: string): boolean => pem.includes("BEGIN CERTIFICATE"))
      .map((pem: string): Buffer => new X509Certificate(pem).publicKey.export({ type: "spki", format: "der" }))
      .map((key: Buffer): string => createHash("sha256").update(key).digest("base64"));
  }

  /** The token expires 90 minutes after it was issued. */
  issueToken(sessionId: string, role: Role, ageSeconds: number = 0): string {
    const readKey = (part: string): string =>
      readFileSync(join(this.directory, `operator/token-key.${part}`), "utf8").trim();
    return signToken(readKey("id"), readKey("secret"), { sid: sessionId, role }, ageSeconds);
  }

  killMajority(): void {
    for (const host of SIGNALING_HOSTS.slice(1)) this.nodes.get(host)?.kill();
  }

  /** Returns the answer to a GET of `path` below /v1/ of the admin API. */
  async requestApi<Answer>(path: string): Promise<Answer> {
    const key = readFileSync(join(this.directory, "operator/admin-key.secret"), "utf8").trim();
    const url = `https://${SERVER_ADDRESSES[SIGNALING_HOSTS[0]]}:7403/v1/${path}`;
    const request = `curl -sf --noproxy '*' --cacert '${this.caPath}' -H 'Authorization: Bearer ${key}' ${url}`;
    return JSON.parse(await this.network.runScript("servers", request)) as Answer;
  }

  async killNodeOfFieldPeer(): Promise<void> {
    for (const [host, node] of this.nodes) {
      const query = `ss -Htn state established src ${SERVER_ADDRESSES[host]}:443 dst 198.18.1.0/24`;
      if (!(await this.network.runScript("servers", query))) continue;
      node.kill();
      return;
    }
    throw new Error("the field peer has no signaling socket");
  }

  private async waitUntilReady(address: string): Promise<void> {
    const request = `curl -sf --noproxy '*' --cacert '${this.caPath}' https://${address}/readyz && echo ready || true`;
    await waitUntil(`${address} is ready`, (): Promise<string> => this.network.runScript("servers", request));
  }
}
