import type { Carrier } from "../types.js";
import type { Lane } from "./lanes.js";

/** Lanes deliver before the data channel opens. If none has after this much longer, they do not work. */
const LANE_TIMEOUT_MS = 2000;
/** Lanes that have had no frame for this long have lost their source, as while an AudioContext is suspended. */
const STARVATION_TIMEOUT_MS = 500;
/** A link on the data channel tests its lanes this often. */
const PROBE_INTERVAL_MS = 500;
/**
 * An SRTP receiver cannot infer a packet's index after a gap of 32,768 (RFC 3711 section 3.3.1). A link moves to the data
 * channel, whose records state their index, early enough to leave a quarter of that for probes and packets in flight.
 */
const MAX_UNCONFIRMED_PACKET_COUNT = 24_576;
/** Lanes in use carry a probe in this many packets, whose answer confirms that the other end knows their index. */
const PROBE_PACKET_INTERVAL = 1024;
/** A datagram that has waited this long for a frame is dropped, as in a router's queue. */
const QUEUE_TIMEOUT_MS = 100;
/** A browser queues even unreliable messages behind SCTP's congestion window. Beyond this size they are dropped. */
const MAX_CHANNEL_BUFFER_SIZE = 16_384;

/**
 * Link messages, shared with internal/peer/transport/webrtc. No engine datagram starts with their first two bytes.
 * A probe travels on a lane, and a peer that knows probes answers it.
 */
const PROBE: number[] = [0x80, 0, 1];
const PROBE_ANSWER: number[] = [0x80, 0, 2];

export type Channel = Pick<RTCDataChannel, "readyState" | "bufferedAmount" | "binaryType"> & {
  send(datagram: ArrayBuffer): void;
  addEventListener(type: "open" | "message", listener: (event: MessageEvent<ArrayBuffer>) => void): void;
};

interface QueuedDatagram {
  datagram: ArrayBuffer;
  queuedAt: number;
}

function isLinkMessage(datagram: ArrayBuffer, message: number[]): boolean {
  return datagram.byteLength === message.length && new Uint8Array(datagram).join() === message.join();
}

/**
 * Moves the datagrams of one peer connection. No specification promises that lanes work, so an end that doubts its
 * lanes sends on the data channel, and returns to them once the other end has answered a probe.
 *
 * An end that receives nothing on lanes reports that by sending on the channel, which makes the other end doubt its own.
 */
export class Link {
  private readonly lanes: Pick<Lane, "sendDatagram">[] = [];
  private readonly queue: QueuedDatagram[] = [];
  private hasReceived: boolean = false;
  private isProbeAnswered: boolean = false;
  private probedAt: number = -Infinity;
  /** The packets sent on lanes since the newest answer to a probe. */
  private unconfirmedPacketCount: number = 0;
  /** Since when no lane has had a frame. */
  private starvedSince: number | undefined;
  private isWritable: boolean = true;
  private heldDatagram: ArrayBuffer | undefined;

  /** A link that will get no lanes starts with the `carrier` "channel". */
  constructor(
    private readonly channel: Channel,
    private readonly handleDatagram: (datagram: ArrayBuffer) => void,
    public carrier: Carrier = "lanes",
  ) {
    channel.binaryType = "arraybuffer";
    channel.addEventListener("open", (): void => {
      setTimeout((): void => {
        if (!this.hasReceived) this.carrier = "channel";
      }, LANE_TIMEOUT_MS);
    });
    channel.addEventListener("message", ({ data }: MessageEvent<ArrayBuffer>): void =>
      this.receivePayload(data, "channel"),
    );
  }

  addLane(lane: Pick<Lane, "sendDatagram">): void {
    this.lanes.push(lane);
  }

  receivePayload(payload: ArrayBuffer, carrier: Carrier): void {
    if (isLinkMessage(payload, PROBE)) return this.sendOnChannel(Uint8Array.from(PROBE_ANSWER).buffer);
    if (isLinkMessage(payload, PROBE_ANSWER)) {
      this.isProbeAnswered = true;
      this.unconfirmedPacketCount = 0;
      // Until a datagram arrives, the other end may not have noticed that its own lanes fail.
      if (this.hasReceived) this.setCarrier("lanes");
      return;
    }
    this.hasReceived = true;
    if (carrier === "channel" && !this.isProbeAnswered) this.setCarrier("channel");
    this.handleDatagram(payload);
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
    this.queue.push({ datagram, queuedAt: performance.now() });
    this.flushQueue();
  }

  flushQueue(): void {
    for (let oldest = this.queue[0]; oldest; oldest = this.queue[0]) {
      const now = performance.now();
      if (now - oldest.queuedAt < QUEUE_TIMEOUT_MS && !this.transmitDatagram(now, oldest.datagram)) return;
      this.queue.shift();
    }
  }

  private setCarrier(carrier: Carrier): void {
    this.carrier = carrier;
    this.starvedSince = undefined;
  }

  /** Returns false if `datagram` must wait for a frame. */
  private transmitDatagram(now: number, datagram: ArrayBuffer): boolean {
    if (this.unconfirmedPacketCount >= MAX_UNCONFIRMED_PACKET_COUNT) this.setCarrier("channel");
    if (this.carrier === "lanes") {
      if (this.sendOnLane(datagram)) {
        this.starvedSince = undefined;
        if (this.unconfirmedPacketCount % PROBE_PACKET_INTERVAL === 0) this.sendOnLane(Uint8Array.from(PROBE).buffer);
        return true;
      }
      const isStarved = now - (this.starvedSince ??= now) >= STARVATION_TIMEOUT_MS;
      if (!isStarved || this.channel.readyState !== "open") return false;
      this.setCarrier("channel");
    }
    this.sendOnChannel(datagram);
    if (now - this.probedAt >= PROBE_INTERVAL_MS) {
      this.probedAt = now;
      this.sendOnLane(Uint8Array.from(PROBE).buffer);
    }
    return true;
  }

  private sendOnLane(datagram: ArrayBuffer): boolean {
    const index = this.lanes.findIndex((lane: Pick<Lane, "sendDatagram">): boolean => lane.sendDatagram(datagram));
    // Packets can overtake each other at a change of lane, so a lane stays in use until its pool is empty.
    if (index > 0) this.lanes.push(...this.lanes.splice(0, index));
    if (index >= 0) this.unconfirmedPacketCount++;
    return index >= 0;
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
