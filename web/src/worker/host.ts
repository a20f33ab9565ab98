import { transfer, type Remote } from "comlink";
import type { Engine, EngineHost, PageApi } from "../engine-module.js";
import type { VideoCommands } from "../engine-api/video.js";
import type { LinkSet } from "../carrier/link-set.js";
import type { AudioChannels } from "../media/audio-channels.js";
import type { Transfer } from "../types.js";
import { BRIDGE_SCHEME, BridgeSocket, type SignalingSocket } from "./bridge-socket.js";
import { RecordingBuffer, type ChunkStore } from "./recording-buffer.js";
import { listRendezvousUrls, RendezvousLink } from "./rendezvous-link.js";
import { SocketDialer } from "./socket-dialer.js";
import type { StateWriter } from "./state-writer.js";

/** Performs the engine's I/O on WebSockets and the stored state. */
export class WorkerHost implements EngineHost {
  readonly recording: RecordingBuffer;
  readonly dialer = new SocketDialer();
  private readonly sockets = new Map<number, SignalingSocket>();
  private readonly rendezvousLinks = new Map<number, RendezvousLink>();
  private earlySocket: WebSocket | undefined;
  private earlyMessages: MessageEvent<ArrayBuffer>[] = [];
  private newestReport: Promise<void> | undefined;
  private readonly operations = new Set<Promise<void>>();

  constructor(
    private readonly enterEngine: () => Engine,
    readonly page: Remote<PageApi>,
    private readonly stateWriter: StateWriter,
    readonly links: LinkSet,
    readonly video: VideoCommands,
    readonly audio: AudioChannels,
    files: ChunkStore,
  ) {
    this.recording = new RecordingBuffer(enterEngine, files, this.trackOperation.bind(this));
  }

  /** Begins the engine's first dial, so that its handshakes overlap the loading of the engine. */
  dialEarly(url: string, subprotocols: string[]): void {
    try {
      this.earlySocket = new WebSocket(url, subprotocols);
      this.dialer.measureDial(this.earlySocket);
      this.earlySocket.binaryType = "arraybuffer";
      this.earlySocket.onmessage = (event: MessageEvent<ArrayBuffer>): void => void this.earlyMessages.push(event);
    } catch (error: unknown) {
      // The engine's own dial reports it.
      if (!(error instanceof DOMException)) throw error;
    }
  }

  dialSocket(socketId: number, url: string): void {
    const reportClosure = (cause: string): void => {
      this.sockets.delete(socketId);
      this.enterEngine().socketClosed(socketId, cause);
    };
    try {
      const { earlySocket, earlyMessages } = this;
      this.earlyMessages = [];
      this.earlySocket = undefined;
      const socket: SignalingSocket =
        earlySocket && earlySocket.readyState <= WebSocket.OPEN ? earlySocket : this.createSocket(url);
      const reportMessage = (event: MessageEvent<ArrayBuffer>): void =>
        this.enterEngine().messageReceived(socketId, new Uint8Array(event.data));
      const reportOpening = (): void => {
        this.enterEngine().socketOpened(socketId);
        if (socket === earlySocket) earlyMessages.forEach(reportMessage);
      };
      if (socket.readyState === WebSocket.OPEN) queueMicrotask(reportOpening);
      socket.binaryType = "arraybuffer";
      socket.onopen = reportOpening;
      socket.onmessage = reportMessage;
      // A browser does not tell a script why a dial failed.
      socket.onclose = ({ code }: CloseEvent): void =>
        reportClosure(`the WebSocket to ${new URL(url).host} closed with code ${code}`);
      this.sockets.set(socketId, socket);
    } catch (error: unknown) {
      queueMicrotask((): void => reportClosure(String(error)));
    }
  }

  closeSocket(socketId: number): void {
    this.sockets.get(socketId)?.close();
  }

  sendMessage(socketId: number, message: Uint8Array): void {
    this.sockets.get(socketId)?.send(message);
  }

  openRendezvous(linkId: number, turnUrls: string[]): void {
    const reportPacket = (packet: Uint8Array): void => this.enterEngine().rendezvousPacketReceived(linkId, packet);
    this.rendezvousLinks.set(linkId, new RendezvousLink(this.dialer, listRendezvousUrls(turnUrls), reportPacket));
  }

  sendRendezvous(linkId: number, packet: Uint8Array): void {
    this.rendezvousLinks.get(linkId)?.sendPacket(packet);
  }

  closeRendezvous(linkId: number): void {
    this.rendezvousLinks.get(linkId)?.close();
    this.rendezvousLinks.delete(linkId);
  }

  deliverMessage(topic: string, data: Uint8Array, latestValue: boolean, sender: string, isRoster: boolean): void {
    void this.page.deliverMessage(topic, data, latestValue, sender, isRoster).finally((): void => {
      if (!latestValue) this.enterEngine().markMessageConsumed();
    });
  }

  saveState(state: Uint8Array): void {
    this.stateWriter.saveState(state);
  }

  reportTransfer(reported: Transfer): void {
    const notifyPage = (): Promise<void> => this.page.transferProgressed(reported);
    this.newestReport = this.stateWriter.waitUntilStored().then(notifyPage, notifyPage);
  }

  waitForTransferReports(): Promise<unknown> {
    return Promise.allSettled([this.newestReport]);
  }

  waitForState(): Promise<void> {
    return this.stateWriter.waitUntilDurable();
  }

  markForTransfer(data: Uint8Array<ArrayBuffer>): Uint8Array<ArrayBuffer> {
    return transfer(data, [data.buffer]);
  }

  trackOperation(operation: Promise<void>): void {
    this.operations.add(operation);
    void operation.finally((): void => {
      this.operations.delete(operation);
      this.enterEngine();
    });
  }

  engineStopped(): void {
    // The page terminates this worker, so the replies to calls that waited for storage must leave first.
    const notifyPage = (): void => void setTimeout((): void => void this.page.engineStopped());
    void Promise.allSettled([...this.operations, this.stateWriter.waitUntilStored()]).then(notifyPage);
  }

  private createSocket(url: string): SignalingSocket {
    return url.startsWith(BRIDGE_SCHEME) ? new BridgeSocket(url, this.page.paths) : this.dialer.dialSocket(url);
  }
}
