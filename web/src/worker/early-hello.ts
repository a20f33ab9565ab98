// Encodes the early hello of internal/wire/early_hello.go, so that a join can begin before the engine has loaded.

import type { InstanceRecord } from "../storage/state-store.js";

const PROTOCOL_VERSION = 2;

function encodeVarint(value: number): number[] {
  return value < 128 ? [value] : [128 + (value % 128), ...encodeVarint(Math.floor(value / 128))];
}

function encodeInteger(fieldNumber: number, value: number): number[] {
  return [fieldNumber << 3, ...encodeVarint(value)];
}

function encodeFixed64(fieldNumber: number, bytes: Uint8Array): number[] {
  return [(fieldNumber << 3) | 1, ...bytes];
}

function encodeBytes(fieldNumber: number, value: string | number[]): number[] {
  const bytes = typeof value === "string" ? new TextEncoder().encode(value) : value;
  return [(fieldNumber << 3) | 2, ...encodeVarint(bytes.length), ...bytes];
}

/** Returns the subprotocols of the first dial. With a stored state or an unknown store, only the engine can build the hello. */
export function formatSubprotocols(
  token: string,
  instanceId: Uint8Array,
  record: InstanceRecord,
  rendezvousSecret?: Uint8Array,
): string[] {
  if (record.state.length > 0 || !record.storeId) return [];
  const [isBrowser, switchesLegs, socketSequence, measuresRegions] = [1, 1, 1, 1];
  const instance = [
    encodeFixed64(1, instanceId),
    encodeBytes(2, record.storeId),
    encodeInteger(3, record.startCount),
    encodeInteger(4, isBrowser),
    encodeInteger(11, switchesLegs),
    rendezvousSecret ? encodeBytes(15, [...rendezvousSecret]) : [],
  ].flat();
  const hello = [
    encodeInteger(1, PROTOCOL_VERSION),
    encodeBytes(2, token),
    encodeBytes(3, instance),
    encodeInteger(4, socketSequence),
    encodeInteger(8, measuresRegions),
  ].flat();
  const base64 = btoa(String.fromCharCode(...hello));
  return ["galewright", `hello.${base64.replaceAll("+", "-").replaceAll("/", "_").replaceAll("=", "")}`];
}

/** Returns the URL to dial early, or "" if `urls` name several regions. The engine then dials all to find the nearest. */
export function selectEarlyUrl(urls: string[]): string {
  const regions = new Set(urls.flatMap((url: string): string[] => url.toLowerCase().split("#").slice(1)));
  return regions.size > 1 ? "" : (urls[Math.floor(Math.random() * urls.length)] ?? "");
}
