import { createHash, createHmac, X509Certificate } from "node:crypto";
import { readdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import type { Role } from "../../src/index.js";
import { PUBLIC_NETWORKS, SERVER_ADDRESSES, type Network } from "./network.js";
import { waitUntil, type NamespaceProcess } from "./process.js";

export const RELAY_HOST = "relay.example.test";
const RELAY_HOSTS = [RELAY_HOST, "relay-2.example.test", "relay-3.example.test"] as const;
export type RelayHost = (typeof RELAY_HOSTS)[number];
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
function buildClusterFile(directory: string, relayHosts: RelayHost[], regions: string[], sfuCount: number): object {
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
  const describeSfu = (host: RelayHost, index: number): object => ({ id: index + 1, host: SERVER_ADDRESSES[host] });
  return {
    "cluster-id": "test",
    signaling: { settings: { shards: 3 }, nodes: SIGNALING_HOSTS.map(describeNode) },
    relay: { nodes: relayHosts.map(describeRelay) },
    // An earlier release refuses this key.
    ...(sfuCount > 0 && { sfu: { nodes: RELAY_HOSTS.slice(0, sfuCount).map(describeSfu) } }),
  };
}

/** Three signaling nodes and their relays, from `galewright generate` and run by the production commands. */
export class Cluster {
  readonly urls: string[] = SIGNALING_HOSTS.map((host: string): string => `wss://${host}`);
  /** By their IDs. */
  readonly sfus = new Map<string, NamespaceProcess>();
  private readonly nodes = new Map<SignalingHost, NamespaceProcess>();
  private readonly relays = new Map<RelayHost, NamespaceProcess>();

  constructor(
    private readonly network: Network,
    private readonly directory: string,
    private readonly programPath: string,
    private readonly relayCount: number = 1,
    private readonly regions: string[] = [],
    private readonly sfuCount: number = 0,
  ) {}

  get caPath(): string {
    return join(this.directory, "operator/ca.pem");
  }

  async generateConfiguration(hasStorage: boolean = false): Promise<void> {
    const path = join(this.directory, "cluster.yaml");
    writeFileSync(
      path,
      JSON.stringify({
        ...buildClusterFile(this.directory, RELAY_HOSTS.slice(0, this.relayCount), this.regions, this.sfuCount),
        ...(hasStorage && { storage: { location: join(this.directory, "storage") } }),
      }),
    );
    await this.network.runScript("servers", `'${this.programPath}' generate '${path}'`);
  }

  async startNodes(signalingFlags: string[] = []): Promise<void> {
    await this.startSignalingNodes(signalingFlags);
    for (const [index, host] of RELAY_HOSTS.slice(0, this.relayCount).entries()) {
      this.relays.set(host, this.startNode("relay", index + 1));
      await this.waitUntilReady(`${SERVER_ADDRESSES[host]}:7404`);
    }
    for (const [index, host] of RELAY_HOSTS.slice(0, this.sfuCount).entries()) {
      this.sfus.set(`sfu-${index + 1}`, this.startNode("sfu", index + 1));
      await this.waitUntilReady(`${SERVER_ADDRESSES[host]}:7406`);
    }
  }

  async startSignalingNodes(flags: string[] = []): Promise<void> {
    for (const [index, host] of SIGNALING_HOSTS.entries())
      this.nodes.set(host, this.startNode("signaling", index + 1, flags));
    await this.waitUntilReady(`${SERVER_ADDRESSES[SIGNALING_HOSTS[0]]}:7403`);
  }

  /** Restarts one node at a time, with the default flags. */
  async restartSignalingNodes(): Promise<void> {
    for (const [index, host] of SIGNALING_HOSTS.entries()) {
      await this.nodes.get(host)?.stop();
      this.nodes.set(host, this.startNode("signaling", index + 1));
      await this.waitUntilReady(`${SERVER_ADDRESSES[host]}:7403`);
    }
  }

  /** Returns once the processes have released their ports and data directories. */
  async killSignalingNodes(erasesDisks: boolean = false): Promise<void> {
    for (const node of this.nodes.values()) node.kill();
    const listListeners = (): Promise<string> => this.network.runScript("servers", "ss -Htln sport :7401");
    await waitUntil("the signaling nodes have exited", async (): Promise<boolean> => !(await listListeners()));
    if (erasesDisks) for (const host of SIGNALING_HOSTS) rmSync(join(this.directory, host), { recursive: true });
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

  /** Returns the relays that hold an allocation, which is a UDP socket beside the listening one. */
  async listUsedRelays(): Promise<RelayHost[]> {
    const sockets = await this.network.runScript("servers", "ss -Huan not sport :3478");
    return [...this.relays.keys()].filter((host: RelayHost): boolean => sockets.includes(`${SERVER_ADDRESSES[host]}:`));
  }

  killRelay(host: RelayHost): void {
    this.relays.get(host)?.kill();
  }

  /** Kills the relay `host`, the signaling node of its region, and one of another region. */
  killRegionAndMajority(host: RelayHost): void {
    this.killRelay(host);
    const survivorIndex = (RELAY_HOSTS.indexOf(host) + 1) % SIGNALING_HOSTS.length;
    for (const other of SIGNALING_HOSTS.toSpliced(survivorIndex, 1)) this.nodes.get(other)?.kill();
  }

  /** Returns the address of the console, signed in. `route` is the parameters of its fragment. */
  formatConsoleUrl(route: string): string {
    return `https://${SERVER_ADDRESSES[SIGNALING_HOSTS[0]]}:7403/#${route}&key=${encodeURIComponent(this.readAdminKey())}`;
  }

  /** Returns the answer to a GET of `path` below /v1/ of the admin API. */
  async requestApi<Answer>(path: string): Promise<Answer> {
    const key = this.readAdminKey();
    const url = `https://${SERVER_ADDRESSES[SIGNALING_HOSTS[0]]}:7403/v1/${path}`;
    const request = `curl -sf --noproxy '*' --cacert '${this.caPath}' -H 'Authorization: Bearer ${key}' ${url}`;
    return JSON.parse(await this.network.runScript("servers", request)) as Answer;
  }

  /** Runs a command of the operator, such as "calls list", and returns its JSON. */
  async runCommand<Answer>(words: string): Promise<Answer> {
    const flags = `--admin-url https://${SERVER_ADDRESSES[SIGNALING_HOSTS[0]]}:7403 --ca-file '${this.caPath}'`;
    const keyFlag = `--api-key-file '${join(this.directory, "operator/admin-key.secret")}'`;
    return JSON.parse(
      await this.network.runScript("servers", `'${this.programPath}' ${words} --json ${flags} ${keyFlag}`),
    ) as Answer;
  }

  /** Runs the command `invitation`, and returns the token of the participant whom it adds. */
  async issueParticipantToken(invitation: string): Promise<string> {
    const { tokens } = await this.runCommand<{ tokens: Record<string, { token: string }> }>(invitation);
    return Object.values(tokens)[0]?.token ?? "";
  }

  /** Kills the primary SFU of the call `callId`, and waits until the call has another. */
  async killSfuOfCall(callId: string): Promise<void> {
    const findSfu = async (): Promise<string> =>
      (await this.runCommand<{ sfu: string }>(`calls inspect ${callId}`)).sfu;
    const killedSfu = await findSfu();
    this.sfus.get(killedSfu)?.kill();
    await waitUntil("the call has another SFU", async (): Promise<boolean> => (await findSfu()) !== killedSfu);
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

  private readAdminKey(): string {
    return readFileSync(join(this.directory, "operator/admin-key.secret"), "utf8").trim();
  }

  private startNode(kind: string, nodeId: number, flags: string[] = []): NamespaceProcess {
    const configFlag = `--config=${this.directory}/nodes/${kind}-${nodeId}/config.yaml`;
    return this.network.startProcess("servers", [this.programPath, kind, configFlag, ...flags]);
  }

  private async waitUntilReady(address: string): Promise<void> {
    const request = `curl -sf --noproxy '*' --cacert '${this.caPath}' https://${address}/readyz && echo ready || true`;
    await waitUntil(`${address} is ready`, (): Promise<string> => this.network.runScript("servers", request));
  }
}
