import type { Engine } from "../engine-module.js";
import type { AudioDeviceState, CapturedBlock } from "./audio-blocks.js";
import { AudioChannels } from "./audio-channels.js";
import { AudioSender } from "./audio-sender.js";

const ROUTE_POLL_INTERVAL_MS = 250;

/** The sound of both directions in the engine's worker, between the audio worklet and the engine. */
export class WorkerAudio {
  readonly receiver: AudioChannels;
  private readonly sender: AudioSender;
  private polledAt: number = -Infinity;

  constructor(
    private readonly enterEngine: () => Engine,
    private readonly workletPort: MessagePort,
  ) {
    this.receiver = new AudioChannels(enterEngine, workletPort);
    this.sender = new AudioSender(enterEngine);
  }

  /** The engine must exist. */
  startReceivingBlocks(): void {
    this.workletPort.onmessage = ({ data }: MessageEvent<CapturedBlock>): void => this.handleBlock(data);
  }

  setDeviceState(state: AudioDeviceState): void {
    this.sender.microphone = state;
    this.receiver.outputLatencyMs = state.outputLatencyMs;
    this.enterEngine().setAudioDevices(state.expectsMicrophone, state.isSpeakerStalled);
  }

  private handleBlock(block: CapturedBlock): void {
    const now = performance.now();
    if (now - this.polledAt >= ROUTE_POLL_INTERVAL_MS) {
      this.polledAt = now;
      this.sender.setEstimate(this.enterEngine().getEstimate());
      this.receiver.setRoundTrip(this.enterEngine().getMinRoundTrip());
    }
    const renderedAt = now - Math.max(0, Date.now() - block.wallTime);
    this.receiver.handleChannelStates([block, ...(block.otherChannels ?? [])], renderedAt);
    this.sender.sendBlock(block, renderedAt);
  }
}
