/** Logs the ICE events of `connection`, so that a saved trial shows where its time went. */
export function traceConnection(connection: RTCPeerConnection, index: number): RTCPeerConnection {
  const printEvent = (text: string): void => console.log(`connection ${index}: ${text}`);
  const printState = (): void => printEvent(`ICE ${connection.iceConnectionState}, ${connection.connectionState}`);
  const formatCandidate = (candidate?: RTCIceCandidate | null): string =>
    candidate?.candidate.split(" ").slice(2, 8).join(" ") ?? "none";
  const printPair = (): void => {
    const transport: Partial<RTCIceTransport> | undefined = connection.sctp?.transport.iceTransport;
    const pair = transport?.getSelectedCandidatePair?.();
    printEvent(`selected ${formatCandidate(pair?.local)} to ${formatCandidate(pair?.remote)}`);
  };
  printEvent("created");
  connection.addEventListener("iceconnectionstatechange", printState);
  connection.addEventListener("connectionstatechange", printState);
  connection.addEventListener("icecandidate", ({ candidate }: RTCPeerConnectionIceEvent): void => {
    printEvent(`candidate ${formatCandidate(candidate)}`);
    connection.sctp?.transport.iceTransport.addEventListener("selectedcandidatepairchange", printPair);
  });
  return connection;
}
