export interface AudioFormat {
  bitrate: number;
  packetDurationMs: number;
}

/** With the headers of each packet, these take about 50 and 29 kbit/s. Safari decodes at most 42 ms of a packet. */
const NORMAL_FORMAT: AudioFormat = { bitrate: 24_000, packetDurationMs: 20 };
const LOW_RATE_FORMAT: AudioFormat = { bitrate: 16_000, packetDurationMs: 40 };
const SHORT_LOW_RATE_FORMAT: AudioFormat = { ...LOW_RATE_FORMAT, packetDurationMs: 20 };
/** Below this estimate, in bits per second, the normal format takes over a third of the route. */
const MIN_NORMAL_ESTIMATE = 150_000;
/** A change of format restarts the encoder, which is audible, so the estimate must call for it this long. */
const DECREASE_DELAY_MS = 1500;
const INCREASE_DELAY_MS = 5000;

/** Chooses the Opus format from the estimate of the route in use. */
export class AudioFormatSelector {
  private sufficientAt: number | undefined;
  private lowRateUntil: number = -Infinity;

  constructor(private readonly allowsLongPackets: boolean = true) {}

  /** `estimate` is 0 while there is no route. */
  selectFormat(now: number, estimate: number): AudioFormat {
    if (this.sufficientAt === undefined || estimate === 0 || estimate >= MIN_NORMAL_ESTIMATE) this.sufficientAt = now;
    if (now - this.sufficientAt > DECREASE_DELAY_MS) this.lowRateUntil = now + INCREASE_DELAY_MS;
    if (now >= this.lowRateUntil) return NORMAL_FORMAT;
    return this.allowsLongPackets ? LOW_RATE_FORMAT : SHORT_LOW_RATE_FORMAT;
  }
}
