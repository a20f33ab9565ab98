import type { Client, JoinOptions } from "./client.js";

interface RemoteTrack {
  attach(video: HTMLVideoElement): void;
  detach(video: HTMLVideoElement): void;
}

/** The used part of livekit-client's UMD bundle, which is not a dependency of this project. */
declare const LivekitClient: {
  Room: new () => {
    on(event: string, listener: (...values: never[]) => void): void;
    registerByteStreamHandler(topic: string, handler: (reader: AsyncIterable<Uint8Array>) => Promise<void>): void;
    connect(url: string, token: string): Promise<void>;
    localParticipant: {
      publishTrack(track: MediaStreamTrack, options: object): Promise<unknown>;
      sendFile(file: File, options: object): Promise<unknown>;
    };
  };
};

/** A call counts as healthy while it is connected and the field peer's quality is neither poor nor lost. */
export async function joinLiveKit({ urls, token, stream, video, reportStatus }: JoinOptions): Promise<Client> {
  const room = new LivekitClient.Room();
  const current = { state: "", quality: "" };
  let receivedBytes = 0;
  const updateStatus = (change: Partial<typeof current>): void => {
    const { state, quality } = Object.assign(current, change);
    reportStatus(state === "connected" && quality !== "poor" && quality !== "lost", `${state} ${quality}`);
  };
  room.on("trackSubscribed", (track: RemoteTrack): void => track.attach(video));
  room.on("trackUnsubscribed", (track: RemoteTrack): void => track.detach(video));
  room.on("participantDisconnected", (): void => updateStatus({ quality: "lost" }));
  room.on("connectionStateChanged", (state: string): void => updateStatus({ state }));
  room.on("connectionQualityChanged", (quality: string, { identity }: { identity: string }): void => {
    if (identity === "field") updateStatus({ quality });
  });
  room.registerByteStreamHandler("file", async (reader: AsyncIterable<Uint8Array>): Promise<void> => {
    for await (const chunk of reader) receivedBytes += chunk.length;
  });
  await room.connect(urls[0] ?? "", token);
  const publishTrack = (track: MediaStreamTrack): Promise<unknown> =>
    room.localParticipant.publishTrack(
      track,
      track.kind === "video" ? { source: "camera" } : { source: "microphone", forceStereo: false },
    );
  await Promise.all(stream.getTracks().map(publishTrack));
  return {
    sendFile: (file: File): Promise<unknown> => room.localParticipant.sendFile(file, { topic: "file" }),
    getReceivedBytes: (): number => receivedBytes,
  };
}
