import type { Engine } from "../engine-module.js";
import type { ChannelState, PlayoutBlock } from "./audio-blocks.js";
import { AudioReceiver } from "./audio-receiver.js";

/** A call has eight people at most. */
const CHANNEL_COUNT = 8;
/** The state of a channel for which the worklet has had no block. */
const UNUSED_CHANNEL: ChannelState = {
  playout: { dueCaptureTime: 0, arrivingCaptureTime: 0, backlogMs: 0, droppedMs: 0 },
  receivedBlockCount: 0,
};

/** One AudioReceiver for each speaker. Channel 0 has the sound that belongs to the picture. It runs in the worker. */
export class AudioChannels {
  /** From the worklet's output to the ear. */
  outputLatencyMs: number = 0;
  private readonly receivers: AudioReceiver[] = [];
  private renderedAt: number | undefined;

  constructor(
    private readonly enterEngine: () => Pick<Engine, "reportPlayout">,
    private readonly workletPort: Pick<MessagePort, "postMessage">,
  ) {
    this.addReceiver();
  }

  setRoundTrip(roundTripMs: number): void {
    for (const receiver of this.receivers) receiver.setRoundTrip(roundTripMs);
  }

  handleChannelStates(states: ChannelState[], renderedAt: number): void {
    this.renderedAt = renderedAt;
    for (const [channel, receiver] of this.receivers.entries()) {
      const { playout, receivedBlockCount } = states[channel] ?? UNUSED_CHANNEL;
      receiver.outputLatencyMs = this.outputLatencyMs;
      receiver.acknowledgeBlocks(receivedBlockCount);
      receiver.handlePlayoutState(playout, renderedAt);
    }
  }

  /** `speaker` is 0 for the other peer itself, 1 for the technician of a group call, and higher for its experts. */
  playAudio(capturedAt: number, payload: Uint8Array, speaker: number): void {
    const channel = Math.max(speaker - 1, 0);
    while (this.receivers.length <= channel && channel < CHANNEL_COUNT) this.addReceiver();
    this.receivers[channel]?.playAudio(capturedAt, payload);
  }

  /** See AudioReceiver.synchronizePicture. */
  synchronizePicture(capturedAt: number): number {
    return this.receivers[0]?.synchronizePicture(capturedAt) ?? 0;
  }

  private addReceiver(): void {
    const channel = this.receivers.length;
    const postMessage = (block: PlayoutBlock): void =>
      this.workletPort.postMessage({ ...block, channel }, [block.samples.buffer]);
    const receiver = new AudioReceiver(this.enterEngine, { postMessage });
    if (this.renderedAt !== undefined) receiver.setPlayoutState(UNUSED_CHANNEL.playout, this.renderedAt);
    this.receivers.push(receiver);
  }
}
