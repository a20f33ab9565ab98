import { transfer, type Remote } from "comlink";
import type { TransformOptions } from "../carrier/link-set.js";
import type { Role } from "../types.js";
import type { EngineDriver } from "../worker/driver.js";
import type { SetupTimes } from "./allocation-fallback.js";
import { buildUnreachableCandidate, describeFailure, describeRoute } from "./candidates.js";
import type { RecordingUplinks } from "./metering.js";
import { omitStunServers } from "./configuration.js";
import { buildRemoteSdp, parseLocalSdp, type Description } from "./description.js";
import type { LaneSource } from "./lane-source.js";
import { IMMEDIATE_POLICY, OUTAGE_POLICY, RestartSchedule, ROUTE_POLICIES, type RestartPolicy } from "./restart.js";
import { getUnboundConnectionClass } from "./unbound-sockets.js";

/** What all peer connections of a session share. */
export interface ConnectionContext {
  role: Role;
  isStandardsOnly: boolean;
  worker: Worker;
  driver: Remote<EngineDriver>;
  acceptsUnilateralRestart: Promise<boolean>;
  createLaneSource(): LaneSource;
  recordingUplinks: Pick<RecordingUplinks, "handleRoute">;
}

export interface ConnectionOptions {
  pathId: number;
  configuration: RTCConfiguration;
  /** Whether the expert learns new addresses of the field peer from checks alone, as its allocation allows. */
  isPeerReflexive: boolean;
  /** Whether its sockets follow the default route. */
  isUnbound: boolean;
  /** Whether a stream connection stands by for UDP, and so tries only TLS. */
  isStandby: boolean;
  publishDescription(): void;
  /** Called when the connection has gained or lost its link. */
  handleStateChange(): void;
  /** Called when the other end has closed the DTLS session. */
  handleRemoteClosure(): void;
  /** Whether the path's primary connection has failed, and no other has a link. */
  isPathLost(): boolean;
  replaceConnection(): void;
}

export function reportPathFailure(context: ConnectionContext, pathId: number, error: unknown): void {
  console.warn(`galewright: path ${pathId} failed: ${String(error)}`);
  void context.driver.pathFailed(pathId, String(error));
}

/** Once ICE has failed, Firefox sends nothing even after a successful restart. It cannot have failed sooner. */
const REPLACEMENT_SILENCE_MS = 5000;
/** Chromium checks a pair for 15 s. */
const MAPPING_REFRESH_INTERVAL_MS = 14_000;

/** Chromium keeps the sockets of every gathering until their connection closes. */
const MAX_SOCKET_COUNT = 500;
/** A path at that limit is replaced after this long without a restart, when other routes probably work. */
const RENEWAL_DELAY_MS = 20_000;

let nextLinkId: number = 1;

/** One RTCPeerConnection. Its DTLS session outlives silence, ICE failure and ICE restarts. */
export class Connection {
  /** Names the worker's end of this connection. */
  readonly linkId: number = nextLinkId++;
  readonly createdAt: number = performance.now();
  readonly setup: SetupTimes = {};
  local: Omit<Description, "replacementCount" | "connectionCount" | "suspendsSpares"> | undefined;
  hasConnected: boolean = false;
  isConnected: boolean = false;
  /** When `isConnected` last changed. */
  changedAt: number = 0;
  isClosed: boolean = false;
  /** A candidate of a newer remote generation would replace the working pair of the same address. */
  private ignoresCandidates: boolean = false;
  /** Is true from the start of a gathering under the same credentials until its first candidate. */
  private isRegathering: boolean = false;
  private remote: Description | undefined;
  private readonly connection: RTCPeerConnection;
  private readonly source: LaneSource;
  private readonly addedCandidates = new Set<string>();
  private readonly restarts = new RestartSchedule();
  private mappingRefreshedAt: number = 0;
  private mappingRefreshCount: number = 0;
  private socketCount: number = 0;
  private gatheredAt: number = 0;
  /** Orders the asynchronous calls on the connection. */
  private newestCall: Promise<void> = Promise.resolve();

  constructor(
    private readonly context: ConnectionContext,
    readonly options: ConnectionOptions,
  ) {
    const PeerConnection = options.isUnbound ? getUnboundConnectionClass() : RTCPeerConnection;
    const connection = (this.connection = new PeerConnection(options.configuration));
    const { track, generator } = (this.source = context.createLaneSource());
    // A channel is transferable only in the task that creates it.
    const channel = connection.createDataChannel("datagrams", {
      negotiated: true,
      id: 0,
      ordered: false,
      maxRetransmits: 0,
    });
    const { pathId, isUnbound } = options;
    const link = { linkId: this.linkId, pathId, isUnbound, hasLanes: track !== undefined, channel, generator };
    void context.driver.links.openLink(transfer(link, generator ? [channel, generator] : [channel]));
    connection.onicecandidate = ({ candidate }: RTCPeerConnectionIceEvent): void => {
      if (candidate) this.enqueueCall((): void => this.addLocalCandidate(candidate));
    };
    connection.onicecandidateerror = (event: RTCPeerConnectionIceErrorEvent): void =>
      void context.driver.routeFailed(options.pathId, describeFailure(event));
    connection.oniceconnectionstatechange = (): void => {
      if (connection.iceConnectionState === "connected") this.setup.iceConnectedAt ??= performance.now();
    };
    connection.onconnectionstatechange = (): void => {
      // Firefox keeps sending while it is disconnected.
      if (this.local?.acceptsUnilateralRestart)
        void context.driver.links.setWritable(this.linkId, connection.connectionState === "connected");
      this.reportRoute();
      if (this.isConnected === (connection.connectionState === "connected")) return;
      [this.isConnected, this.changedAt] = [!this.isConnected, performance.now()];
      options.handleStateChange();
    };
    if (context.role === "expert") this.enqueueCall((): Promise<void> => this.createOffer(false));
  }

  setRemoteDescription(description: Description): void {
    this.enqueueCall((): Promise<void> => this.applyDescription(description));
  }

  /** Gathers again with the servers of `configuration`, which also applies to later restarts. */
  replaceServers(configuration: RTCConfiguration): void {
    this.options.configuration = configuration;
    this.enqueueCall((): void => this.connection.setConfiguration(configuration));
    this.checkRoute(0, IMMEDIATE_POLICY);
  }

  /** Whether a restart reaches the other peer from the default route's current address, without signaling. */
  canRoam(): boolean {
    return this.options.isUnbound && this.hasConnected && this.remote !== undefined && this.canRegather(this.remote);
  }

  /** Restarts ICE, which opens sockets on the current addresses, if the schedule allows it after `silenceMs`. */
  checkRoute(silenceMs: number, policy: RestartPolicy): void {
    this.enqueueCall(async (): Promise<void> => {
      const { local, remote, connection } = this;
      if (!local || !remote || connection.signalingState !== "stable") return;
      const isRequest = !this.isUnilateral(remote);
      if (isRequest && this.context.role === "expert") return;
      // Firefox loses its old candidate pair 5 s after a restart that fails, as one during an outage does.
      if (!isRequest && !local.acceptsUnilateralRestart && policy === OUTAGE_POLICY) return;
      if (!this.restarts.takeRestart(performance.now(), silenceMs, policy, isRequest || local.candidates.length > 0))
        return;
      if (!isRequest) return this.restartIce(remote);
      // The request arrives only when signaling works, so both ends then gather on working networks.
      local.restartRequestCount++;
      this.options.publishDescription();
    });
  }

  /**
   * Makes the expert prefer the field peer's next address. Chromium prunes a pair that ranks no higher than the
   * selected one, until that has been silent for 2.5 s. Changing the remote credentials and restoring them gives
   * later pairs a higher generation.
   */
  advanceRemoteGeneration(): void {
    this.enqueueCall(async (): Promise<void> => {
      const { remote, connection } = this;
      if (!remote || !this.options.isPeerReflexive || !this.canRegather(remote)) return;
      if (connection.signalingState !== "stable") return;
      // The first change also advances the pairs of generation 0.
      const prefixes = this.ignoresCandidates ? ["x", ""] : ["x", "", "x", ""];
      this.ignoresCandidates = true;
      for (const prefix of prefixes) {
        await this.createOffer(false);
        await this.applyRemoteSdp("answer", {
          ...remote,
          ufrag: prefix + remote.ufrag,
          password: prefix + remote.password,
        });
      }
    });
  }

  /**
   * Keeps the NAT mapping of the expert's allocation. Chromium sends nothing to the relay once its pairs have failed,
   * so it gets a new pair, whose checks the relay drops.
   */
  refreshMapping(silenceMs: number): void {
    const now = performance.now();
    if (!this.options.isPeerReflexive || !this.local?.acceptsUnilateralRestart) return;
    if (Math.min(silenceMs, now - this.mappingRefreshedAt) < MAPPING_REFRESH_INTERVAL_MS) return;
    this.mappingRefreshedAt = now;
    this.enqueueCall((): Promise<void> => this.addCandidate(buildUnreachableCandidate(this.mappingRefreshCount++)));
  }

  /** The engine cannot check a route that has never opened. */
  checkSetup(): void {
    const { connectionState, iceGatheringState } = this.connection;
    const hasStopped = connectionState === "failed" || (connectionState === "new" && iceGatheringState === "complete");
    if (!this.hasConnected && this.setup.negotiatedAt !== undefined && hasStopped) {
      this.checkRoute(performance.now() - this.setup.negotiatedAt, ROUTE_POLICIES.field);
    }
  }

  hasFailed(): boolean {
    return this.connection.connectionState === "failed";
  }

  needsRenewal(): boolean {
    return this.socketCount > MAX_SOCKET_COUNT && performance.now() - this.gatheredAt > RENEWAL_DELAY_MS;
  }

  setLaneEnabled(laneIndex: number, isEnabled: boolean): void {
    this.enqueueCall(async (): Promise<void> => {
      await this.connection.getTransceivers()[laneIndex]?.sender.replaceTrack((isEnabled && this.source.track) || null);
    });
  }

  close(): void {
    this.isClosed = true;
    this.connection.close();
    this.source.track?.stop();
    void this.context.driver.links.closeLink(this.linkId);
  }

  private enqueueCall(call: () => Promise<void> | void): void {
    this.newestCall = this.newestCall.then(call).catch((error: unknown): void => {
      if (this.connection.signalingState !== "closed") reportPathFailure(this.context, this.options.pathId, error);
    });
  }

  private async applyDescription(remote: Description): Promise<void> {
    const previous = this.remote;
    if (previous && remote.generation < previous.generation) return;
    this.remote = remote;
    this.setup.negotiatedAt ??= performance.now();
    const hasOffered = this.connection.signalingState === "have-local-offer";
    if (remote.ufrag === previous?.ufrag) {
      await this.addRemoteCandidates(remote);
      if (remote.restartRequestCount > previous.restartRequestCount) await this.handleRestartRequest(remote);
    } else if (hasOffered || (previous && this.isUnilateral(remote))) {
      if (!hasOffered || this.connection.getTransceivers().length < remote.lanes.length) await this.createOffer(false);
      await this.applyRemoteSdp("answer", remote);
    } else {
      await this.applyRemoteSdp("offer", remote);
    }
    this.connection.sctp?.transport.iceTransport.addEventListener("selectedcandidatepairchange", this.handlePairChange);
    if (this.connection.sctp) this.connection.sctp.transport.onstatechange = (): void => this.reportRemoteClosure();
  }

  private reportRemoteClosure(): void {
    if (!this.isClosed && this.connection.sctp?.transport.state === "closed") this.options.handleRemoteClosure();
  }

  /** A Go peer never changes its credentials. Between browsers, either both can keep theirs or neither does. */
  private isUnilateral(remote: Description): boolean {
    return remote.connectionCount === 0 || this.canRegather(remote);
  }

  private canRegather(remote: Description): boolean {
    return remote.acceptsUnilateralRestart && this.local?.acceptsUnilateralRestart === true;
  }

  private async handleRestartRequest(remote: Description): Promise<void> {
    const silenceMs = await this.context.driver.links.getSilence(this.linkId);
    const { signalingState } = this.connection;
    if (silenceMs > REPLACEMENT_SILENCE_MS && signalingState !== "closed") this.options.replaceConnection();
    else if (silenceMs > 0 && signalingState === "stable") await this.restartIce(remote);
  }

  /** Only a browser can follow a replacement, so with a Go peer the engine must replace the path. */
  private checkFailure(): void {
    // Firefox fails the DTLS transport 30 s into a silence, during which another connection may carry the call.
    if (!this.options.isPathLost()) return;
    const isFinal = this.remote?.connectionCount === 0 && !this.local?.acceptsUnilateralRestart;
    // Firefox also fails the DTLS transport of a connection that has found no candidate pair.
    const hasHandshakeFailed =
      this.setup.iceConnectedAt !== undefined && this.connection.sctp?.transport.state === "failed";
    if (hasHandshakeFailed) throw new Error("the DTLS handshake failed");
    if (this.hasFailed() && isFinal) throw new Error("ICE failed");
  }

  private async restartIce(remote: Description): Promise<void> {
    if (this.canRegather(remote)) return this.regatherCandidates(remote);
    await this.createOffer(true);
    if (this.isUnilateral(remote)) await this.applyRemoteSdp("answer", remote);
  }

  /**
   * Gathers again under the credentials that the other browser already has, so that it can check a new address
   * without signaling. Chromium does that for the first description after a restart that was rolled back.
   */
  private async regatherCandidates(remote: Description): Promise<void> {
    const { connection, local } = this;
    const { configuration, isPeerReflexive } = this.options;
    const isField = this.context.role === "field";
    this.isRegathering = true;
    // The discarded restart must open no host socket.
    if (isField) connection.setConfiguration({ ...configuration, iceTransportPolicy: "relay", iceServers: [] });
    await connection.setLocalDescription(await connection.createOffer({ iceRestart: true }));
    await connection.setLocalDescription({ type: "rollback" });
    // Chromium would prune a server-reflexive candidate in favour of an older peer-reflexive one.
    if (isField) connection.setConfiguration(isPeerReflexive ? omitStunServers(configuration) : configuration);
    if (local) this.local = { ...local, generation: local.generation + 1, candidates: [] };
    // The end that offers becomes the controlling agent, and a role conflict would cost a round trip.
    if (!isField) await this.createOffer(false);
    await this.applyRemoteSdp(isField ? "offer" : "answer", remote);
  }

  private async createOffer(iceRestart: boolean): Promise<void> {
    const { connection } = this;
    // Alone in a first offer, the data channel leads the bundle. After an audio section, Firefox would gather
    // every candidate a second time for RTCP.
    if (!connection.localDescription) await connection.setLocalDescription();
    const sectionCount = Math.max(this.source.laneCount, this.remote?.lanes.length ?? 0);
    while (connection.getTransceivers().length < sectionCount) connection.addTransceiver("audio");
    if (iceRestart) connection.restartIce();
    await this.applyLocalSdp();
  }

  private async applyRemoteSdp(type: "offer" | "answer", remote: Description): Promise<void> {
    const sdp = buildRemoteSdp(remote, this.source.laneCount, this.context.role === "expert" ? "active" : "passive");
    await this.connection.setRemoteDescription({ type, sdp });
    if (type === "offer") await this.applyLocalSdp();
    this.addedCandidates.clear();
    await this.addRemoteCandidates(remote);
  }

  private async applyLocalSdp(): Promise<void> {
    await Promise.all(this.connection.getTransceivers().map(this.attachLane.bind(this)));
    const acceptsUnilateralRestart = await this.context.acceptsUnilateralRestart;
    await this.connection.setLocalDescription();
    const values = parseLocalSdp(this.connection.localDescription?.sdp ?? "", this.source.laneCount);
    if (values.ufrag === this.local?.ufrag) return;
    const generation = this.local ? this.local.generation + 1 : 0;
    this.local = { ...values, generation, candidates: [], restartRequestCount: 0, acceptsUnilateralRestart };
    // A unilateral restart needs no answer, so it is published only with its first candidate.
    if (generation === 0 || !this.remote || !this.isUnilateral(this.remote)) this.options.publishDescription();
  }

  private async attachLane(transceiver: RTCRtpTransceiver, laneIndex: number): Promise<void> {
    if (transceiver.receiver.transform) return;
    const createTransform = (isSender: boolean): RTCRtpScriptTransform =>
      new RTCRtpScriptTransform(this.context.worker, {
        linkId: this.linkId,
        laneIndex,
        isSender,
      } satisfies TransformOptions);
    transceiver.direction = "sendrecv";
    if (!this.source.track) return;
    transceiver.receiver.transform = createTransform(false);
    if (laneIndex >= this.source.laneCount) return;
    transceiver.sender.transform = createTransform(true);
    await transceiver.sender.replaceTrack(this.source.track);
  }

  private addLocalCandidate({ candidate, usernameFragment }: RTCIceCandidate): void {
    const isCurrent = !usernameFragment || usernameFragment === this.local?.ufrag;
    if (!isCurrent || !/^\S+ 1 udp /i.test(candidate)) return;
    this.isRegathering = false;
    this.local?.candidates.push(candidate);
    if (candidate.includes(" typ srflx")) this.setup.reflexiveAt ??= performance.now();
    else this.socketCount++;
    this.gatheredAt = performance.now();
    this.options.publishDescription();
  }

  private async addRemoteCandidates({ candidates }: Description): Promise<void> {
    for (const candidate of candidates) {
      if (this.ignoresCandidates || this.addedCandidates.has(candidate)) continue;
      this.addedCandidates.add(candidate);
      this.setup.remoteCandidateAt ??= performance.now();
      await this.addCandidate(candidate);
    }
  }

  private addCandidate(candidate: string): Promise<void> {
    return this.connection
      .addIceCandidate({ candidate: `candidate:${candidate}`, sdpMLineIndex: 0 })
      .catch((error: unknown): void => console.warn(`galewright: cannot use candidate ${candidate}:`, error));
  }

  /** Chromium also announces the old pair when it gathers again, which is no sign that the link has returned. */
  private readonly handlePairChange = (): void => {
    if (!this.isRegathering) this.reportRoute();
  };

  private readonly reportRoute = (): void =>
    this.enqueueCall(async (): Promise<void> => {
      this.checkFailure();
      const route = this.connection.connectionState === "connected" && (await describeRoute(this.connection));
      if (!route) return;
      const isFirst = !this.hasConnected;
      this.hasConnected = true;
      // Firefox has measured no round trip yet. The DTLS handshake has taken about one.
      if (isFirst && this.setup.iceConnectedAt) route.roundTrip ||= performance.now() - this.setup.iceConnectedAt;
      this.context.recordingUplinks.handleRoute(route.uplink, route.metering);
      void this.context.driver.links.setRoute(this.linkId, route);
      if (isFirst) this.options.publishDescription();
    });
}
