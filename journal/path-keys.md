# Keys without a handshake

## Problem

A join over a geostationary link should take 4 s, which is 6.5 round trips. Signaling uses three, the first check one,
and the first frame a half. DTLS 1.2 takes the other two and leaves nothing for a lost packet. A PeerConnection on an
alias socket also cost 394 KiB and 34 goroutines for two ends, and could not send on a named route.

## Options

Median ms from opening a path to an answered probe, at 60 / 600 ms RTT (`TestMeasurements`, `TestMeasurementsWithDTLS`).

| Option | Direct | Relay | TLS only |
|---|---|---|---|
| pion's DTLS and SRTP, used directly | 334 / 3,036 | 386 / 2,789 | 1,486 / 6,418 |
| HPKE in the descriptions | 180 / 1,817 | 206 / 1,573 | 1,345 / 4,589 |
| The `udp` transport, for comparison | 181 / 1,813 | 209 / 1,565 | 1,340 / 4,626 |

Two options were not built. SRTP keys in the descriptions (SDES) would show them to signaling nodes. DTLS flights in the
descriptions would save only one round trip.

## Decision

Go peers use HPKE from the standard library, and DTLS remains for browsers. The trust is the same: whoever can replace
a fingerprint can replace a public key. Encrypting and decrypting a full datagram takes 1.9 µs in all, with no
allocation and no goroutine.

Each route has its own SSRC, so that one 3 s slower than another stays inside its replay window. The rollover counter
travels in every packet for 4 bytes, because a fast transfer can lose 32,768 packets in under a second.

## What failed

Chromium acknowledged data channel messages and delivered none. pion/sctp clears a stream's default payload type when
a message arrives, so they left with type 0. Only the test against a real browser showed it.
