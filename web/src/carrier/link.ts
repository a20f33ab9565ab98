import type { Lane } from "./lanes.js";

/** Lanes deliver before the data channel opens. If none has after this much longer, they do not work. */
const LANE_TIMEOUT_MS = 2000;
/** A datagram that has waited this long for a frame is dropped, as in a router's queue. */
const QUEUE_TIMEOUT_MS = 100;
/** A browser queues even unreliable messages behind SCTP's congestion window. Beyond this size they are dropped. */
const MAX_CHANNEL_BUFFER_SIZE = 16_384;

export type Channel = Pick<RTCDataChannel, "readyState" | "bufferedAmount" | "binaryType"> & {
  send(datagram: ArrayBuffer): void;
  addEventListener(type: "open" | "message", listener: (event: MessageEvent<ArrayBuffer>) => void): void;
};

interface QueuedDatagram {
  datagram: ArrayBuffer;
  queuedAt: number;
}

/**
 * Moves the datagrams of one peer connection on its lanes. No specification promises that lanes work, so an end that
 * sends or receives nothing on them changes to the data channel for good, and the other end follows.
 */
export class Link {
  private readonly lanes: Pick<Lane, "sendDatagram">[] = [];
  private readonly queue: QueuedDatagram[] = [];
  private hasLaneDelivered: boolean = false;
  /** Since when no lane has had a frame, as while an AudioContext is interrupted. */
  private starvedSince: number | undefined;
  private usesChannel: boolean = false;
  private isWritable: boolean = true;
  private heldDatagram: ArrayBuffer | undefined;

  constructor(
    private readonly channel: Channel,
    private readonly datagramReceived: (datagram: ArrayBuffer) => void,
  ) {
    channel.binaryType = "arraybuffer";
    channel.addEventListener("open", (): void => {
      setTimeout((): void => void (this.usesChannel ||= !this.hasLaneDelivered), LANE_TIMEOUT_MS);
    });
    channel.addEventListener("message", ({ data }: MessageEvent<ArrayBuffer>): void => {
      this.usesChannel = true;
      datagramReceived(data);
    });
  }

  addLane(lane: Pick<Lane, "sendDatagram">): void {
    this.lanes.push(lane);
  }

  laneDelivered(datagram: ArrayBuffer): void {
    this.hasLaneDelivered = true;
    this.datagramReceived(datagram);
  }

  /** Chromium queues every packet while ICE is not writable, so a link then keeps only its newest datagram. */
  setWritable(isWritable: boolean): void {
    const { heldDatagram } = this;
    this.isWritable = isWritable;
    this.heldDatagram = this.starvedSince = undefined;
    if (heldDatagram) this.sendDatagram(heldDatagram);
  }

  sendDatagram(datagram: ArrayBuffer): void {
    if (!this.isWritable) return void (this.heldDatagram = datagram);
    if (this.usesChannel) return this.sendOnChannel(datagram);
    this.queue.push({ datagram, queuedAt: performance.now() });
    this.flushQueue();
  }

  flushQueue(): void {
    for (let oldest = this.queue[0]; oldest; oldest = this.queue[0]) {
      if (performance.now() - oldest.queuedAt < QUEUE_TIMEOUT_MS && !this.sendOnLane(oldest.datagram)) return;
      this.queue.shift();
    }
  }

  private sendOnLane(datagram: ArrayBuffer): boolean {
    const index = this.lanes.findIndex((lane: Pick<Lane, "sendDatagram">): boolean => lane.sendDatagram(datagram));
    // Packets can overtake each other at a change of lane, so a lane stays in use until its pool is empty.
    if (index > 0) this.lanes.push(...this.lanes.splice(0, index));
    const isSent = index >= 0;
    const now = performance.now();
    this.starvedSince = isSent ? undefined : (this.starvedSince ?? now);
    this.usesChannel ||= now - (this.starvedSince ?? now) >= LANE_TIMEOUT_MS;
    return isSent;
  }

  private sendOnChannel(datagram: ArrayBuffer): void {
    if (this.channel.readyState !== "open" || this.channel.bufferedAmount > MAX_CHANNEL_BUFFER_SIZE) return;
    try {
      this.channel.send(datagram);
    } catch (error: unknown) {
      // A channel can close before its readyState says so. The engine treats the datagram as lost.
      if (!(error instanceof DOMException)) throw error;
    }
  }
}
