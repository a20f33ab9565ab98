// A signaling socket over a data channel to a relay. Unlike a WebSocket, it can use any interface. The other half is
// internal/server/relay/bridge.

import { buildRemoteSdp } from "./description.js";

/** What the page and the worker exchange on a bridge's port. */
export type BridgeEvent = "open" | "close" | ArrayBuffer;

const BRIDGE_UFRAG = "bridge";
const MAX_MESSAGE_SIZE = 262_144;

async function applyBridgeUrl(connection: RTCPeerConnection, url: string): Promise<void> {
  const { hostname, port, searchParams } = new URL(url.replace(/^\w+:/, "ws:"));
  const password = searchParams.get("password") ?? "";
  const fingerprint = `sha-256 ${(searchParams.get("fingerprint") ?? "").replace(/..(?!$)/g, "$&:")}`;
  const sdp = buildRemoteSdp({ ufrag: BRIDGE_UFRAG, password, fingerprint, payloadType: 0, lanes: [] }, 0, "passive");
  await connection.setLocalDescription();
  await connection.setRemoteDescription({ type: "answer", sdp: `${sdp}a=max-message-size:${MAX_MESSAGE_SIZE}\r\n` });
  const candidate = `candidate:1 1 udp 1 ${hostname.replace(/[[\]]/g, "")} ${port || "80"} typ host`;
  await connection.addIceCandidate({ candidate, sdpMLineIndex: 0 });
}

/** The page's half of a bridged socket. It serves the worker's BridgeSocket at `port`. */
export class Bridge {
  private readonly connection = new RTCPeerConnection();

  constructor(
    url: string,
    private readonly port: MessagePort,
    private readonly handleClosure: () => void,
  ) {
    const { connection } = this;
    const channel = connection.createDataChannel("signaling", { negotiated: true, id: 0 });
    channel.binaryType = "arraybuffer";
    channel.onopen = (): void => this.postEvent("open");
    channel.onmessage = ({ data }: MessageEvent<ArrayBuffer>): void => this.postEvent(data);
    channel.onclose = (): void => this.close();
    connection.onconnectionstatechange = (): void => {
      if (connection.connectionState === "failed") this.close();
    };
    port.onmessage = ({ data }: MessageEvent<BridgeEvent>): void => {
      if (typeof data === "string") this.close();
      else if (channel.readyState === "open") channel.send(data);
    };
    applyBridgeUrl(connection, url).catch((): void => this.close());
  }

  close(): void {
    this.connection.close();
    this.postEvent("close");
    this.port.close();
    this.handleClosure();
  }

  private postEvent(event: BridgeEvent): void {
    this.port.postMessage(event);
  }
}
