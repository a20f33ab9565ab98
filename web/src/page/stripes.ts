import { createDatagramChannel } from "./connection.js";

export const DEFAULT_STRIPE_COUNT = 12;
export const MAX_STRIPE_COUNT = 16;
/** More descriptions at once would fill the congestion window that heartbeats share, and cause a stall. */
const MAX_UNANSWERED_COUNT = 2;

/** The field peer asks for stripes; the expert offers them, so offers never collide. */
type Message =
  | { count: number }
  | { index: number; description: RTCSessionDescriptionInit }
  | { index: number; candidate: RTCIceCandidateInit };

/**
 * The data-only peer connections of one direct path. Each has its own SCTP congestion window, which
 * random loss keeps small. They are negotiated over a reliable channel of the path itself.
 */
export class Stripes {
  private readonly connections = new Map<number, RTCPeerConnection>();
  private readonly channel: RTCDataChannel;
  private targetCount: number = 0;
  private answerCount: number = 0;

  constructor(
    private readonly main: RTCPeerConnection,
    private readonly isOfferer: boolean,
    private readonly maxCount: number,
    private readonly attachChannel: (channel: RTCDataChannel) => void,
  ) {
    this.channel = main.createDataChannel("stripes", { negotiated: true, id: 1 });
    this.channel.onmessage = (event: MessageEvent<string>): void => void this.handleMessage(event.data).catch(reportFailure);
  }

  openStripes(count: number = this.maxCount): void {
    if (!this.isOfferer) return this.sendMessage({ count });
    this.targetCount = Math.min(count, this.maxCount);
    this.offerStripes();
  }

  close(): void {
    this.channel.onmessage = null;
    for (const connection of this.connections.values()) connection.close();
  }

  private offerStripes(): void {
    const count = Math.min(this.targetCount, this.answerCount + MAX_UNANSWERED_COUNT);
    for (let index = this.connections.size; index < count; index++) {
      this.sendDescription(index).catch(reportFailure);
    }
  }

  private sendMessage(message: Message): void {
    if (this.channel.readyState === "open") this.channel.send(JSON.stringify(message));
  }

  private async handleMessage(text: string): Promise<void> {
    const message = JSON.parse(text) as Message;
    if ("count" in message) {
      this.openStripes(message.count);
      return;
    }
    if (!Number.isInteger(message.index) || message.index < 0 || message.index >= this.maxCount) return;
    const connection = this.ensureConnection(message.index);
    if ("candidate" in message) return connection.addIceCandidate(message.candidate);
    await connection.setRemoteDescription(message.description);
    if (!this.isOfferer) return this.sendDescription(message.index);
    this.answerCount++;
    this.offerStripes();
  }

  private async sendDescription(index: number): Promise<void> {
    const connection = this.ensureConnection(index);
    await connection.setLocalDescription();
    if (connection.localDescription) this.sendMessage({ index, description: connection.localDescription });
  }

  private ensureConnection(index: number): RTCPeerConnection {
    const existing = this.connections.get(index);
    if (existing) return existing;
    const connection = new RTCPeerConnection(this.main.getConfiguration());
    this.connections.set(index, connection);
    this.attachChannel(createDatagramChannel(connection));
    connection.onicecandidate = ({ candidate }: RTCPeerConnectionIceEvent): void => {
      if (candidate?.protocol === "udp") this.sendMessage({ index, candidate: candidate.toJSON() });
    };
    connection.onconnectionstatechange = (): void => {
      if (connection.connectionState === "failed") connection.close();
    };
    return connection;
  }
}

/** Files continue on the other stripes, or on the path's main channel. */
function reportFailure(error: unknown): void {
  console.warn("galewright: cannot negotiate a stripe:", error);
}
