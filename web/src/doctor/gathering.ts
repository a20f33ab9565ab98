export interface Gathering {
  candidates: RTCIceCandidate[];
  errors: RTCPeerConnectionIceErrorEvent[];
  /** The type of interface, such as "wifi", of each local address for which the browser names one. */
  networkTypes: Map<string, string>;
  /** Milliseconds until the first server-reflexive candidate, which includes the browser's own setup. */
  roundTrip: number | null;
}

export function isReflexive({ type }: RTCIceCandidate): boolean {
  return type === "srflx";
}

/** A STUN error code is an answer of the server. Codes from 700 are the browser's own. */
export function isServerAnswer({ errorCode }: RTCPeerConnectionIceErrorEvent): boolean {
  return errorCode >= 300 && errorCode < 600;
}

export function reportsServerErrors(): boolean {
  return "onicecandidateerror" in RTCPeerConnection.prototype;
}

/** Gathers ICE candidates until the browser is done or `signal` aborts. A TURN server refuses the credentials. */
export async function gatherCandidates(urls: string[], signal: AbortSignal): Promise<Gathering> {
  const iceServers = urls.map((url: string): RTCIceServer => ({ urls: url, username: "doctor", credential: "doctor" }));
  const connection = new RTCPeerConnection({ iceServers });
  const gathering: Gathering = { candidates: [], errors: [], networkTypes: new Map(), roundTrip: null };
  const completion: PromiseWithResolvers<void> = Promise.withResolvers();
  const startTime = performance.now();
  connection.onicecandidateerror = (error: RTCPeerConnectionIceErrorEvent): void => {
    gathering.errors.push(error);
    if (isServerAnswer(error)) completion.resolve();
  };
  connection.onicecandidate = ({ candidate }: RTCPeerConnectionIceEvent): void => {
    if (!candidate) completion.resolve();
    if (!candidate?.candidate) return;
    gathering.candidates.push(candidate);
    if (isReflexive(candidate)) gathering.roundTrip ??= Math.round(performance.now() - startTime);
  };
  signal.addEventListener("abort", (): void => completion.resolve());
  try {
    connection.createDataChannel("doctor");
    await connection.setLocalDescription();
    if (!signal.aborted) await completion.promise;
    const report = (await connection.getStats()) as ReadonlyMap<string, { address?: string; networkType?: string }>;
    for (const { address, networkType } of report.values()) {
      if (address && networkType && networkType !== "unknown") gathering.networkTypes.set(address, networkType);
    }
    return gathering;
  } finally {
    connection.close();
  }
}

export function hasLookupError({ errors }: Gathering): boolean {
  return errors.some(({ errorText }: RTCPeerConnectionIceErrorEvent): boolean => errorText.includes("host lookup"));
}
