// After a unilateral ICE restart a browser can send, but the other browser cannot reply until it has the new
// password. So the credentials also travel on the connection itself, under its SRTP keys.

import type { IceCredentials } from "../paths/description.js";

/** An overlong varint, with which no datagram of the engine starts. */
const PREFIX: number[] = [0x80, 0x00];

export function encodeCredentials({ generation, ufrag, password }: IceCredentials): ArrayBuffer {
  return Uint8Array.of(...PREFIX, ...new TextEncoder().encode(`${generation} ${ufrag} ${password}`)).buffer;
}

/** Returns undefined for any other datagram. */
export function decodeCredentials(datagram: Uint8Array): IceCredentials | undefined {
  if (datagram[0] !== PREFIX[0] || datagram[1] !== PREFIX[1]) return undefined;
  const [generation, ufrag, password] = new TextDecoder().decode(datagram.subarray(PREFIX.length)).split(/\s/);
  return ufrag && password ? { generation: Number(generation), ufrag, password } : undefined;
}
