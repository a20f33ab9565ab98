# K14: four faults of a browser's paths, all still open

**Found by** independent model testers, the first three from the manual and this journal. Each test below is expected to fail.

## A call that starts at 64 kbit/s stays congested

**How it showed.** Two Chromium pages behind a queue of 500 ms became healthy after about 21, 30 and 39 s, on a busy machine. The status said so throughout.

**Cause.** Video starts at 400 kbit/s and fills the queue. Packet counters then showed up to 60 kbit/s of TCP for half a minute, probably the stream connections' handshakes
and checks, which the engine does not pace.

**Failed attempt.** Closing an unopened stream connection as soon as the link is known to be narrow, instead of after 8 s, gave 14, 22 and 30 s. One call stayed
degraded for 6 s after its TCP traffic had ended, and one collapsed again when a new path opened. The change was undone. A fix must also pace the start and the setup of later paths.

**Test.** `web/test/browser/narrow-start.test.ts`.

## A gap of 32,768 packets breaks a browser's path

SRTP infers its index from 16 bits, and browsers lack RFC 4771. Go could try other rollover counters, but a browser's receiver cannot be changed, so
only a new path helps. No fix was tried. **Test:** `TestBrowserPacketFormatSurvivesLongGap` in `internal/peer/transport/webrtc`.

## A tunnel that dies after the token's expiry strands the call

With TCP blocked and an expired token, the expert's reload left the call degraded. With a valid token the picture returned. A bridge needs the token, and
authenticating it by the tunnel key changes the protocol; see `signaling-bridge.md`. No fix was tried. **Test:** `web/test/browser/tunnel-expiry.test.ts`.

## Blocked UDP heals slowly between a browser and a Go peer

A tester measured 7.8 to 9.6 s. One further run each took 6.7 s with the browser as the field peer, and 1.9 s with it as the expert. A path to a Go peer has one connection, so no
stream route stands by, and the ladder passes its wait and its path restart before the relay fallback. A fix needs several connections for each path in Go, and was not tried.
**Test:** `web/test/browser/go-peer-standby.test.ts`.

## Not examined

One of 120 joins behind symmetric NATs had no picture for 17 s, perhaps through the camera's deadlock of bug 30. Those joins were not repeated.
