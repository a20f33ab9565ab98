// All times are in milliseconds. A transit time is a local time less a capture time, so it includes the unknown
// offset between the peers' clocks.

/** How long before its playout a packet must enter the decoder. */
const DECODE_MARGIN_MS = 30;
/** The period over which transit times are remembered. */
const WINDOW_MS = 3000;
/** The share of packets that the playout delay waits for. */
const ON_TIME_RATIO = 0.97;
/** Added to that delay, so that the remaining packets are on time too while the jitter is small. */
const JITTER_MARGIN_MS = 10;
/** The most that jitter or late video adds to the least transit time. Conversation suffers beyond it. */
const MAX_ADDED_DELAY_MS = 400;
/** The longest gap that the decoder conceals. A longer one is silence. */
const MAX_CONCEALED_MS = 100;
/** Bounds memory when the capture times are wrong. */
const MAX_PACKET_COUNT = 400;

export interface AudioPacket {
  capturedAt: number;
  payload: Uint8Array;
}

/** Returns the duration of an Opus packet from its table of contents (RFC 6716 section 3.1). */
export function getOpusDuration([contents = 0, countByte = 0]: Uint8Array): number {
  const configuration = contents >> 3;
  const durations = configuration < 12 ? [10, 20, 40, 60] : configuration < 16 ? [10, 20] : [2.5, 5, 10, 20];
  return (durations[configuration % durations.length] ?? 0) * ([1, 2, 2][contents & 3] ?? countByte & 0x3f);
}

class TransitWindow {
  private readonly samples: { time: number; transit: number }[] = [];
  private readonly sorted: number[] = [];

  addSample(time: number, transit: number): void {
    this.sorted.splice(this.sorted.findLastIndex((other: number): boolean => other <= transit) + 1, 0, transit);
    if (this.samples.push({ time, transit }) > MAX_PACKET_COUNT) this.removeOldestSample();
  }

  /** Returns the transit times of the window that ends at `now`, in ascending order. */
  listTransits(now: number): readonly number[] {
    while (now - (this.samples[0]?.time ?? now) > WINDOW_MS) this.removeOldestSample();
    return this.sorted;
  }

  private removeOldestSample(): void {
    this.sorted.splice(this.sorted.indexOf(this.samples.shift()?.transit ?? 0), 1);
  }
}

/** Orders Opus packets, conceals missing ones, and chooses when each plays: after its jitter, and with its picture. */
export class JitterBuffer {
  private readonly packets: AudioPacket[] = [];
  private readonly audioTransits = new TransitWindow();
  private readonly videoTransits = new TransitWindow();
  /** The transit time at which packets enter the decoder at the latest. */
  private deadlineTransit: number = 0;
  /** The capture time at which the released audio ends. */
  private releasedUntil: number = -Infinity;
  /** The newest released packet that was not concealment. */
  private newest: AudioPacket | undefined;

  /** `releasePacket` receives the packets in order, each with the local time at which it should play. */
  constructor(private readonly releasePacket: (payload: Uint8Array, playAt: number) => void) {}

  /** Records a received frame, and returns the time until its sound is scheduled, if there is any. */
  synchronizePicture(now: number, capturedAt: number): number | undefined {
    this.videoTransits.addSample(now, now - capturedAt);
    const hasSound = Math.abs(capturedAt - this.releasedUntil) < MAX_ADDED_DELAY_MS;
    return hasSound ? capturedAt + this.deadlineTransit + DECODE_MARGIN_MS - now : undefined;
  }

  addPacket(now: number, packet: AudioPacket): void {
    this.audioTransits.addSample(now, now - packet.capturedAt);
    const audio = this.audioTransits.listTransits(now);
    const video = this.videoTransits.listTransits(now);
    const jitterTransit = (audio[Math.floor(ON_TIME_RATIO * audio.length)] ?? 0) + JITTER_MARGIN_MS;
    const lipSyncTransit = (video[video.length >> 1] ?? -Infinity) - DECODE_MARGIN_MS;
    this.deadlineTransit = Math.min(Math.max(jitterTransit, lipSyncTransit), (audio[0] ?? 0) + MAX_ADDED_DELAY_MS);
    const index = this.packets.findLastIndex(({ capturedAt }: AudioPacket): boolean => capturedAt <= packet.capturedAt);
    if (this.packets.length < MAX_PACKET_COUNT) this.packets.splice(index + 1, 0, packet);
  }

  /** Releases what is contiguous or due. Returns the time of the next call, or Infinity. */
  releaseDuePackets(now: number): number {
    for (;;) {
      const packet = this.packets[0];
      const toleranceMs = packet ? getOpusDuration(packet.payload) / 2 : 0;
      const gapMs = (packet?.capturedAt ?? Infinity) - this.releasedUntil;
      if (gapMs > toleranceMs) {
        const concealment = this.buildConcealment();
        const dueAt = ((concealment ?? packet)?.capturedAt ?? Infinity) + this.deadlineTransit;
        if (now < dueAt) return dueAt;
        if (concealment) {
          this.schedulePacket(concealment);
          continue;
        }
      }
      this.packets.shift();
      if (packet && gapMs >= -toleranceMs) this.schedulePacket((this.newest = packet));
    }
  }

  /** An Opus frame without data makes the decoder extrapolate the previous one (RFC 6716 section 3.2.1). */
  private buildConcealment(): AudioPacket | undefined {
    if (!this.newest || this.releasedUntil - this.newest.capturedAt > MAX_CONCEALED_MS) return undefined;
    return { capturedAt: this.releasedUntil, payload: Uint8Array.of((this.newest.payload[0] ?? 0) & ~3) };
  }

  private schedulePacket({ capturedAt, payload }: AudioPacket): void {
    this.releasedUntil = capturedAt + getOpusDuration(payload);
    this.releasePacket(payload, capturedAt + this.deadlineTransit + DECODE_MARGIN_MS);
  }
}
