import { transfer, type Remote } from "comlink";
import type { PathCommands } from "../engine-api/paths.js";
import type { BridgeEvent } from "../paths/bridge.js";

/** wire.BridgeScheme. */
export const BRIDGE_SCHEME = "webrtc:";
/** The code of a WebSocket that ends without a closing handshake. */
export const ABNORMAL_CLOSURE_CODE = 1006;

/** The part of a WebSocket that signaling uses. */
export interface SignalingSocket {
  readonly readyState: number;
  readonly bufferedAmount?: number;
  binaryType: BinaryType;
  onopen: ((event: Event) => void) | null;
  onmessage: ((event: MessageEvent<ArrayBuffer>) => void) | null;
  onclose: ((event: CloseEvent) => void) | null;
  send(message: Uint8Array): void;
  close(): void;
}

/** The worker's half of a bridged socket. Its peer connection is on the page's thread. */
export class BridgeSocket implements SignalingSocket {
  readyState: number = WebSocket.CONNECTING;
  binaryType: BinaryType = "arraybuffer";
  onopen: SignalingSocket["onopen"] = null;
  onmessage: SignalingSocket["onmessage"] = null;
  onclose: SignalingSocket["onclose"] = null;
  private readonly port: MessagePort;

  constructor(url: string, paths: Remote<PathCommands>) {
    const { port1, port2 } = new MessageChannel();
    this.port = port1;
    port1.onmessage = (event: MessageEvent<BridgeEvent>): void => this.handleEvent(event);
    paths.openBridge(url, transfer(port2, [port2])).catch((): void => this.reportClosure());
  }

  send(message: Uint8Array): void {
    this.port.postMessage(message.slice().buffer satisfies BridgeEvent);
  }

  close(): void {
    this.port.postMessage("close" satisfies BridgeEvent);
  }

  private handleEvent(event: MessageEvent<BridgeEvent>): void {
    if (event.data === "close") return this.reportClosure();
    this.readyState = WebSocket.OPEN;
    if (event.data === "open") this.onopen?.(event);
    else this.onmessage?.(event as MessageEvent<ArrayBuffer>);
  }

  private reportClosure(): void {
    this.readyState = WebSocket.CLOSED;
    this.port.close();
    this.onclose?.(new CloseEvent("close", { code: ABNORMAL_CLOSURE_CODE }));
  }
}
