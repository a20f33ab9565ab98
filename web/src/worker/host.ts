import { transfer, type Remote } from "comlink";
import type { Engine, EngineHost, PageApi } from "../engine-module.js";
import { DatagramLink } from "./datagram-link.js";
import type { StateWriter } from "./state-writer.js";

/** Performs the engine's I/O on WebSockets, data channels and the stored state. */
export class WorkerHost implements EngineHost {
  private readonly sockets = new Map<number, WebSocket>();
  private readonly links = new Map<number, DatagramLink>();
  private readonly operations = new Set<Promise<void>>();

  constructor(
    private readonly enterEngine: () => Engine,
    readonly page: Remote<PageApi>,
    private readonly stateWriter: StateWriter,
  ) {}

  dialSocket(socketId: number, url: string): void {
    const reportClosure = (): void => {
      this.sockets.delete(socketId);
      this.enterEngine().socketClosed(socketId);
    };
    try {
      const socket = new WebSocket(url);
      socket.binaryType = "arraybuffer";
      socket.onopen = (): void => this.enterEngine().socketOpened(socketId);
      socket.onmessage = (event: MessageEvent<ArrayBuffer>): void =>
        this.enterEngine().messageReceived(socketId, new Uint8Array(event.data));
      socket.onclose = reportClosure;
      this.sockets.set(socketId, socket);
    } catch (error: unknown) {
      console.warn(`galewright: cannot dial ${url}:`, error);
      queueMicrotask(reportClosure);
    }
  }

  closeSocket(socketId: number): void {
    this.sockets.get(socketId)?.close();
  }

  sendMessage(socketId: number, message: Uint8Array): void {
    this.sockets.get(socketId)?.send(message);
  }

  attachChannel(pathId: number, channel: RTCDataChannel): void {
    this.links.set(pathId, new DatagramLink(channel, (): void => void this.page.openStripes(pathId)));
    this.receiveDatagrams(pathId, channel);
    channel.onopen = (): void => this.enterEngine().pathConnected(pathId);
    channel.onclose = (): void => {
      this.closePath(pathId);
      this.enterEngine().pathFailed(pathId);
    };
  }

  attachStripe(pathId: number, channel: RTCDataChannel): void {
    this.links.get(pathId)?.addStripe(channel);
    this.receiveDatagrams(pathId, channel);
  }

  closePath(pathId: number): void {
    this.links.delete(pathId);
  }

  sendDatagram(pathId: number, datagram: Uint8Array<ArrayBuffer>, isSegment: boolean): void {
    const link = this.links.get(pathId);
    if (isSegment) link?.sendSegment(datagram);
    else link?.sendControl(datagram);
  }

  saveState(state: Uint8Array): void {
    this.stateWriter.saveState(state);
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

  private receiveDatagrams(pathId: number, channel: RTCDataChannel): void {
    channel.binaryType = "arraybuffer";
    channel.onmessage = (event: MessageEvent<ArrayBuffer>): void =>
      this.enterEngine().datagramReceived(pathId, new Uint8Array(event.data));
  }
}
