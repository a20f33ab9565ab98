// The conventions that every peer connection shares with internal/peer/transport/webrtc.

import { transfer } from "comlink";
import type { PathConfig } from "../engine-module.js";
import type { Role } from "../types.js";

function isStreamUrl(url: string): boolean {
  return url.startsWith("turns:") || url.endsWith("transport=tcp");
}

/**
 * A direct path has no TURN server. On a relay path the expert holds the allocation; the field peer sends
 * to it from its own address, and allocates over TCP or TLS in case its network blocks UDP.
 */
export function buildConfiguration(role: Role, path: PathConfig): RTCConfiguration {
  const relayed = path.kind === "relay";
  const urls = relayed && role === "field" ? path.serverUrls.filter(isStreamUrl) : path.serverUrls;
  return {
    bundlePolicy: "max-bundle",
    iceTransportPolicy: relayed && role === "expert" ? "relay" : "all",
    iceServers: urls.length > 0 ? [{ urls, username: path.username, credential: path.password }] : [],
  };
}

/** The result must be sent to the worker in the current task, after which a channel is no longer transferable. */
export function createDatagramChannel(connection: RTCPeerConnection): RTCDataChannel {
  const channel = connection.createDataChannel("datagrams", { negotiated: true, id: 0, ordered: false, maxRetransmits: 0 });
  return transfer(channel, [channel]);
}

export function listCandidates(sdp: string): string[] {
  return sdp.match(/(?<=^a=)candidate:[^\r\n]+/gm) ?? [];
}

export function isGoPeer(sdp: string): boolean {
  return sdp.includes("a=x-galewright-transport:");
}

/** Frame headers would break H.264 and AV1 parsers, and the Go SDK speaks only VP8 and Opus. */
export function restrictCodecs(transceiver: RTCRtpTransceiver): void {
  const codecs = RTCRtpReceiver.getCapabilities(transceiver.receiver.track.kind)?.codecs ?? [];
  transceiver.setCodecPreferences(codecs.filter((codec: RTCRtpCodec): boolean => /\/(VP8|rtx|opus)$/.test(codec.mimeType)));
}

const FIXED_ESTIMATE = "x-google-min-bitrate=2500;x-google-start-bitrate=2500;x-google-max-bitrate=5000";

/** Edits a remote description so that Chromium's estimate stays above the engine's limit for the encoder. */
export function neutralizeEstimator(sdp: string): string {
  return sdp
    .replace(/^a=fmtp:\d+ (?!apt=)[^\r\n]+/gm, `$&;${FIXED_ESTIMATE}`)
    .replace(/^a=rtpmap:(\d+) VP8\/90000/gm, `$&\r\na=fmtp:$1 ${FIXED_ESTIMATE}`);
}
