import type * as Sdk from "../../../src/index.js";
import type { Client, JoinOptions } from "./client.js";

export async function joinGalewright({
  urls,
  token,
  stream,
  video,
  reportStatus,
  standardsOnly,
  maxAudioDelay,
  codec,
}: JoinOptions): Promise<Client> {
  const { connect } = (await import(new URL("index.js", location.href).href)) as typeof Sdk;
  const session = await connect({
    urls,
    getToken: (): string => token,
    standardsOnly,
    maxAudioDelay,
    video: { codec },
  });
  // Earlier builds lack attachPlayer.
  if (Reflect.has(session, "attachPlayer")) session.attachPlayer(video);
  else video.srcObject = session.remoteStream;
  session.on("status", (status: Sdk.Status): void =>
    reportStatus(status.status === "healthy", Object.values(status).join(" ")),
  );
  session.on("attempt", (attempt: Sdk.Attempt): void => console.log(JSON.stringify(attempt)));
  session.publishStream(stream);
  return {
    sendFile: (file: File): Promise<string> => session.sendFile(file),
    getReceivedBytes: async (): Promise<number> => {
      const statistics = await session.getStatistics();
      console.log(JSON.stringify(statistics));
      return statistics.receivedBytes;
    },
  };
}
