import { randomBytes } from "node:crypto";
import { readFileSync } from "node:fs";
import { join, resolve } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import type { Role } from "../../src/index.js";
import { RELAY_HOST, signToken } from "../support/cluster.js";
import type { Environment, EnvironmentOptions } from "../support/environment.js";
import { SERVER_ADDRESSES, type Network } from "../support/network.js";
import type { ClientOptions } from "./pages/client.js";

export interface System {
  name: string;
  environmentOptions: EnvironmentOptions;
  /** Runs in each page before the client. */
  libraryScript?: string;
  /** Starts what the environment has not started. */
  startServers?: (environment: Environment) => Promise<void>;
  /** `name` is the role, except for the further experts of a group call. */
  getClientOptions: (environment: Environment, role: Role, name: string) => ClientOptions | Promise<ClientOptions>;
  /** Drops the packets that match `expression` on the route that normally carries media. */
  dropMediaPackets: (network: Network, expression: string) => Promise<void>;
  /** What differs in a group call. A system without an SFU lacks it. */
  groupVariant?: Partial<System>;
}

const SECRET: string = randomBytes(32).toString("hex");
const RELAY_ADDRESS: string = SERVER_ADDRESSES[RELAY_HOST];
const LIVEKIT_PORTS = { signaling: 7880, tcp: 7881, udp: 7882 } as const;
/** The ephemeral ports of the servers' namespace in a group call. They end below the relays' allocations. */
const SFU_PORTS = [32768, 49151] as const;
const SERVER_START_MS = 3000;
const TIMELY_AUDIO_DELAY_MS = 700;

function dropDirectPackets(network: Network, expression: string): Promise<void> {
  return network.dropDirectPackets(expression);
}

async function startSignaling({ network, directory }: Environment, ...upstreamPort: string[]): Promise<void> {
  network.startProcess("servers", [
    process.execPath,
    "--import=tsx",
    "test/bench/rival-signaling.ts",
    SERVER_ADDRESSES["signaling-1.example.test"],
    join(directory, "nodes/signaling-1/node.pem"),
    ...upstreamPort,
  ]);
  await sleep(SERVER_START_MS);
}

function dropServerPackets(network: Network, udpPorts: string | number, expression: string): Promise<void> {
  return network.addFaultRules(
    `ip saddr 10.1.0.0/16 udp dport ${udpPorts} ${expression} drop`,
    `ip daddr 10.1.0.0/16 udp sport ${udpPorts} ${expression} drop`,
  );
}

function createGalewright(name: string, binaryDirectory: string | undefined): System {
  const buildOptions = ({ cluster }: Environment, role: Role, token: string): ClientOptions => ({
    client: "galewright",
    role,
    urls: cluster.urls,
    token,
    standardsOnly: name.startsWith("standards-only"),
    codec: name.startsWith("av1") ? "av1" : undefined,
    maxAudioDelay: name.startsWith("timely") ? TIMELY_AUDIO_DELAY_MS : undefined,
  });
  return {
    name,
    environmentOptions: { binaryDirectory },
    getClientOptions: (environment: Environment, role: Role): ClientOptions =>
      buildOptions(environment, role, environment.issueToken(role)),
    dropMediaPackets: dropDirectPackets,
    groupVariant: {
      environmentOptions: { binaryDirectory, sfuCount: 2 },
      startServers: async ({ network }: Environment): Promise<void> => {
        await network.runScript("servers", `sysctl -qw net.ipv4.ip_local_port_range='${SFU_PORTS.join(" ")}'`);
      },
      getClientOptions: async (environment: Environment, role: Role, person: string): Promise<ClientOptions> => {
        const invitation =
          role === "field" ? `calls create call --topology sfu --field ${person}` : `calls add call ${person}`;
        return buildOptions(environment, role, await environment.cluster.issueParticipantToken(invitation));
      },
      dropMediaPackets: (network: Network, expression: string): Promise<void> =>
        dropServerPackets(network, SFU_PORTS.join("-"), expression),
    },
  };
}

function createLiveKit(directory: string): System {
  const configuration = {
    port: LIVEKIT_PORTS.signaling,
    keys: { bench: SECRET },
    rtc: {
      udp_port: LIVEKIT_PORTS.udp,
      tcp_port: LIVEKIT_PORTS.tcp,
      use_external_ip: false,
      node_ip: RELAY_ADDRESS,
      ips: { includes: [`${RELAY_ADDRESS}/32`] },
      stun_servers: [`${RELAY_ADDRESS}:3478`],
    },
    turn: {
      enabled: true,
      udp_port: 3478,
      bind_addresses: [RELAY_ADDRESS],
      allow_restricted_peer_cidrs: [`${RELAY_ADDRESS}/32`],
    },
  };
  return {
    name: "livekit",
    environmentOptions: { withoutNodes: true },
    libraryScript: readFileSync(join(directory, "livekit-client.umd.js"), "utf8"),
    startServers: (environment: Environment): Promise<void> => {
      environment.network.startProcess("servers", [
        join(directory, "livekit-server"),
        "--config-body",
        JSON.stringify(configuration),
      ]);
      return startSignaling(environment, String(LIVEKIT_PORTS.signaling));
    },
    getClientOptions: ({ cluster }: Environment, role: Role, name: string): ClientOptions => ({
      client: "livekit",
      role,
      urls: cluster.urls,
      token: signToken("bench", SECRET, { iss: "bench", sub: name, video: { room: "call", roomJoin: true } }),
    }),
    dropMediaPackets: (network: Network, expression: string): Promise<void> =>
      dropServerPackets(network, LIVEKIT_PORTS.udp, expression),
    groupVariant: {},
  };
}

const PLAIN: System = {
  name: "plain",
  environmentOptions: { withoutNodes: true },
  startServers: (environment: Environment): Promise<void> => {
    const { network, directory } = environment;
    network.startProcess("servers", [
      ...["turnserver", "-n", "--no-cli", "--no-tls", "--no-dtls", "--relay-threads=1", "--log-file=stdout"],
      ...["--lt-cred-mech", `--user=bench:${SECRET}`, "--realm=bench", `--listening-ip=${RELAY_ADDRESS}`],
      ...[`--pidfile=${directory}/turn.pid`, `--db=${directory}/turn.db`],
    ]);
    return startSignaling(environment);
  },
  getClientOptions: ({ cluster }: Environment, role: Role): ClientOptions => ({
    client: "plain",
    role,
    urls: cluster.urls,
    token: "",
    iceServers: [
      { urls: [`turn:${RELAY_HOST}`, `turn:${RELAY_HOST}?transport=tcp`], username: "bench", credential: SECRET },
    ],
  }),
  dropMediaPackets: dropDirectPackets,
};

/**
 * Parses NAME or NAME=DIRECTORY. Any name but "plain" and "livekit" is a build of Galewright, and one that starts
 * with "standards-only" runs it in that mode. One that starts with "timely" drops late speech.
 */
export function parseSystem(specification: string): System {
  const [name = "", directory] = specification.split("=");
  if (name === "plain") return PLAIN;
  if (name !== "livekit") return createGalewright(name, directory && resolve(directory));
  if (!directory) throw new Error("expected livekit=DIRECTORY, with livekit-server and livekit-client.umd.js");
  return createLiveKit(resolve(directory));
}
