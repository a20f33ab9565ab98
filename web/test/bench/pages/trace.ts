/** Logs the ICE events of `connection`, so that a saved trial shows where its time went. */
function traceConnection(connection: RTCPeerConnection, index: number): RTCPeerConnection {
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

/** Traces each later peer connection of the page or one of its frames, and appends it to `connections`. */
export function observeConnections(connections: RTCPeerConnection[]): void {
  const observed = new WeakSet<object>();
  const observeWindow = (scope: typeof globalThis): typeof globalThis => {
    if (observed.has(scope)) return scope;
    observed.add(scope);
    scope.RTCPeerConnection = new Proxy(scope.RTCPeerConnection, {
      construct: (Native: typeof RTCPeerConnection, [configuration]: RTCConfiguration[]): RTCPeerConnection =>
        (connections[connections.length] = traceConnection(new Native(configuration), connections.length)),
    });
    return scope;
  };
  observeWindow(globalThis);
  const property = Object.getOwnPropertyDescriptor(HTMLIFrameElement.prototype, "contentWindow");
  Object.defineProperty(HTMLIFrameElement.prototype, "contentWindow", {
    get(this: HTMLIFrameElement): typeof globalThis {
      return observeWindow(property?.get?.call(this) as typeof globalThis);
    },
  });
}
