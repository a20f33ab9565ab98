// The comparison: one peer connection with STUN and TURN that restarts ICE on "disconnected" and on "failed".
// Its signaling is a function of the test, with the link's delay but without TCP's backoff.

import type { Role } from "../../src/index.js";

export interface PlainSignal {
  description?: RTCSessionDescriptionInit;
  candidate?: RTCIceCandidateInit;
}

declare global {
  var plainCall: PlainCall;
  function sendSignal(signal: string): Promise<void>;
}

const MESSAGE_SIZE = 16 << 10;
const BUFFER_SIZE = 1 << 20;

class PlainCall {
  receivedBytes: number = 0;
  private readonly connection = new RTCPeerConnection({ bundlePolicy: "max-bundle" });
  private channel: RTCDataChannel | undefined;

  async joinCall(role: Role, iceServers: RTCIceServer[], hasMedia: boolean): Promise<void> {
    const { connection } = this;
    connection.setConfiguration({ bundlePolicy: "max-bundle", iceServers });
    const stream = hasMedia ? await navigator.mediaDevices.getUserMedia({ video: role === "field" && {} }) : new MediaStream();
    for (const track of stream.getTracks()) connection.addTrack(track, stream);
    this.channel = connection.createDataChannel("file", { negotiated: true, id: 0 });
    this.channel.onmessage = (event: MessageEvent<ArrayBuffer>): void => void (this.receivedBytes += event.data.byteLength);
    connection.onicecandidate = ({ candidate }: RTCPeerConnectionIceEvent): void =>
      void sendSignal(JSON.stringify({ candidate }));
    const video = Object.assign(document.createElement("video"), { id: "remote", autoplay: true });
    document.body.replaceChildren(video);
    dispatchEvent(new Event("DOMContentLoaded"));
    connection.ontrack = (event: RTCTrackEvent): void => void (video.srcObject = event.streams[0] ?? null);
    if (role === "expert") return;
    connection.onconnectionstatechange = (): void => {
      if (!["disconnected", "failed"].includes(connection.connectionState)) return;
      console.log(`restarting ICE: ${connection.connectionState}`);
      connection.restartIce();
    };
    await this.sendDescription();
    connection.onnegotiationneeded = (): void => void this.sendDescription();
  }

  async receiveSignal(signal: string): Promise<void> {
    const { description, candidate } = JSON.parse(signal) as PlainSignal;
    if (candidate) await this.connection.addIceCandidate(candidate);
    if (description) await this.connection.setRemoteDescription(description);
    if (description?.type === "offer") await this.sendDescription();
  }

  /** Keeps the ordered, reliable channel full from when it opens. */
  sendEndlessFile(): void {
    const { channel } = this;
    if (!channel) throw new Error("joinCall must complete first");
    channel.bufferedAmountLowThreshold = BUFFER_SIZE / 2;
    channel.onopen = channel.onbufferedamountlow = (): void => {
      while (channel.bufferedAmount < BUFFER_SIZE) channel.send(new Uint8Array(MESSAGE_SIZE));
    };
  }

  private async sendDescription(): Promise<void> {
    await this.connection.setLocalDescription();
    await sendSignal(JSON.stringify({ description: this.connection.localDescription }));
  }
}

globalThis.plainCall = new PlainCall();
