// Runs the browser's own WebRTC beside the page's `session`, with the same tracks and an element for each.

import { openCardCamera, readCard, type CardOptions, type CardPicture } from "./test-card.js";

/** "source" is the field peer's preview. The others are what the two pipelines deliver to a page. */
export type ElementName = "source" | "sdk" | "reference";

declare global {
  var differential: Differential;
}

class Differential {
  connection: RTCPeerConnection = this.createConnection();
  readonly frameCounts: Record<ElementName, number> = { source: 0, sdk: 0, reference: 0 };
  readonly elements: Record<ElementName, HTMLVideoElement> = {
    source: this.createElement("source"),
    sdk: this.createElement("sdk"),
    reference: this.createElement("reference"),
  };
  private card: CardOptions = { width: 480, height: 270 };
  private readonly published = new MediaStream();

  constructor() {
    session.attachPlayer(this.elements.sdk);
  }

  replaceConnection(): void {
    this.connection.close();
    this.connection = this.createConnection();
  }

  /** The field peer calls it without `remote`, and gets the offer. The expert passes that, and gets the answer. */
  async describeConnection(remote?: RTCSessionDescriptionInit): Promise<RTCSessionDescriptionInit> {
    const { connection } = this;
    const [[audio = "audio"], [video = "video"]] = [this.published.getAudioTracks(), this.published.getVideoTracks()];
    if (remote) await connection.setRemoteDescription(remote);
    else for (const source of [audio, video]) connection.addTransceiver(source, { direction: "sendonly" });
    const gathering = Promise.withResolvers<undefined>();
    connection.onicecandidate = ({ candidate }: RTCPeerConnectionIceEvent): void => {
      if (!candidate || candidate.type === "srflx") gathering.resolve(undefined);
    };
    await Promise.all([connection.setLocalDescription(), gathering.promise]);
    return connection.localDescription?.toJSON() as RTCSessionDescriptionInit;
  }

  /** Gives `track` to both pipelines, and stops the previous one of its kind. */
  async publishTrack(track: MediaStreamTrack): Promise<void> {
    for (const previous of this.published.getTracks()) {
      if (previous.kind !== track.kind) continue;
      previous.stop();
      this.published.removeTrack(previous);
    }
    this.published.addTrack(track);
    session.publishStream(this.published);
    this.elements.source.srcObject = new MediaStream(this.published.getVideoTracks());
    await this.connection.getSenders()[track.kind === "audio" ? 0 : 1]?.replaceTrack(track);
  }

  async showCard(card: CardOptions, opensCamera: boolean): Promise<void> {
    this.card = card;
    await session.setStillContent(card.isStill ?? false);
    if (opensCamera) await this.publishTrack(await openCardCamera((): CardOptions => this.card));
  }

  /** Makes a still source deliver one more frame. */
  repeatCard(): void {
    this.card = { ...this.card };
  }

  readPicture(name: ElementName): CardPicture | null {
    return readCard(this.elements[name]);
  }

  private createConnection(): RTCPeerConnection {
    const connection = new RTCPeerConnection({
      bundlePolicy: "max-bundle",
      iceServers: [{ urls: "stun:relay.example.test:3478" }],
    });
    const received = new MediaStream();
    connection.ontrack = ({ track }: RTCTrackEvent): void => {
      received.addTrack(track);
      this.elements.reference.srcObject = received;
    };
    return connection;
  }

  private createElement(name: ElementName): HTMLVideoElement {
    const video = Object.assign(document.createElement("video"), { autoplay: true, muted: name !== "sdk" });
    Object.assign(video, { width: 160, height: 120 });
    const countFrame = (): void => {
      this.frameCounts[name]++;
      video.requestVideoFrameCallback(countFrame);
    };
    video.requestVideoFrameCallback(countFrame);
    document.body.prepend(video);
    return video;
  }
}

globalThis.differential = new Differential();
