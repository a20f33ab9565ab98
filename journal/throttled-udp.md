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

A link that is really slow pays two connections for each trial and relay
path. `regional-flap.yaml` at 400 sessions opened no stream route.

## The start of a call

The figures above missed the start goal of 3.5 s, as did a firewall that passes only STUN. The guess was that streams
were dialed too late. A timeline showed that this was one cause of four:

| Cause | Observation | Change |
|---|---|---|
| A policer got the 5 s of a fade | Streams opened at 6.9 s | 0.6 s if the uplink has never delivered well, and loses packets without a queue |
| UDP routes that had never answered outranked a stream | Streams opened at 2.0 s; healthy at 4.5 s | They rank behind an answering stream |
| The expert's new allocations gave the field peer new UDP routes, which counted as working | No stream at the field peer at 2.2 s | The engine, which knows that nothing was acknowledged, requests streams |
| The ladder replaced the relay path 0.2 s after its streams opened | Not healthy at 8 s | A new relay path repeats the request |

They were measured only together. At 60 ms, a policer of 96 kbit/s went from 6.1 s and over 8 s to 2.3-3.3 s, and the
STUN-only firewall from 4.5 and 5.4 s to 2.7-3.0 s, with one run of 3.6 s on a loaded machine. When that firewall
appears during a call, the frame gap fell from 11.6 to 4.6 s. Policers of 32 and 200 kbit/s and of 20 packets a second,
inbound, outbound, both ways or at the expert, start in 1.1-3.0 s (one run each), except for 32 kbit/s in both
directions: 6.6 s, and 4.1 s at the expert, because the reports of the loss are lost too.

Peers that requested streams, in virtual time:

| Scenario | Sessions | Before | After |
|---|---|---|---|
| `regional-flap`, `fault-classes` | 400, 216 | 0, 0 | 0, 0 |
| `degraded-uplink` | 386 | 54 | 54 |
| `heavy-loss`, `unusual-links` | 20, 20 | 10, 2 | 10, 2 |
| `narrow-links` | 28 | 7 | 11 |
| `recorded-uplinks`, both runs stopped early | 420 | 2 | 7 |

What failed:

- The leader's own loss ratio detected a policer late (healthy at 3.4-4.1 s, on a loaded machine), because the payload
  alternates among lossy routes. The uplink's ratio is used.
- An expert's first route has no measured round trip, so a slow link looked like a filter. Such a route is now exempt.
  The table above precedes that exemption.
- With a size limit at the expert, the early trial moved the field peer to TCP although the expert's streams had already
  removed the loss. A file then took 8-15 s instead of 2-3 s in 5 of 16 runs. A trial is now cancelled if UDP recovers
  before a stream answers: 0 of 16.

At 650 ms the goal of 8.2 s is still missed: 9.4-10.2 s with only STUN, and 11.4-14.6 s behind a policer. A site without
any UDP, which dials at once, already needs 8 s. Meeting the goal would take streams at every satellite join, which
triples their allocations; that was not built.
