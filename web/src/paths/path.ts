import type { PathConfig } from "../engine-module.js";
import { getNetworkId, isRelayedByStream, replaceWithDiscardPort } from "./candidates.js";
import { buildConfiguration, CONNECTION_KINDS, type ConnectionKind } from "./configuration.js";
import { Connection, type ConnectionContext } from "./connection.js";
import { formatDescriptions, parseDescriptions, type Description } from "./description.js";

/** The peer connections of one granted path. The field peer states how many it needs, and the expert offers them. */
export class Path {
  readonly connections: Connection[] = [];
  /** The interfaces from which the relay has answered. */
  private readonly networkIds = new Set<string>();
  private isRemoteBrowser: boolean = false;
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
    this.isRemoteBrowser = requestedCount > 0;
    this.openConnections(isField ? descriptions.length : requestedCount);
    for (const [index, description] of descriptions.entries()) {
      const candidates = isField
        ? this.adaptCandidates(CONNECTION_KINDS[index], description.candidates)
        : description.candidates;
      this.connections[index]?.setRemoteDescription({ ...description, candidates });
    }
  }

  close(): void {
    for (const connection of this.connections) connection.close();
  }

  private openConnections(count: number): void {
    const { context, config } = this;
    for (const kind of CONNECTION_KINDS.slice(this.connections.length, count)) {
      const connection = new Connection(context, {
        pathId: config.id,
        configuration: buildConfiguration(context.role, config, kind, !this.isRemoteBrowser),
        acceptsCandidate: (candidate: string): boolean => this.acceptCandidate(kind, candidate),
        stateChanged: (): void => this.publishDescriptions(),
      });
      this.connections.push(connection);
    }
  }

  /** Returns the expert's candidates as the field peer uses them. */
  private adaptCandidates(kind: ConnectionKind | undefined, candidates: string[]): string[] {
    // A script cannot bind a peer connection to an interface. With the wrong port, the field peer's own checks only
    // create the TURN permission, and the expert's checks reach only the candidates that were published.
    if (kind === "alternate") return candidates.map(replaceWithDiscardPort);
    if (kind === "stream" || !this.isRemoteBrowser) return candidates;
    // The stream connection covers these. After a restart, each would delay the check that matters by 480 ms.
    return candidates.filter((candidate: string): boolean => !isRelayedByStream(candidate));
  }

  private acceptCandidate(kind: ConnectionKind, candidate: string): boolean {
    const networkId = getNetworkId(candidate);
    if (kind === "stream") this.networkIds.add(networkId);
    return kind !== "alternate" || this.context.role === "expert" || networkId !== this.connections[0]?.getNetworkId();
  }

  private getRequiredConnectionCount(): number {
    if (this.context.role === "expert" || this.config.kind === "direct" || !this.isRemoteBrowser) return 1;
    const lastKind = this.networkIds.size > 1 && this.connections[0]?.hasConnected ? "alternate" : "stream";
    return CONNECTION_KINDS.indexOf(lastKind) + 1;
  }

  private publishDescriptions(): void {
    const connectionCount = this.getRequiredConnectionCount();
    const descriptions: Description[] = [];
    for (const { local } of this.connections) {
      if (!local) break;
      descriptions.push({ ...local, connectionCount });
    }
    const payload = formatDescriptions(descriptions);
    if (!descriptions[0] || payload === this.publishedPayload) return;
    this.publishedPayload = payload;
    void this.context.driver.descriptionChanged(
      this.config.id,
      payload,
      descriptions[0].ufrag,
      descriptions[0].password,
    );
  }
}
