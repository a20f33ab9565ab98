import type { PathConfig } from "../engine-api/paths.js";
import {
  countInterfaces,
  isFromServer,
  normalizeCandidate,
  omitPreferredInterface,
  replaceWithUnusedPort,
} from "./candidates.js";
import { buildConfiguration, CONNECTION_KINDS, type ConnectionKind } from "./configuration.js";
import { Connection, reportPathFailure, type ConnectionContext } from "./connection.js";
import { formatDescriptions, parseDescriptions, type Description } from "./description.js";

/** An allocation over TLS takes four round trips, and a whole stream connection ten. */
const ALLOCATION_TIMEOUT_MS = 4000;
const STREAM_SETUP_TIMEOUT_MS = 15_000;

/** The peer connections of one granted path. The field peer states how many it needs, and the expert offers them. */
export class Path {
  readonly connections: Connection[] = [];
  private readonly replacementCounts: number[] = [];
  private interfaceCount: number = 0;
  private publishedPayload: string = "";

  constructor(
    private readonly context: ConnectionContext,
    private readonly config: PathConfig,
  ) {
    if (context.role === "expert") this.openConnections(1);
  }

  setRemoteDescription(payload: string): void {
    const descriptions = parseDescriptions(payload);
    const requestedCount = descriptions[0]?.connectionCount ?? 0;
    const isField = this.context.role === "field";
    this.openConnections(isField ? descriptions.length : requestedCount);
    for (const [index, description] of descriptions.slice(0, this.connections.length).entries()) {
      if (description.replacementCount !== this.replacementCounts[index]) {
        // The expert waits for the answer to its newest connection.
        if (!isField) continue;
        this.openConnection(index, description.replacementCount);
      }
      const candidates = isField
        ? this.adaptCandidates(CONNECTION_KINDS[index], description.candidates)
        : description.candidates;
      this.connections[index]?.setRemoteDescription({ ...description, candidates });
    }
  }

  /** Repairs the connections that have never opened, and has the engine replace a path that holds too many sockets. */
  checkSetup(): void {
    if (this.connections.some((connection: Connection): boolean => connection.needsRenewal()))
      return reportPathFailure(this.context, this.config.id, "its ICE restarts have reached the socket limit");
    if (this.context.role === "field") {
      for (const connection of this.connections) connection.checkSetup();
      return;
    }
    // Either peer's network may intercept TLS and allow TCP, which a replacement also tries.
    const index = CONNECTION_KINDS.indexOf("stream");
    const stream = this.replacementCounts[index] === 0 ? this.connections[index] : undefined;
    if (!stream || stream.hasConnected) return;
    const timeoutMs = stream.local?.candidates.length ? STREAM_SETUP_TIMEOUT_MS : ALLOCATION_TIMEOUT_MS;
    if (performance.now() - stream.createdAt > timeoutMs) stream.options.replaceConnection();
  }

  close(): void {
    for (const connection of this.connections) connection.close();
  }

  private openConnections(count: number): void {
    while (this.connections.length < Math.min(count, CONNECTION_KINDS.length))
      this.openConnection(this.connections.length, 0);
  }

  private openConnection(index: number, replacementCount: number): void {
    const { context, config } = this;
    const kind = CONNECTION_KINDS[index] as ConnectionKind;
    const hasUdp = this.connections[0]?.local?.candidates.some(isFromServer) ?? false;
    this.connections[index]?.close();
    this.replacementCounts[index] = replacementCount;
    this.connections[index] = new Connection(context, {
      pathId: config.id,
      configuration: buildConfiguration(context.role, config, kind, hasUdp && replacementCount === 0),
      isPeerReflexive: config.kind === "relay" && (kind === "primary" || kind === "roaming"),
      isUnbound: context.role === "field" && kind === "roaming" && !context.isStandardsOnly,
      publishDescription: (): void => this.publishDescriptions(),
      replaceConnection: (): void => this.openConnection(index, replacementCount + 1),
    });
  }

  /** Returns the expert's candidates as the field peer uses them. */
  private adaptCandidates(kind: ConnectionKind | undefined, candidates: string[]): string[] {
    // A script cannot bind a peer connection to an interface. With the wrong port, the field peer's own checks only
    // create the TURN permission, and the expert's checks reach only the candidates that were published.
    return kind === "alternate" ? candidates.map(replaceWithUnusedPort) : candidates;
  }

  private getRequiredConnectionCount(): number {
    if (this.context.role === "expert" || this.config.kind === "direct" || !this.config.isRemoteBrowser) return 1;
    this.interfaceCount = Math.max(this.interfaceCount, countInterfaces(this.connections[0]?.local?.candidates ?? []));
    // The further UDP connections wait for the first, so that their setup does not delay the first picture.
    const usableCount = this.connections[0]?.hasConnected ? this.interfaceCount : 0;
    const lastKind = (["stream", "roaming"] as const)[usableCount] ?? "alternate";
    return CONNECTION_KINDS.indexOf(lastKind) + 1;
  }

  private publishDescriptions(): void {
    const connectionCount = this.getRequiredConnectionCount();
    const descriptions: Description[] = [];
    for (const { local } of this.connections) {
      if (!local) break;
      const index = descriptions.length;
      const isRestricted = this.context.role === "field" && CONNECTION_KINDS[index] === "alternate";
      const isReplaceable = this.connections[index]?.options.isPeerReflexive;
      const candidates = (isRestricted ? omitPreferredInterface(local.candidates) : local.candidates).map(
        (candidate: string): string => normalizeCandidate(candidate, local.generation, isReplaceable),
      );
      descriptions.push({
        ...local,
        candidates,
        connectionCount,
        replacementCount: this.replacementCounts[index] ?? 0,
      });
    }
    const payload = formatDescriptions(descriptions);
    if (!descriptions[0] || payload === this.publishedPayload) return;
    this.publishedPayload = payload;
    const migrating = descriptions.filter(
      (_: Description, index: number): unknown => this.connections[index]?.options.isPeerReflexive,
    );
    const joinValues = (name: "ufrag" | "password"): string =>
      migrating.map((description: Description): string => description[name]).join(" ");
    void this.context.driver.descriptionChanged(this.config.id, payload, joinValues("ufrag"), joinValues("password"));
  }
}
