// A browser queues even unreliable messages behind SCTP's congestion window, and cannot take them back.
// So file segments wait here, where control datagrams can overtake them and old ones can be dropped.

/** Segments enter the main channel up to this many buffered bytes, so a control datagram waits behind two at most. */
const SEGMENT_BUFFER_SIZE = 1200;
/** Control datagrams are dropped above this many buffered bytes, because they would arrive stale. */
const CONTROL_BUFFER_SIZE = 8192;
/** A segment that has waited this long is dropped. The engine sends it again. */
const SEGMENT_TIMEOUT_MS = 200;
/** A segment that has waited this long shows that SCTP limits the rate. */
const CONGESTION_DELAY_MS = 100;

export type Channel = Pick<RTCDataChannel, "readyState" | "bufferedAmount" | "bufferedAmountLowThreshold"> & {
  send(datagram: Uint8Array<ArrayBuffer>): void;
  addEventListener(type: "bufferedamountlow", listener: () => void): void;
};

interface QueuedSegment {
  datagram: Uint8Array<ArrayBuffer>;
  queuedAt: number;
}

function isOpen(channel: Channel): boolean {
  return channel.readyState === "open";
}

function sendDatagram(channel: Channel, datagram: Uint8Array<ArrayBuffer>): void {
  try {
    channel.send(datagram);
  } catch (error: unknown) {
    // A channel can close before its readyState says so. The engine treats the datagram as lost.
    if (!(error instanceof DOMException)) throw error;
  }
}

/** Sends the datagrams of one path: control on its main channel, and segments on its stripes if any is open. */
export class DatagramLink {
  private readonly stripes: Channel[] = [];
  private readonly segments: QueuedSegment[] = [];
  private congestionReported: boolean = false;

  /** `reportCongestion` is called at most once. */
  constructor(
    private readonly main: Channel,
    private readonly reportCongestion: () => void,
  ) {
    main.bufferedAmountLowThreshold = SEGMENT_BUFFER_SIZE;
    main.addEventListener("bufferedamountlow", (): void => this.flushSegments());
  }

  /** A stripe buffers one segment at most, so a blocked one delays no other segment. */
  addStripe(stripe: Channel): void {
    stripe.addEventListener("bufferedamountlow", (): void => this.flushSegments());
    this.stripes.push(stripe);
  }

  sendControl(datagram: Uint8Array<ArrayBuffer>): void {
    if (isOpen(this.main) && this.main.bufferedAmount <= CONTROL_BUFFER_SIZE) {
      sendDatagram(this.main, datagram);
    }
  }

  sendSegment(datagram: Uint8Array<ArrayBuffer>): void {
    this.segments.push({ datagram, queuedAt: performance.now() });
    this.flushSegments();
  }

  private getQueueDelay(): number {
    const oldest = this.segments[0];
    return oldest ? performance.now() - oldest.queuedAt : 0;
  }

  private flushSegments(): void {
    if (!this.congestionReported && this.getQueueDelay() >= CONGESTION_DELAY_MS) {
      this.congestionReported = true;
      this.reportCongestion();
    }
    while (this.getQueueDelay() >= SEGMENT_TIMEOUT_MS) this.segments.shift();
    for (const channel of this.stripes.some(isOpen) ? this.stripes : [this.main]) {
      while (isOpen(channel) && channel.bufferedAmount <= channel.bufferedAmountLowThreshold) {
        const segment = this.segments.shift();
        if (!segment) return;
        sendDatagram(channel, segment.datagram);
      }
    }
  }
}
