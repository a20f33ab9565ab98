import { transfer, type Remote } from "comlink";
import type { PathConfig } from "../engine-module.js";
import type { Role } from "../types.js";
import type { EngineDriver } from "../worker/driver.js";
import type { TransformOptions } from "../worker/media-pipeline.js";
import {
  buildConfiguration,
  createDatagramChannel,
  isGoPeer,
  listCandidates,
  neutralizeEstimator,
  restrictCodecs,
} from "./connection.js";
import { Stripes } from "./stripes.js";

/** Decoded pictures that may wait for a busy worker. More could exhaust the buffers of a hardware decoder. */
const PICTURE_BUFFER_COUNT = 3;

export type MediaKind = "video" | "audio";

/** What all paths of a session share. */
export interface PathContext {
  role: Role;
  worker: Worker;
  driver: Remote<EngineDriver>;
  stripeCount: number;
}

/** One route to the other peer: one RTCPeerConnection, negotiated once and never restarted. The expert offers. */
export class Path {
  private readonly connection: RTCPeerConnection;
  private readonly remoteCandidates = new Set<string>();
  private stripes: Stripes | undefined;
  /** Orders the asynchronous calls on the connection. */
  private newestCall: Promise<void> = Promise.resolve();
  /** The ports of the selected candidate pair. Addresses can be hidden, and revealed later. */
  private route: string | undefined;

  constructor(
    private readonly context: PathContext,
    private readonly config: PathConfig,
  ) {
    const connection = (this.connection = new RTCPeerConnection(buildConfiguration(context.role, config)));
    void context.driver.attachChannel(config.id, createDatagramChannel(connection));
    connection.onicecandidate = ({ candidate }: RTCPeerConnectionIceEvent): void => {
      if (candidate?.protocol === "udp") this.publishDescription();
    };
    connection.onconnectionstatechange = (): void => {
      if (connection.connectionState === "failed") void context.driver.pathFailed(config.id);
    };
    if (context.role === "expert") {
      restrictCodecs(connection.addTransceiver("video", { direction: "recvonly" }));
      restrictCodecs(connection.addTransceiver("audio"));
      this.enqueueCall((): Promise<void> => this.describeLocalEnd());
    }
  }

  /** Each description is complete. Later ones only add candidates. */
  setRemoteDescription(sdp: string): void {
    this.enqueueCall(async (): Promise<void> => {
      const isFirst = !this.connection.remoteDescription;
      if (isFirst) await this.applyFirstDescription(sdp);
      for (const candidate of listCandidates(sdp)) {
        if (!isFirst && !this.remoteCandidates.has(candidate))
          await this.connection.addIceCandidate({ candidate, sdpMLineIndex: 0 });
        this.remoteCandidates.add(candidate);
      }
    });
  }

  sendTrack(kind: MediaKind, track: MediaStreamTrack | null): void {
    this.enqueueCall(async (): Promise<void> => {
      const sender = this.findTransceiver(kind)?.sender;
      if (sender && sender.track !== track) await sender.replaceTrack(track);
    });
  }

  configureEncoder(maxBitrate: number, keyFrame: boolean): void {
    this.enqueueCall(async (): Promise<void> => {
      const sender = this.findTransceiver("video")?.sender;
      if (!sender) return;
      const parameters = sender.getParameters();
      for (const encoding of parameters.encodings) encoding.maxBitrate = maxBitrate;
      await sender.setParameters(parameters, { encodingOptions: [{ keyFrame }] });
    });
  }

  getRemoteAudio(): MediaStreamTrack | undefined {
    return this.findTransceiver("audio")?.receiver.track;
  }

  openStripes(): void {
    this.stripes?.openStripes();
  }

  close(): void {
    this.stripes?.close();
    this.connection.close();
  }

  private enqueueCall(call: () => Promise<void>): void {
    this.newestCall = this.newestCall.then(call).catch((error: unknown): void => {
      if (this.connection.signalingState !== "closed") reportPathFailure(this.context, this.config.id, error);
    });
  }

  private findTransceiver(kind: MediaKind): RTCRtpTransceiver | undefined {
    return this.connection
      .getTransceivers()
      .find((transceiver: RTCRtpTransceiver): boolean => transceiver.receiver.track.kind === kind);
  }

  private async applyFirstDescription(sdp: string): Promise<void> {
    const { role, driver, stripeCount } = this.context;
    // On a relay path, each stripe would need an allocation of its own.
    if (this.config.kind === "direct" && !isGoPeer(sdp)) {
      const attachChannel = (channel: RTCDataChannel): void => void driver.attachStripe(this.config.id, channel);
      this.stripes = new Stripes(this.connection, role === "expert", stripeCount, attachChannel);
    }
    await this.connection.setRemoteDescription({ type: role === "expert" ? "answer" : "offer", sdp: neutralizeEstimator(sdp) });
    if (role === "field") await this.describeLocalEnd();
  }

  private async describeLocalEnd(): Promise<void> {
    for (const transceiver of this.connection.getTransceivers()) this.attachMedia(transceiver);
    await this.connection.setLocalDescription();
    const ice = this.connection.sctp?.transport.iceTransport;
    ice?.addEventListener("selectedcandidatepairchange", (): void => this.compareRoute(ice.getSelectedCandidatePair()));
    this.publishDescription();
  }

  private attachMedia(transceiver: RTCRtpTransceiver): void {
    const { role, worker, driver } = this.context;
    const { sender, receiver } = transceiver;
    const createTransform = (stream: TransformOptions["stream"]): RTCRtpScriptTransform =>
      new RTCRtpScriptTransform(worker, { pathId: this.config.id, stream } satisfies TransformOptions);
    if (receiver.track.kind === "audio") {
      transceiver.direction = "sendrecv";
      receiver.transform = createTransform("incoming-audio");
    } else if (role === "field") {
      transceiver.direction = "sendonly";
      sender.transform = createTransform("outgoing-video");
    } else {
      receiver.transform = createTransform("incoming-video");
      const { readable }: { readable: ReadableStream<VideoFrame> } = new MediaStreamTrackProcessor({
        track: receiver.track,
        maxBufferSize: PICTURE_BUFFER_COUNT,
      });
      void driver.attachPictures(this.config.id, transfer(readable, [readable]));
    }
  }

  private publishDescription(): void {
    const description = this.connection.localDescription;
    if (description) void this.context.driver.descriptionChanged(this.config.id, description.sdp);
  }

  private compareRoute(pair: RTCIceCandidatePair | null): void {
    if (!pair) return;
    const route = [pair.local.port, pair.remote.port].join();
    if (this.route !== undefined && this.route !== route) void this.context.driver.routeChanged(this.config.id);
    this.route = route;
  }
}

export function reportPathFailure(context: PathContext, pathId: number, error: unknown): void {
  console.warn(`galewright: path ${pathId} failed:`, error);
  void context.driver.pathFailed(pathId);
}
