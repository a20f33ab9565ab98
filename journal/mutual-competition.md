# Calls that compete with each other

## Problem

At e8733bb, 34 to 42 of the 32,000 sessions outside a flap froze, for up to 28 s. [Earlier attempts](small-controller.md) had concluded that
virtual time does not show this. That was wrong: 100 cases were too few. With the flap's own cellular link, three or four calls and a busy host,
10 of 2,000 sites stalled, for up to 12 s. That is about the rate of the full-scale runs.

Traces of the worst sites showed one mechanism:

1. One flow drains while the others are just below their thresholds, and wrongly enters `compete`. Alone, that is harmless.
2. Two such flows take 84% of the link. The drains of the others then really fail, and all claim 42%.
3. The queue grows until one flow's tolerance ends. It drains, the others take its rate, and it competes again with a higher tolerance:
   1.3 times the longest queue plus 72% of the round trip. Three such steps reached 900 ms.
4. In such a queue a drain sank to 24 kbit/s and sent no frames, because it counted the others' queue as its own.

A wrong entry cannot be ruled out, so the aim became to make it harmless. The rare event was amplified in two ways. A temporary
switch made each flow's first drain after 10 s fail (*forced*). The new corpus family `site-after-tcp` has a CUBIC flow that leaves, and
`site-beside-tcp` one that stays. That one showed that a site beside any TCP upload had the same stalls.

## Options

Tuning cases, 150 to 500 of each family. The noise of a mean stall is about 0.1 s after TCP and 0.4 s beside it. Each kept row includes the kept rows above it.

| Change | Forced: sites of 500 that stall | Mean stall after TCP; beside it, s | Mean share beside CUBIC, % |
|---|---|---|---|
| None | 22 | 0.44; 3.0 | 36.0 |
| **A shared drain keeps about 7% of the link, and then sends frames despite the queue** | 11 | 0.31; 1.9 | 36.0 |
| **The tolerance is the longest queue plus about 40% of the round trip** (alone: 6; 0.12; 2.3) | 2 | 0.09-0.15; 1.9 | 35.5 |
| No margin for the round trip | | 0.11; 1.1 | 29.4 |
| A drain fails at a deadline, even if the queue changes | | 0.27; 1.8 | 35.4 |
| The share falls at each drain, and returns in 20 s | | 0.09; 1.8 | 35.4 |
| The share falls as the queue nears the tolerance | | 0.17; 1.6 | 34.2 |
| The share falls with the whole queue | | 0.08; 1.7 | 32.5 |
| Growth by 2% of the link a second | 0 | 0.06; 1.8 | 33.2 |
| No growth while the queue falls | | 0.11; 1.7 | 35.0 |
| **The rate falls while the queue does** | 0 | 0.02-0.07; 1.9 | 34.1 |
| The idle relay route is ranked with the queue that the route in use has accepted | | 0.2-0.4; 1.3 | 35.5 |

The last kept rule makes the flows drain together, as BBR's probes of the round trip do. Beside TCP, it costs a little at each of its losses.
The change of ranking helps beside TCP, where a call moves to its idle route and starts over. With the kept rules it still gave 1.7 s instead of 2.5, but it is
[not kept](uplink-failover.md), because TCP's share fell.

The kept rules took the p10 share beside CUBIC from 27.7% to 23.4%, below its target of 25%. The worst cases were fast links with jitter. Most packets of a
burst arrive together there, so the flow took the link's rate for hidden and never grew. A stricter test for that gave 25.8%, and 26.6% instead of 22% beside Reno.
A share of 45% with the old margin gave 28.7%, but that margin made 6 forced sites stall instead of 1.

A drain also no longer lowers the limit below the reserved rate. That raised the worst 5% of fresh frames of a call beside TCP from 44% to 74%, in one line.

## Result

Without the switch, 1 of 2,500 cellular sites stalls, for 1.07 s, and 2 of 2,500 GEO sites, for up to 1.04 s. On 100 held-out cases of each family, the
mean stall falls from 0.63 to 0.05 s after TCP, and from 3.4 to 2.4 s beside it. One family is worse: where bursts arrive whole, the share beside CUBIC falls from 30% to 27%.

## The reserved rates were too high

Those figures are of a758a72. No corpus family has under 450 kbit/s for each call, so I missed that the floors of a dozen calls [fill their link](uplink-failover.md#reserved-rates-on-an-overloaded-site).
A temporary family had 10 to 20 calls with 170 to 450 kbit/s each (50 to 80 cases).

| Floor in a drain; reserved limit | Crowded site: stall, s; use, % | Forced: sites of 700 that stall | Call beside TCP: worst 5% of fresh frames |
|---|---|---|---|
| 7%; always (a758a72) | 15.5; 68 | 1 | 63-75 |
| **3.5%; in a queue under 150 ms (d2914d7)** | 10.7; 74 | 1 of 400 | 55 |
| At most a fifth of the flow's earlier rate; also only with 5% loss | 12.1; 77 | 3 of 400 | 64 |
| None; in a queue under 150 ms | 9.8; 77 | 5 | 64 |
| Neither | 7.7; 81 | | 47 |

So a crowded site is still worse than without the two rules. They are kept, because sites of up to four calls and TCP uploads are far more common.
At d2914d7, no held-out family is significantly worse than before this entry's changes. The mean stall is 0.01 s after TCP, and 2.8 s beside it.

## The floor after a jump of the round trip

`TestDelayedLinkGivesLatePicture` raises the round trip to 4 s. With the floor, 90 frames sometimes took so long that a second wait began. A single passing run had hidden that.
Each row is real time on WebRTC, with 70 to 100 runs at once.

| Code | Failed runs |
|---|---|
| 35cf717; 81a0898, just before this entry's changes | 0 of 140; 0 of 40 |
| db3c62d; 5d81efa | 20 of 40; 28 of 140 |
| 5d81efa with the old tolerance; without joining a drain; without `hasYielded` | 5; 5; 10 of 32 |
| Without the reserved limit; with the old test for a hidden link rate | 10; 7 of 32 |
| Without the floor | 0 of 32 |
| A drain may fail at the floor instead of the minimum rate | 7 of 33 |
| **No floor in a queue of over 1 s, where its frames would not be fresh (bfcc116)** | 0 of 140 |

No family is worse on 200 held-out cases, and `scripts/measure.sh --virtual-time` has the same 143 goals met and 6 missed. Three alternating flaps of 4,000 sessions
had a p99 of 143-154 ms before and 136-165 ms after. In one of the latter, two sessions outside the fault stalled, with at most 0.93 s of excess freeze.

This removes the trigger, but not the weakness. In two traces of failures, the direct route's limit fell to 24 kbit/s, the rate of an idle route, and then grew by 2 to 5% a round trip.
That route still had its old round trip, so it had probably led the uplink and passed on its capacity. Passing runs still take 16 to 29 s, as at 35cf717.

**Left.** Beside TCP in a queue of 500 to 800 ms, any repair makes a frame late, and sites still stall for seconds. Beside BBR in a short queue, our own loss is 10 to 20%
at any rate, and the p10 share is 3 to 4%. A share of 25% there would mean sending through that loss.
