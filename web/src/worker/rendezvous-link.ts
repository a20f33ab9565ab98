// Carries the engine's packets to the rendezvous of one relay. The other half is internal/server/relay/bridge.

import type { SignalingSocket } from "./bridge-socket.js";
import type { SocketDialer } from "./socket-dialer.js";

const RENDEZVOUS_PATH = "/v1/rendezvous";
/** A dial takes four round trips. Its timeout doubles until one succeeds. */
const MIN_DIAL_TIMEOUT_MS = 3000;
const MAX_DIAL_TIMEOUT_MS = 12_000;
const MIN_DIAL_INTERVAL_MS = 1000;
/** An open socket is replaced if a packet is unanswered for this long, plus the duration of its dial. */
const ANSWER_MARGIN_MS = 1000;
/** Newer packets outdate these, so more would only delay them. */
const MAX_BUFFERED_SIZE = 32_768;

/** Returns the WebSocket URLs of a relay's TURN URLs: those for TLS or, without any, those for TCP. */
export function listRendezvousUrls(turnUrls: string[]): string[] {
  const convertUrls = (turnScheme: string, scheme: string): string[] =>
    turnUrls.flatMap((url: string): string[] => {
      const host = new RegExp(`^${turnScheme}:(.*)\\?transport=tcp$`).exec(url)?.[1];
      return host ? [`${scheme}://${host}${RENDEZVOUS_PATH}`] : [];
    });
  const secureUrls = convertUrls("turns", "wss");
  return secureUrls.length > 0 ? secureUrls : convertUrls("turn", "ws");
}

/** An unreliable link, whose WebSocket each packet dials or replaces as needed. The engine repeats its packets. */
export class RendezvousLink {
  private socket: SignalingSocket | undefined;
  /** The newest packet, while the socket is connecting. */
  private waitingPacket: Uint8Array | undefined;
  private dialCount: number = 0;
  private dialedAt: number = -Infinity;
  private dialTimeoutMs: number = MIN_DIAL_TIMEOUT_MS;
  private answerTimeoutMs: number = 0;
  /** When the socket is replaced, unless it has opened or delivered a packet. */
  private deadline: number = 0;

  constructor(
    private readonly dialer: Pick<SocketDialer, "dialSocket">,
    private readonly urls: string[],
    private readonly handlePacket: (packet: Uint8Array) => void,
  ) {}

  sendPacket(packet: Uint8Array): void {
    const now = performance.now();
    const isLost = now >= this.deadline || (this.socket?.readyState ?? WebSocket.CLOSED) > WebSocket.OPEN;
    if (isLost && now - this.dialedAt >= MIN_DIAL_INTERVAL_MS) this.dialRelay(now);
    if (this.socket?.readyState !== WebSocket.OPEN) {
      this.waitingPacket = packet;
    } else if ((this.socket.bufferedAmount ?? 0) < MAX_BUFFERED_SIZE) {
      this.deadline = Math.min(this.deadline, now + this.answerTimeoutMs);
      this.socket.send(packet);
    }
  }

  close(): void {
    this.socket?.close();
    this.socket = undefined;
  }

  private dialRelay(now: number): void {
    if (this.socket?.readyState === WebSocket.CONNECTING)
      this.dialTimeoutMs = Math.min(2 * this.dialTimeoutMs, MAX_DIAL_TIMEOUT_MS);
    // Only a relay that has just failed a dial is probably down.
    const isUrgent = this.dialCount === 0 || this.socket?.readyState === WebSocket.OPEN;
    this.close();
    [this.dialedAt, this.deadline] = [now, now + this.dialTimeoutMs];
    const url = this.urls[this.dialCount++ % this.urls.length];
    try {
      this.socket = url === undefined ? undefined : this.dialer.dialSocket(url, isUrgent);
    } catch (error: unknown) {
      // A secure page may not dial without TLS.
      if (!(error instanceof DOMException)) throw error;
    }
    if (!this.socket) return;
    this.socket.binaryType = "arraybuffer";
    this.socket.onopen = (): void => {
      this.answerTimeoutMs = performance.now() - now + ANSWER_MARGIN_MS;
      [this.deadline, this.dialTimeoutMs] = [Infinity, MIN_DIAL_TIMEOUT_MS];
      if (this.waitingPacket) this.sendPacket(this.waitingPacket);
      this.waitingPacket = undefined;
    };
    this.socket.onmessage = ({ data }: MessageEvent<ArrayBuffer>): void => {
      this.deadline = Infinity;
      this.handlePacket(new Uint8Array(data));
    };
  }
}
