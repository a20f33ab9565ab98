import type { Remote } from "comlink";
import type { LinkCommands, PathCommands, PathInputs, RouteProperties } from "../engine-api/paths.js";
import { consumeStream } from "../streams.js";
import type { Carrier } from "../types.js";
import { DatagramBatch, readDatagrams } from "./datagram-batch.js";
import { GeneratedSupply, Lane, RealTimeSupply } from "./lanes.js";
import { Link } from "./link.js";

/** Bounds the datagrams that overtake the page's report that their connection is open. */
const MAX_EARLY_DATAGRAM_COUNT = 128;
/** A working route delivers a heartbeat within this time. */
const SESSION_TIMEOUT_MS = 1500;

/** The options of an RTCRtpScriptTransform. */
export interface TransformOptions {
  linkId: number;
  laneIndex: number;
  isSender: boolean;
}

interface LinkOptions {
  linkId: number;
  pathId: number;
  isUnbound: boolean;
  hasLanes: boolean;
  channel: RTCDataChannel;
  generator: WritableStream<AudioData> | undefined;
}

interface LinkState extends LinkOptions {
  link: Link;
  route?: RouteProperties & { id: number };
  earlyDatagrams: ArrayBuffer[];
  /** The time of the first route check since the newest datagram arrived. */
  silentSince?: number;
}

/** Presents the worker's end of each peer connection to the engine as a route. */
export class LinkSet implements LinkCommands {
  readonly incoming = new DatagramBatch();
  private readonly links = new Map<number, LinkState>();
  private readonly routes = new Map<number, LinkState>();
  /** A transform and a message reach a worker in no defined order. These wait for `openLink`. */
  private readonly earlyTransformers: RTCRtpScriptTransformer[] = [];
  /** The uplink of the default route, as far as the routes show it. An unbound socket does not name its uplink. */
  private defaultUplink: string | undefined;
  private newestLinkId: number = 0;
  private nextRouteId: number = 1;
  /** When any link last delivered, and when one first did after the newest outage. */
  private receivedAt: number = 0;
  private resumedAt: number = 0;

  constructor(
    private readonly enterEngine: () => PathInputs,
    private readonly paths: Remote<PathCommands>,
  ) {}

  openLink(options: LinkOptions): void {
    const handleDatagram = (datagram: ArrayBuffer): void => this.receiveDatagram(state, datagram);
    const link = new Link(options.channel, handleDatagram, options.hasLanes ? "lanes" : "channel");
    const state: LinkState = { ...options, link, earlyDatagrams: [] };
    this.links.set((this.newestLinkId = options.linkId), state);
    for (const transformer of this.earlyTransformers.splice(0)) this.attachTransformer(transformer);
  }

  closeLink(linkId: number): void {
    const state = this.links.get(linkId);
    if (state?.route) this.closeRoute(state.pathId, state.route.id);
    this.links.delete(linkId);
  }

  attachTransformer(transformer: RTCRtpScriptTransformer): void {
    const { linkId, laneIndex, isSender } = transformer.options as TransformOptions;
    const { link, generator } = this.links.get(linkId) ?? {};
    if (!link) {
      if (linkId > this.newestLinkId) this.earlyTransformers.push(transformer);
    } else if (isSender) {
      const setEnabled = (isEnabled: boolean): void => void this.paths.setLaneEnabled(linkId, laneIndex, isEnabled);
      const supply = generator ? new GeneratedSupply(generator) : new RealTimeSupply(setEnabled);
      link.addLane(new Lane(transformer, supply, (): void => link.flushQueue()));
    } else {
      const frames = transformer.readable as ReadableStream<RTCEncodedAudioFrame>;
      void consumeStream(frames.getReader(), ({ data }: RTCEncodedAudioFrame): void =>
        link.receivePayload(data, "lanes"),
      );
    }
  }

  setRoute(linkId: number, properties: RouteProperties): void {
    const state = this.links.get(linkId);
    if (!state) return;
    if (state.isUnbound)
      return this.updateRoute(state, { ...properties, uplink: this.defaultUplink ?? properties.uplink });
    this.updateRoute(state, properties);
    // TCP follows the default route.
    if (this.defaultUplink && properties.protocol === "udp") return;
    const uplink = (this.defaultUplink = properties.uplink);
    for (const other of this.links.values()) {
      if (other.isUnbound && other.route && other.route.uplink !== uplink)
        this.updateRoute(other, { ...other.route, uplink });
    }
  }

  /** A new candidate pair on the same uplink and protocol keeps the route, and with it the engine's estimate. */
  private updateRoute(state: LinkState, properties: RouteProperties): void {
    const previous = state.route;
    if (previous?.uplink === properties.uplink && previous.protocol === properties.protocol) {
      return this.enterEngine().routeVerified(state.pathId, previous.id);
    }
    state.route = { ...properties, id: this.nextRouteId++ };
    this.routes.set(state.route.id, state);
    this.enterEngine().routeOpened(state.pathId, state.route.id, properties);
    if (previous) this.closeRoute(state.pathId, previous.id);
    for (const datagram of state.earlyDatagrams.splice(0)) this.receiveDatagram(state, datagram);
  }

  setWritable(linkId: number, isWritable: boolean): void {
    this.links.get(linkId)?.link.setWritable(isWritable);
  }

  sendDatagrams(records: Uint8Array): void {
    readDatagrams(records, (routeId: number, datagram: ArrayBuffer): void =>
      this.routes.get(routeId)?.link.sendDatagram(datagram),
    );
  }

  getCarrier(routeId: number): Carrier | null {
    return this.routes.get(routeId)?.link.carrier ?? null;
  }

  checkRoute(routeId: number): void {
    const state = this.routes.get(routeId);
    if (!state) return;
    const now = performance.now();
    state.silentSince ??= now;
    // The silence counts from when the session's own state last changed, because each state has its own policy.
    const isSessionSilent = this.receivedAt < Math.max(state.silentSince, now - SESSION_TIMEOUT_MS);
    const silenceMs = now - Math.max(state.silentSince, isSessionSilent ? this.receivedAt : this.resumedAt);
    void this.paths.checkRoute(state.pathId, state.linkId, silenceMs, isSessionSilent);
  }

  /** Returns the milliseconds for which route checks have gone unanswered, or Infinity if the link has no route. */
  getSilence(linkId: number): number {
    const now = performance.now();
    const { route, silentSince = now } = this.links.get(linkId) ?? {};
    return route ? now - silentSince : Infinity;
  }

  private closeRoute(pathId: number, routeId: number): void {
    this.routes.delete(routeId);
    this.enterEngine().routeClosed(pathId, routeId);
  }

  private receiveDatagram(state: LinkState, datagram: ArrayBuffer): void {
    const now = performance.now();
    if (now - this.receivedAt > SESSION_TIMEOUT_MS) this.resumedAt = now;
    this.receivedAt = now;
    state.silentSince = undefined;
    if (state.route) {
      this.incoming.appendDatagram(state.pathId, state.route.id, new Uint8Array(datagram));
      this.enterEngine();
    } else if (state.earlyDatagrams.length < MAX_EARLY_DATAGRAM_COUNT) {
      state.earlyDatagrams.push(datagram);
    }
  }
}
