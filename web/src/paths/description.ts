// The descriptions that peers exchange, shared with internal/peer/transport/webrtc. They hold only the SDP
// attributes that vary. Each browser builds the remote SDP itself, so a renegotiation needs no signaling.

const LINE_END = "\r\n";
/** Bounds the transceivers that the other peer can make this one create. */
const MAX_LANE_COUNT = 32;
const MAX_CANDIDATE_COUNT = 24;
/** The cheapest Opus that gives a frame every 10 ms. */
const LANE_FORMAT = "minptime=10;ptime=10;maxptime=10;maxplaybackrate=8000;stereo=0;maxaveragebitrate=6000";

/** One end of one peer connection. */
export interface Description {
  /** Rises each time that this end gathers candidates again. */
  generation: number;
  ufrag: string;
  password: string;
  fingerprint: string;
  payloadType: number;
  /** The SSRC of each audio stream on which this end sends datagrams. */
  lanes: number[];
  candidates: string[];
  /** Whether this end accepts new remote ICE credentials and keeps its own. */
  acceptsUnilateralRestart: boolean;
  /** Whether this end closes a spare connection that loses its link, and takes part in reopening it. */
  suspendsSpares: boolean;
  /** Rises each time that the field peer asks the expert to restart ICE at both ends. */
  restartRequestCount: number;
  /** Rises each time that the expert replaces the peer connection. The field peer repeats it. */
  replacementCount: number;
  /** The peer connections that this end has or requests on the path. It is 0 for a Go peer. */
  connectionCount: number;
}

function listValues(text: string, name: string): string[] {
  return text.match(new RegExp(`(?<=^a=${name}:)[^\\r\\n]+`, "gm")) ?? [];
}

function getValue(text: string, name: string): string {
  const [value] = listValues(text, name);
  if (value === undefined) throw new SyntaxError(`the description has no attribute ${name}`);
  return value;
}

function getCount(text: string, name: string): number {
  return Number(listValues(text, name)[0] ?? 0);
}

function parseKeys(text: string): Pick<Description, "ufrag" | "password" | "fingerprint"> {
  return {
    ufrag: getValue(text, "ice-ufrag"),
    password: getValue(text, "ice-pwd"),
    fingerprint: getValue(text, "fingerprint"),
  };
}

function parseDescription(text: string): Description {
  const [payloadType = 0, ...lanes] = getValue(text, "x-lanes")
    .trim()
    .split(" ", 1 + MAX_LANE_COUNT)
    .map(Number);
  return {
    ...parseKeys(text),
    generation: getCount(text, "x-generation"),
    payloadType,
    lanes,
    candidates: listValues(text, "candidate").slice(0, MAX_CANDIDATE_COUNT),
    acceptsUnilateralRestart: text.includes("a=x-unilateral-restart"),
    suspendsSpares: text.includes("a=x-suspends-spares"),
    restartRequestCount: getCount(text, "x-restart-requests"),
    replacementCount: getCount(text, "x-replacements"),
    connectionCount: getCount(text, "x-connection-count"),
  };
}

/** Returns one description for each peer connection of a path. */
export function parseDescriptions(payload: string): Description[] {
  return payload
    .trim()
    .split(LINE_END + LINE_END)
    .map(parseDescription);
}

function formatDescription(description: Description): string {
  return [
    ...formatKeys(description),
    `a=x-lanes:${[description.payloadType, ...description.lanes].join(" ")}`,
    `a=x-generation:${description.generation}`,
    `a=x-restart-requests:${description.restartRequestCount}`,
    `a=x-replacements:${description.replacementCount}`,
    `a=x-connection-count:${description.connectionCount}`,
    ...(description.acceptsUnilateralRestart ? ["a=x-unilateral-restart"] : []),
    ...(description.suspendsSpares ? ["a=x-suspends-spares"] : []),
    ...description.candidates.map((candidate: string): string => `a=candidate:${candidate}`),
    "",
  ].join(LINE_END);
}

export function formatDescriptions(descriptions: Description[]): string {
  return descriptions.map(formatDescription).join(LINE_END);
}

export type SdpValues = Pick<Description, "ufrag" | "password" | "fingerprint" | "payloadType" | "lanes">;

function formatKeys({ ufrag, password, fingerprint }: SdpValues): string[] {
  return [`a=ice-ufrag:${ufrag}`, `a=ice-pwd:${password}`, `a=fingerprint:${fingerprint}`];
}

/** Reads a browser's local SDP, whose first `laneCount` audio sections send. */
export function parseLocalSdp(sdp: string, laneCount: number): SdpValues {
  const sections = sdp.split(/^m=audio /m).slice(1, 1 + laneCount);
  return {
    ...parseKeys(sdp),
    payloadType: Number(/^a=rtpmap:(\d+) opus/im.exec(sdp)?.[1] ?? 0),
    lanes: sections.map((section: string): number => parseInt(getValue(section, "ssrc"))),
  };
}

/** Builds the remote SDP: the data channel's section, then one for each lane of the end that has more. */
export function buildRemoteSdp(remote: SdpValues, localLaneCount: number, dtlsRole: "active" | "passive"): string {
  const { payloadType, lanes } = remote;
  const mids = [...Array(1 + Math.max(localLaneCount, lanes.length)).keys()];
  const buildSection = (mid: number): string[] => {
    const common = ["c=IN IP4 0.0.0.0", `a=mid:${mid}`, ...formatKeys(remote), `a=setup:${dtlsRole}`];
    if (mid === 0) return ["m=application 9 UDP/DTLS/SCTP webrtc-datachannel", ...common, "a=sctp-port:5000"];
    const ssrc = lanes[mid - 1];
    // Without header extensions and feedback, the browser's congestion control does not see a lane.
    return [
      `m=audio 9 UDP/TLS/RTP/SAVPF ${payloadType}`,
      ...common,
      "a=rtcp-mux",
      `a=rtpmap:${payloadType} opus/48000/2`,
      `a=fmtp:${payloadType} ${LANE_FORMAT}`,
      "a=ptime:10",
      ...(ssrc === undefined ? ["a=recvonly"] : ["a=sendrecv", `a=ssrc:${ssrc} cname:lane`]),
    ];
  };
  const session = ["v=0", "o=- 1 1 IN IP4 0.0.0.0", "s=-", "t=0 0", `a=group:BUNDLE ${mids.join(" ")}`];
  return [...session, "a=ice-options:trickle", ...mids.flatMap(buildSection), ""].join(LINE_END);
}
