# Migration and failover below pion

This describes an earlier design. route-opening.md describes its successor.

## Problem

A field peer comes back on a new address, or must move to another link or to TURN over TLS. Signaling first costs
about 3.6 s at 600 ms RTT. pion's ICE agent checks only the selected pair once it has one, on a timer of seconds, and
gathers a new candidate only in a restart, which destroys the working path. The udp transport needs the same behaviour
for thousands of paths in a process.

## Options

| Option | Cost of two ends | New address, 60 / 600 ms RTT |
|---|---|---|
| pion ICE restart (earlier spike) | 120 KiB, 10 goroutines for bare pion/ice | 167 / 1,518 ms, after signaling works again |
| New PeerConnection (earlier spike) | 540 KiB, 33 goroutines | 296 / 2,728 ms, after signaling works again |
| A socket layer below pion, shared with udp | 14 KiB, no goroutine | 163 / 969 ms from the link's return, no signaling |
| pion's DTLS and SRTP without a PeerConnection, with our own SCTP | not built | rejected: too much protocol code to own |

The floor is 1.5 RTT (check, response, keyframe) plus half a probe interval: 140 / 950 ms.

## Decision

`internal/transport/ice` owns the real sockets. It gathers, holds TURN allocations, answers checks, sends its own and
selects the addresses. The udp transport uses it directly. For webrtc it is the socket under `SetNet`, which shows pion
one local and one remote address. pion's agent sends its checks end to end over that pair, verifies the other peer's,
and starts DTLS; it never learns that the addresses changed.

- Checks follow the engine's sending: when data has been unanswered for RTT + 200 ms, each send is preceded by a round
  of checks, at most every 80 ms. An answered path with one pair sends none.
- The expert switches on the first authenticated check from a new address, and otherwise follows the data.
- The field peer returns to a preferred link after three answered checks in a row.
- The field peer dials TLS or TCP only when the relay itself has not answered over UDP for 1.5 s. An absent expert
  therefore causes no allocation. In a blackout the dial starts, and the first UDP answer cancels it.
- A direct path does not advertise a new mapped address. That would be a path restart, which the engine decides.

## Wrong guess

At first both peers left a silent pair on any incoming check. A conformance run on starved cores then lost a keyframe
on a link with only its uplink cut. Reading the code showed how: the expert's checks still arrive over that link, and
pull the field peer back to it. The field peer now needs a response, which proves both directions.

## Limits

An expert whose own address changes loses its allocation, and the path expires. Failback checks are small, so a link
that drops only large packets passes them. Migration with a browser at either end is not measured here.

## A dead allocation

After the expert's address changed, its relay path stayed open until the 15 s expiry, and the ladder could not replace
it. While a relay path is silent, the expert now sends a Refresh each second, or each round of checks until one is
answered. The relay refuses it from a new address, or after a restart, and the path fails two round trips later.
