# K14: faults of a browser's paths

**Found by** independent model testers, from the manual and this journal. [Long gaps](bug-k14-srtp-gap.md) and [blocked UDP](bug-k14-go-peer-standby.md) have their own entries.

## A call that starts at 64 kbit/s stays congested

**How it showed.** Two Chromium pages behind a queue of 500 ms became healthy after about 21, 30 and 39 s, on a busy machine. The status said so throughout.

**Cause.** Video starts at 400 kbit/s and fills the queue. Packet counters then showed up to 60 kbit/s of TCP for half a minute, probably the stream connections' handshakes
and checks, which the engine does not pace.

**Failed attempt.** Closing an unopened stream connection as soon as the link is known to be narrow, instead of after 8 s, gave 14, 22 and 30 s. One call stayed
degraded for 6 s after its TCP traffic had ended, and one collapsed again when a new path opened. The change was undone. A fix must also pace the start and the setup of later paths.

**Two more attempts** measured the most that a change of the setup could gain. Each is one run, with three side by side on five cores.

| Build | First `healthy` | Afterwards |
|---|---|---|
| Unchanged | 18 s | It collapsed again at 22 s, during the setup of a new path |
| No stream or roaming connection at all | 9 s | Healthy |
| The same, and a start rate of 50 kbit/s | 13 s | Healthy |

Both were `recovering` first, and neither was kept: the first gives up the standby, and the second slows every other call's start. In the first 3 s, signaling,
ICE checks and DTLS alone offer 30 to 80 kbit/s. Afterwards speech and the smallest video fill the link, so every later handshake queues.

**Test.** Chromium was [fixed later](spare-connections.md). `web/test/browser/narrow-start-firefox.test.ts` is expected to fail. It runs in real time, so it passes only if four calls in a row do not stall.

## A tunnel that dies after the token's expiry strands the call

With TCP blocked and an expired token, the expert's reload left the call degraded. With a valid token the picture returned.

**Cause.** The tunnel ended with the expert's instance, and a [bridge](signaling-bridge.md) needed a valid token, which a page without TCP cannot fetch.

**Fix.** A bridge's hello also carries the instance's tunnel key. The node takes the session and role from the expired token, whose signature it still checks,
and accepts it only to resume the instance of that key. Signing each message, as a tunnel does, was rejected: the relay reads the key in the node's answer anyway.

**Cost.** One optional field of the hello, which earlier nodes ignore. Whoever has a browser's token and tunnel key, such as a relay that has served its bridge, can
resume that instance until it is replaced, the session ends or the token key is retired. Before, that needed a socket kept open or the other peer's tunnel.

**Tests.** `web/test/browser/tunnel-expiry.test.ts`, and for the refusals `TestBridgeAcceptsExpiredTokenOnlyWithTheInstancesKey`
and `TestExpiredTokenOnABridgeResumesOnlyTheCurrentInstance`.

## Not examined

One of 120 joins behind symmetric NATs had no picture for 17 s, perhaps through the camera's deadlock of bug 30. Those joins were not repeated.
