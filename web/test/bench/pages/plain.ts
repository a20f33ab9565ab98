// One peer connection. The field peer offers, and restarts ICE on "disconnected" and "failed".

import type { Client, JoinOptions } from "./client.js";

/** A peer's whole signaling state, so that the newest message replaces all earlier ones. */
interface Signal {
  round: number;
  description?: RTCSessionDescriptionInit | null;
  candidates: RTCIceCandidateInit[];
}

const SILENCE_TIMEOUT_MS = 3000;
const BUFFERED_SIZE = 1 << 20;

/** Keeps a WebSocket open, dialing again after silence. The result sends `getSignal()`. */
function connectSignaling(
  url: string,
  getSignal: () => Signal,
  handleSignal: (signal: Signal) => Promise<void>,
): () => void {
  let socket: WebSocket | undefined;
  let receivedAt = 0;
  let handling = Promise.resolve();
  const sendText = (text: string): void => {
    if (socket?.readyState === WebSocket.OPEN) socket.send(text);
  };
  const sendSignal = (): void => {
    if (getSignal().description) sendText(JSON.stringify(getSignal()));
  };
  const checkSocket = (): void => {
    sendText("ping");
    if (Date.now() - receivedAt < SILENCE_TIMEOUT_MS && socket?.readyState !== WebSocket.CLOSED) return;
    socket?.close();
    receivedAt = Date.now();
    socket = new WebSocket(url);
    socket.onopen = (): void => {
      receivedAt = Date.now();
      sendSignal();
    };
    socket.onmessage = ({ data }: MessageEvent<string>): void => {
      receivedAt = Date.now();
      if (data !== "pong")
        handling = handling.then((): Promise<void> => handleSignal(JSON.parse(data) as Signal)).catch(console.error);
    };
  };
  checkSocket();
  setInterval(checkSocket, 500);
  let batchTimer: ReturnType<typeof setTimeout> | undefined;
  return (): void => {
    clearTimeout(batchTimer);
    batchTimer = setTimeout(sendSignal, 10);
  };
}

function openFileChannel(connection: RTCPeerConnection): Client {
  const channel = connection.createDataChannel("file", { negotiated: true, id: 0 });
  let receivedBytes = 0;
  const sendFile = (): void => {
    while (channel.bufferedAmount < BUFFERED_SIZE) channel.send(new Uint8Array(16 << 10));
  };
  channel.onmessage = ({ data }: MessageEvent<ArrayBuffer>): void => void (receivedBytes += data.byteLength);
  Object.assign(channel, { bufferedAmountLowThreshold: BUFFERED_SIZE / 2, onbufferedamountlow: sendFile });
  return { sendFile, getReceivedBytes: (): number => receivedBytes };
}

export async function joinPlain({ role, urls, iceServers, stream, video, reportStatus }: JoinOptions): Promise<Client> {
  const connection = new RTCPeerConnection({ bundlePolicy: "max-bundle", iceServers });
  const client = openFileChannel(connection);
  let local: Signal = { round: 0, candidates: [] };
  let applied = { round: 0, candidateCount: 0 };
  const createDescription = async (round: number): Promise<void> => {
    local = { round, candidates: [] };
    await connection.setLocalDescription();
    local.description = connection.localDescription;
    sendSignal();
  };
  const handleSignal = async ({ round, description, candidates }: Signal): Promise<void> => {
    if (round < local.round || !description) return;
    if (round > applied.round) {
      applied = { round, candidateCount: 0 };
      await connection.setRemoteDescription(description);
      if (role === "expert") await createDescription(round);
    }
    while (applied.candidateCount < candidates.length)
      await connection.addIceCandidate(candidates[applied.candidateCount++]);
  };
  const sendSignal = connectSignaling(`${urls[0] ?? ""}/${role}`, (): Signal => local, handleSignal);
  for (const track of stream.getTracks()) connection.addTrack(track, stream);
  connection.ontrack = ({ streams }: RTCTrackEvent): void => void (video.srcObject = streams[0] ?? null);
  connection.onicecandidate = ({ candidate }: RTCPeerConnectionIceEvent): void => {
    if (!candidate) return;
    local.candidates.push(candidate);
    sendSignal();
  };
  connection.onconnectionstatechange = (): void => {
    const state = connection.connectionState;
    reportStatus(state === "connected", state);
    if (role === "expert" || (state !== "disconnected" && state !== "failed")) return;
    connection.restartIce();
    void createDescription(local.round + 1);
  };
  if (role === "field") await createDescription(1);
  return client;
}
