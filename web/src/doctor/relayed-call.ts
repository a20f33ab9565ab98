// Tries what a call needs of a relay. The other half is internal/server/relay/check_path.go.

import { isServerAnswer, reportsServerErrors } from "./gathering.js";

const USERNAME_PREFIX = "check-";
const PASSWORD = "check";
/** With its headers, a message of this many bytes fills the smallest packet that a call needs. */
const MESSAGE_SIZE = 450;

/** "refused" means that the relay offers no such test, as one of an earlier release or at its limit. */
export type RelayedCallResult = "passed" | "failed" | "refused";

async function connectPeers(caller: RTCPeerConnection, callee: RTCPeerConnection): Promise<void> {
  await caller.setLocalDescription();
  await callee.setRemoteDescription(caller.localDescription as RTCSessionDescription);
  await callee.setLocalDescription();
  await caller.setRemoteDescription(callee.localDescription as RTCSessionDescription);
}

/** Joins two peer connections of this page through allocations at `turnUrl`, and sends a message from one to the other. */
export async function tryRelayedCall(turnUrl: string, signal: AbortSignal): Promise<RelayedCallResult> {
  const iceServers = [{ urls: turnUrl, username: USERNAME_PREFIX + crypto.randomUUID(), credential: PASSWORD }];
  const createPeer = (): RTCPeerConnection => new RTCPeerConnection({ iceServers, iceTransportPolicy: "relay" });
  const [caller, callee] = [createPeer(), createPeer()];
  const { promise, resolve, reject } = Promise.withResolvers<RelayedCallResult>();
  signal.addEventListener("abort", (): void => resolve("failed"));
  try {
    const openChannel = (connection: RTCPeerConnection): RTCDataChannel =>
      connection.createDataChannel("doctor", { negotiated: true, id: 0 });
    const [sender, receiver] = [openChannel(caller), openChannel(callee)];
    sender.onopen = (): void => sender.send(new Uint8Array(MESSAGE_SIZE));
    receiver.onmessage = (): void => resolve("passed");
    const negotiation = connectPeers(caller, callee).catch(reject);
    for (const [local, remote] of [
      [caller, callee],
      [callee, caller],
    ] as const) {
      const hasAllocation = (): boolean => local.localDescription?.sdp.includes(" typ relay") ?? false;
      local.onicecandidate = ({ candidate }: RTCPeerConnectionIceEvent): void => {
        if (!candidate && !hasAllocation() && !reportsServerErrors()) resolve("refused");
        if (candidate) negotiation.then((): Promise<void> => remote.addIceCandidate(candidate)).catch(reject);
      };
      local.onicecandidateerror = (error: RTCPeerConnectionIceErrorEvent): void => {
        if (isServerAnswer(error) && !hasAllocation()) resolve("refused");
      };
    }
    return await promise;
  } finally {
    caller.close();
    callee.close();
  }
}
