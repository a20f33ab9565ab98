/** The root mean square of silence is below this, -56 dBFS. It is absolute, because an expert may listen to a machine. */
const SILENCE_LEVEL = 0.0015;
/** The end of a word is softer than that, and the player needs the start of each pause. */
const HANGOVER_MS = 200;
/** The other peer judges the microphone and the route's delay by these packets. */
const KEEPALIVE_INTERVAL_MS = 200;

/** Withholds most packets of silence. Opus's own DTX is ignored by Firefox, and Chromium hides its gaps. */
export class SilenceSuppressor {
  private soundCapturedAt: number = -Infinity;
  private admittedAt: number = -Infinity;

  addBlock(capturedAt: number, samples: Float32Array): void {
    let energy = 0;
    for (const sample of samples) energy += sample * sample;
    if (energy >= samples.length * SILENCE_LEVEL ** 2) this.soundCapturedAt = capturedAt;
  }

  /** Reports whether the packet must be sent. Its blocks must have been added. */
  admitPacket(capturedAt: number): boolean {
    const isDue =
      capturedAt - this.soundCapturedAt <= HANGOVER_MS || capturedAt - this.admittedAt >= KEEPALIVE_INTERVAL_MS;
    if (isDue) this.admittedAt = capturedAt;
    return isDue;
  }
}
