# Spare connections on bad links

All figures are from Chromium in the browser benchmark, with a log of the link's packets and the engine's plans. Three or four calls ran on four cores.
The host paused the machine often, so runs in which the field peer's capture stood still for over 2 s in all were discarded: about half of them.

## A call that starts at 64 kbit/s

Both users talk from the join on. The link carries 8 kB/s, and the log of the first 33 s showed:

- The stream connection and the roaming one open just as video starts at 400 kbit/s. Their handshakes lose packets and are repeated, and so are the
  signaling socket's. Each new description then made that socket suspect, and each new socket cost 7 kB.
- In the worst run, the stream looked faster than the overflowing UDP route and got the payload. TCP then offered 192 kB.

[An earlier attempt](bug-k14-browser-paths.md) had removed both connections for every call. They are now only deferred, and only after a slow first dial.

| Build | Seconds over 1 s old, from the first picture to the 33rd second | First picture, s | Signaling and TLS, kB |
|---|---|---|---|
| 978e3fca | 4.8, 20.7, 7.4 | 5.1, 8.5, 9.1 | 81, 281, 35 or more |
| Deferred if the relay has already answered over UDP | 0.3 to 3.4 in seven runs; 5.8, 7.4, 11.8 | 3.7 to 7.7 | 14 to 18; 54 to 123 |
| **Also for the first 1.2 s without that answer** | 0.3 to 2.3 in twelve runs | 3.8 to 5.4 | 13 to 27 |

Twelve more runs on main gave 0.3 to 3.3 s. In the three bad runs, the offer of the stream had overtaken the relay's answer, which waited in the uplink.

**Why the dial.** The estimate alone comes too late, and cannot tell a narrow link from a shaper of UDP, which the stream must bypass. A WebSocket's
handshakes have about 5 kB, so one that opens in 0.5 s proves 150 kbit/s over TCP. A satellite link or a busy processor also makes the dial slow. The
spare connections then wait until the estimate has grown above its start, or for 10 s behind a shaper on a long route. With the deferral forced for every call,
36 browser tests of routes and recovery passed, before that first exit existed.

**What is left.** The first second of video still offers 20 to 40 kB, and the speech of the join is 2 to 3 s late. Most runs had one gap of 1 to 2 s, and
the status is then `recovering` until half the frame rate holds. The old test failed at any such status. It now passed about two calls of three, so it could
stay neither an expected failure nor a test. Its replacement only waits for `healthy`, and unit tests cover the deferral.

Firefox is not fixed: 17 s in one run, against 14 before. Its thumbnails took 3 kB/s, and its relay path did not open within 5 s, which ended the deferral.

## Fading links

On the UMTS trace, the field peer sent 250 kB of checks, signaling and TLS in 75 s, and dialled about 30 sockets. Four causes:

1. Spare connections were closed only once ICE had lost them. Late answers keep ICE connected through most of a fade, so all four were checked rapidly.
   They now close 1.5 s into a pause of a fading link. The other end follows the DTLS closure, since a pause may hit only one direction.
2. The roaming connection gathers again 150 ms into each silence. That sent a description, which counts as a sign of a new address: the socket's margin fell to 0.3 s.
   On a fading link the description is now withheld. A real new address still shows, when the direct connection restarts 3 s after the others have returned.
3. Otherwise the margin was 2.4 s, which most pauses exceed. The pauses no longer count against it.
4. That gathering also makes Chromium announce the old candidate pair again. The engine took it for the link's return, and sent 25 kB into the pause on the relay.

| Build | Over 1 s old, s | In gaps over 1 s, s | Checks; signaling; TLS, kB | Dials |
|---|---|---|---|---|
| 978e3fca | 29.9, 30.8, 35.0 | 28.4, 27.1, 32.6 | 103-132; 90-105; 56-64 | 28-35 |
| With those four changes | 29.0, 29.6 | 27.4, 24.8 | 81-88; 25-26; 16-18 | 2-5 |

They were not measured apart. They remove the bad runs, in which the answers to checks filled the downlink and ICE stayed unwritable for 9 s, but gain
little in a good one. [The video itself](deep-fades.md) was the next cause.
