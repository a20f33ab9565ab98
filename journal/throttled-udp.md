# UDP that answers but delivers little

## Problem

Fallbacks started from silence. Behind a policer of 96 kbit/s, or a firewall that drops UDP above 400 bytes, probes are
answered, so no stream was dialed. The ladder then replaced UDP paths by other UDP paths.

## Options

| Option | Result |
|---|---|
| Open streams for every path | Not built: 160,000 connections at 40,000 sessions (route-opening.md) |
| Let the engine call `CheckRoute` on a slow route | Not built: the transport ignores calls whose checks are answered late, as they are behind a shaper |
| Open streams on request, and leave the rest to the ranking | Not built alone: an idle route shares the wait of its uplink's best route and costs more, so a low rate would never move the payload |
| Open streams on request, and prefer them for a trial | Built |

Seconds until both peers are healthy at 60 ms RTT, all runs of `TestCallLeavesUDPThatAnswersButDeliversLittle`:

| Network | No requests | A timer that any good instant resets | Built |
|---|---|---|---|
| Field peer, 96 kbit/s | Over 15 | 11.8 | 7.0, 6.4, 6.6 |
| Field peer, 32 and 160 kbit/s | | 6.7 and 6.9 | 2.5 and 5.2 |
| Field peer, 400 bytes | Over 15 | Over 15, and 7.3 | 2.5, 3.3, 3.9 |
| Expert, incoming, 96 kbit/s | | | 2.2, 2.0 |
| Expert, incoming, 400 bytes | | | 1.7, 2.3 |

A file of 1.5 MB then takes 2.1 to 2.3 s. The first version also asked only the oldest relay path, which the ladder may
close. Now good time only subtracts from the timer, a size limit counts eight times, and every relay path is asked.

## Cost

The field peer's policer misses the start goal of 3.5 s, because the sender waits 5 s. A shorter wait would dial in the
fades of cellular links; that was not measured. A link that is really slow pays two connections for each trial and relay
path. `regional-flap.yaml` at 400 sessions opened no stream route.
