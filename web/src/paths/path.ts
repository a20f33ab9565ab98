import type { PathConfig } from "../engine-api/paths.js";
import { ignoreClosure } from "../streams.js";
import { AllocationFallback } from "./allocation-fallback.js";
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
import { LinkMonitor, NARROW_LINK_RATE } from "./link-monitor.js";

/** An allocation over TLS takes four round trips, and a whole stream connection ten. */
const ALLOCATION_TIMEOUT_MS = 4000;
const STREAM_SETUP_TIMEOUT_MS = 15_000;

/** Connections that lose their link within this time of each other have lost it to the same fault. */
const COMMON_FAILURE_INTERVAL_MS = 3000;
/** The handshakes of spare connections wait this long after a link's return, which first has a backlog to carry. */
const REOPENING_DELAY_MS = 4000;

/** On a narrow link, a stream connection that stands by for UDP gets this long to open. */
const NARROW_SETUP_TIMEOUT_MS = 8000;
/** On a link that may be narrow, the primary connection gets this long to open before any other competes with it. */
const PRIMARY_SETUP_TIMEOUT_MS = 5000;
/** It gets only this long unless the relay has answered both ends over UDP, which took up to 0.8 s at 64 kbit/s. */
const UDP_ANSWER_TIMEOUT_MS = 1200;

/** The peer connections of one granted path. The field peer states how many it needs, and the expert offers them. */
export class Path {
  readonly connections: Connection[] = [];
  private readonly replacementCounts: number[] = [];
  private isClosed: boolean = false;
  private interfaceCount: number = 0;
  private suspendsSpares: boolean = false;
  private remotePayload: string = "";
  /** Whether the field peer leaves the expert's next stream connection unanswered, in which state it sends nothing. */
  private isStreamPostponed: boolean = false;
  /** Whether the field peer has left offers unanswered, because the link may be narrow. */
  private hasDeferredSpares: boolean = false;
  private publishedPayload: string = "";
  private addsAllocation: boolean;

  constructor(
    private readonly context: ConnectionContext,
    private readonly config: PathConfig,
    private readonly fallback: AllocationFallback = new AllocationFallback(),
    private readonly link: LinkMonitor = new LinkMonitor(),
  ) {
    this.addsAllocation = fallback.isRecent(performance.now());
    // The field peer's connection then has its certificate when the offer arrives.
    this.openConnections(1);
  }

  setRemoteDescription(payload: string): void {
    const descriptions = parseDescriptions(payload);
    this.remotePayload = payload;
    // A Go peer states no count.
    const requestedCount = Math.max(descriptions[0]?.connectionCount ?? 0, this.getMinConnectionCount());
    const isField = this.context.role === "field";
    this.suspendsSpares = descriptions[0]?.suspendsSpares ?? false;
    this.hasDeferredSpares = isField && this.defersSpares();
    if (!this.hasDeferredSpares) this.openConnections(isField ? descriptions.length : requestedCount);
    for (const [index, description] of descriptions.slice(0, this.connections.length).entries()) {
      if (description.replacementCount !== this.replacementCounts[index]) {
        // The expert waits for the answer to its newest connection.
        if (!isField || (this.isStreamPostponed && CONNECTION_KINDS[index] === "stream")) continue;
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
      this.allocateIfUnanswered();
      for (const connection of this.connections) connection.checkSetup();
      this.postponeStreamIfNarrow().catch(ignoreClosure);
      return;
    }
    this.reopenSpares();
    // Either peer's network may intercept TLS and allow TCP, which a replacement also tries.
    const index = CONNECTION_KINDS.indexOf("stream");
    const stream = this.connections[index];
    if (!stream || stream.hasConnected || (this.replacementCounts[index] !== 0 && !stream.options.isStandby)) return;
    const timeoutMs = stream.local?.candidates.length ? STREAM_SETUP_TIMEOUT_MS : ALLOCATION_TIMEOUT_MS;
    if (performance.now() - stream.createdAt > timeoutMs) stream.options.replaceConnection();
  }

  close(): void {
    this.isClosed = true;
    for (const connection of this.connections) connection.close();
  }

  /** Answers the deferred offers once nothing defers them. */
  resumeSpares(): void {
    if (this.hasDeferredSpares && !this.defersSpares()) this.setRemoteDescription(this.remotePayload);
  }

  /** Closes the connections for which the roaming one stands in, before a pause makes Chromium check them rapidly. */
  closeSpares(): void {
    const roaming = this.findSubstitute();
    if (!roaming?.isConnected) return;
    for (const spare of this.connections) if (spare !== roaming && !spare.isClosed) spare.close();
  }

  /** Whether the first connection stays the only one, because the link may be narrow and UDP seems to work. */
  private defersSpares(): boolean {
    const [primary] = this.connections;
    if (!primary || this.connections.length > 1 || !this.link.mayBeNarrow()) return false;
    // A second interface may be faster, and only the last connection finds it.
    if (this.config.kind === "direct" || !this.config.isRemoteBrowser || this.interfaceCount > 1) return false;
    if (primary.hasConnected) return primary.isConnected;
    const hasUdp = primary.setup.reflexiveAt !== undefined && primary.setup.remoteCandidateAt !== undefined;
    return performance.now() - primary.createdAt < (hasUdp ? PRIMARY_SETUP_TIMEOUT_MS : UDP_ANSWER_TIMEOUT_MS);
  }

  private allocateIfUnanswered(): void {
    const { context, config } = this;
    const [primary] = this.connections;
    if (config.kind === "direct" || this.addsAllocation || !primary) return;
    this.addsAllocation = this.fallback.takeIfDue(performance.now(), primary.setup);
    if (this.addsAllocation)
      primary.replaceServers(
        buildConfiguration(context.role, config, "primary", { isStandby: false, addsAllocation: true }),
      );
  }

  /** Keeps the setup of a stream connection off a narrow link for as long as UDP works. */
  private async postponeStreamIfNarrow(): Promise<void> {
    const stream = this.connections[CONNECTION_KINDS.indexOf("stream")];
    if (!stream || stream.isConnected) return;
    const { estimate } = await this.context.driver.getStatistics();
    if (this.isClosed || !this.connections.includes(stream)) return;
    const hasUdp = this.connections.some((other: Connection): boolean => other !== stream && other.isConnected);
    const wasPostponed = this.isStreamPostponed;
    this.isStreamPostponed = hasUdp && estimate > 0 && estimate < NARROW_LINK_RATE;
    if (wasPostponed && !this.isStreamPostponed) this.setRemoteDescription(this.remotePayload);
    // The expert replaces only its first stream connection for being slow.
    const isFirst = this.replacementCounts[CONNECTION_KINDS.indexOf("stream")] === 0;
    const isSlow = !stream.hasConnected && performance.now() - stream.createdAt > NARROW_SETUP_TIMEOUT_MS;
    if (this.isStreamPostponed && isFirst && isSlow && !stream.isClosed) stream.close();
  }

  /** Returns the roaming connection if it can stand in for the others, as it can for a field peer with one interface. */
  private findSubstitute(): Connection | undefined {
    const last = this.connections.at(-1);
    return this.suspendsSpares &&
      last?.local?.acceptsUnilateralRestart &&
      CONNECTION_KINDS[this.connections.length - 1] === "roaming"
      ? last
      : undefined;
  }

  /**
   * Closes the spare connections that have lost their link. Chromium would check each of them 20 times a second, which
   * fills the queue of a link that has only faded, ahead of the speech. The roaming connection alone finds its return.
   */
  private suspendSpares(): void {
    const roaming = this.findSubstitute();
    if (!roaming?.hasConnected) return;
    // If UDP failed earlier, the stream connection has been the one that works.
    const hasUdpWorked = roaming.isConnected || performance.now() - roaming.changedAt < COMMON_FAILURE_INTERVAL_MS;
    for (const spare of this.connections) {
      const isLost = spare.hasConnected && !spare.isConnected && !spare.isClosed;
      if (spare !== roaming && isLost && (hasUdpWorked || spare.options.isPeerReflexive)) spare.close();
    }
  }

  /** The other peer has seen a pause of its own direction. This end's checks would fill that direction. */
  private followClosure(index: number): void {
    const [roaming, spare] = [this.findSubstitute(), this.connections[index]];
    if (roaming && spare !== roaming && this.link.handleSilence(performance.now(), Infinity)) spare?.close();
  }

  private reopenSpares(): void {
    const roaming = this.connections[CONNECTION_KINDS.indexOf("roaming")];
    if (!roaming?.isConnected || performance.now() - roaming.changedAt < REOPENING_DELAY_MS) return;
    if (this.link.expectsLongPause(performance.now())) return;
    for (const spare of this.connections) if (spare.isClosed) spare.options.replaceConnection();
  }

  private openConnections(count: number): void {
    while (this.connections.length < Math.min(count, CONNECTION_KINDS.length))
      this.openConnection(this.connections.length, 0);
  }

  private openConnection(index: number, replacementCount: number): void {
    const { context, config } = this;
    const kind = CONNECTION_KINDS[index] as ConnectionKind;
    const hasUdp = this.connections[0]?.local?.candidates.some(isFromServer) ?? false;
    const previous = this.connections[index];
    const isStandby = previous ? previous.hasConnected && previous.options.isStandby : hasUdp;
    previous?.close();
    this.replacementCounts[index] = replacementCount;
    this.connections[index] = new Connection(context, {
      pathId: config.id,
      configuration: buildConfiguration(context.role, config, kind, { isStandby, addsAllocation: this.addsAllocation }),
      isStandby,
      isPeerReflexive: config.kind === "relay" && (kind === "primary" || kind === "roaming"),
      isUnbound: context.role === "field" && kind === "roaming" && !context.isStandardsOnly,
      publishDescription: (): void => {
        // The expert learns a roaming address from checks. The description would only queue, and make the socket suspect.
        if (!this.link.isFading() || !this.connections[index]?.canRoam()) this.publishDescriptions();
      },
      handleStateChange: (): void => this.suspendSpares(),
      handleRemoteClosure: (): void => this.followClosure(index),
      isPathLost: (): boolean => this.isLost(),
      replaceConnection: (): void => this.openConnection(index, replacementCount + 1),
    });
  }

  private isLost(): boolean {
    const hasLink = this.connections.some(({ isConnected }: Connection): boolean => isConnected);
    return !hasLink && this.connections[0]?.hasFailed() === true;
  }

  /** Returns the expert's candidates as the field peer uses them. */
  private adaptCandidates(kind: ConnectionKind | undefined, candidates: string[]): string[] {
    // A script cannot bind a peer connection to an interface. With the wrong port, the field peer's own checks only
    // create the TURN permission, and the expert's checks reach only the candidates that were published.
    return kind === "alternate" ? candidates.map(replaceWithUnusedPort) : candidates;
  }

  private getMinConnectionCount(): number {
    return CONNECTION_KINDS.indexOf(this.config.kind === "relay" ? "stream" : "primary") + 1;
  }

  private getRequiredConnectionCount(): number {
    if (this.context.role === "expert" || this.config.kind === "direct") return 1;
    if (!this.config.isRemoteBrowser) return this.getMinConnectionCount();
    this.interfaceCount = Math.max(this.interfaceCount, countInterfaces(this.connections[0]?.local?.candidates ?? []));
    // The further UDP connections wait for the first, so that their setup does not delay the first picture.
    const usableCount = this.connections[0]?.hasConnected && !this.hasDeferredSpares ? this.interfaceCount : 0;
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
        // Firefox replaces a lost connection in any case.
        suspendsSpares: local.acceptsUnilateralRestart,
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
