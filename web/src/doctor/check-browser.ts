import { findFileDenial } from "../storage/availability.js";
import type { BrowserFeature, BrowserLimitation } from "./types.js";

/** The interfaces that each feature needs, as paths from the global object. */
const REQUIRED_INTERFACES: Record<Exclude<BrowserFeature, "files">, string[]> = {
  call: [
    "WebAssembly.compileStreaming",
    "RTCPeerConnection",
    "RTCSctpTransport",
    "AudioWorkletNode",
    "Promise.withResolvers",
    "Array.fromAsync",
    "URL.canParse",
    "AbortSignal.any",
  ],
  camera: ["VideoEncoder"],
  picture: ["VideoDecoder"],
  microphone: ["AudioEncoder"],
  sound: ["AudioDecoder"],
};

function isDefined(path: string): boolean {
  const getMember = (owner: unknown, name: string): unknown => (owner as Record<string, unknown> | undefined)?.[name];
  return path.split(".").reduce(getMember, globalThis) !== undefined;
}

/** Returns why this browser cannot provide `feature`, if it cannot. */
export function findMissingInterface(feature: keyof typeof REQUIRED_INTERFACES): string | undefined {
  if (!isSecureContext) return "the page must be served over HTTPS or from localhost";
  const missing = REQUIRED_INTERFACES[feature].filter((path: string): boolean => !isDefined(path));
  return missing.length > 0 ? `this browser lacks ${missing.join(", ")}` : undefined;
}

/** Lists what this browser cannot do. Unless the list names "call", a call works without the listed features. */
export async function checkBrowser(): Promise<BrowserLimitation[]> {
  const causes: Record<BrowserFeature, string | undefined> = {
    call: findMissingInterface("call"),
    camera: findMissingInterface("camera"),
    picture: findMissingInterface("picture"),
    microphone: findMissingInterface("microphone"),
    sound: findMissingInterface("sound"),
    files: (await findFileDenial())?.message,
  };
  return (Object.keys(causes) as BrowserFeature[]).flatMap((feature: BrowserFeature): BrowserLimitation[] => {
    const cause = causes[feature];
    return cause ? [{ feature, cause }] : [];
  });
}
