# Bug 88: a steady satellite link of 128 kbit/s froze the picture

**Found by** an independent model tester.

**How it showed.** With default settings and speech, and without a fault, the median of nine calls was frozen for 25 s of 60.

**Cause.** The first overflow of the queue made reports overdue. The engine asked for checks, which were answered in time, so
the transport suspected a firewall and opened up to eight fallback routes over the same link. Each later loss let one of them
look better. The payload moved to it, often at the start rate of 400 kbit/s, and overflowed the queue again.

**Fix.** A route counts as slow while its rate is under 200 kbit/s, its loaded round trip is over 290 ms, and its link is not
much faster. Other routes of the same uplinks then cannot outrank it by their predictions until it is silent. They are probed
every 4 s, and no checks are requested while it is answered.

| Variant, on real processes | Median of nine calls: seconds frozen of 60, for each run |
|---|---|
| None | 25.2 |
| No trial of TCP on a long route, which was the first guess | 13.3, 12.3 |
| No checks, and fewer probes | 11.4 |
| The route is kept | 5.3 |
| Both | 1.4, 2.5 |
| Both, judged by the link's rate instead of the route's | 5.0, 4.6 |
| Both, unless the link has over 800 kbit/s (kept) | 1.5, 1.6 |

Without the last condition, sixteen calls on one link used only 30% of it. No family of 50 held-out corpus cases is
significantly worse, and the mean stall of `narrow` fell from 1.4 to 0.7 s. The simulations have no fallback routes, and so
had hidden the bug.

**Cost.** On such a link, the standby takes over from a dead route after 1.5 s instead of at most 0.5 s.

**Test.** `TestOverflowOfASlowLinkCausesNoChangeOfRouteAndNoCheck` in `internal/peer/engine/dataplane/route`.

## The rest: relayed calls at 100 to 300 kbit/s

**Found by** an independent model tester. On 200 kbit/s with a round trip of 620 ms, six relayed calls froze for 9 to 35 s of 75.

The data plane's tests now open fallback routes on request, with the TCP model of `netem`. They then showed the same freezes, and the same relief without streams. Traces gave three causes:

1. Any rate below 200 kbit/s started a trial of TCP. On the same link, each overflow then held the picture for a round trip. The trial rarely noticed its failure, because a silent stream does not count as slow.
2. The loss of the first overflow outlasted its queue, and so looked like a policer.
3. With a file in each direction, each report waited for a varying number of 45 ms packets. The estimator took that for jitter, which hid the full queue, and sent at up to three times the link's rate.

**Fix.** Neither a low rate nor early loss starts a trial if the link's rate, measured inside bursts, is at least 100 kbit/s and under four times the route's. On a link below about 1 Mbit/s, most of one packet's time no longer counts as noise.

Cells are mean seconds frozen of 75 on eight seeds, at 620 ms, with a file in each direction.

| Variant | 128 kbit/s | 200 | 256 | 320 |
|---|---|---|---|---|
| None | 31.7 | 25.4 | 20.7 | 6.6 |
| None, without streams | 11.1 | 2.5 | 2.3 | 2.4 |
| No trial for a low rate | 13.7 | 5.0 | 14.1 | 4.8 |
| That, and the route is kept on any link under 400 kbit/s, which was the tester's guess | 13.7 | 5.6 | 12.7 | 5.5 |
| No such trial, and the capacity is at most the link's rate | 7.4 | 4.5 | 10.4 | 2.0 |
| No such trial, and no packet time in the noise | 3.3 | 2.7 | 9.4 | 0.2 |
| All three causes. A photo at 500 kbit/s took up to 6% longer, and missed its test's limit | 0.3 | 0 | 0 | 0 |
| The same, but 5 ms of noise always count. Five of six real calls froze for 1 to 2 s | 1.0 | 0.3 | 0.4 | 0.3 |
| The same, but that part vanishes below 400 kbit/s (kept) | 0.3 | 0 | 0 | 0 |

**A regression.** An independent model tester then shaped only UDP, to between 80 and 190 kbit/s. Calls that had moved to TCP now stayed on UDP. So a field peer on a route of under 290 ms
makes one trial again. Cells are mean seconds frozen of 75 on a link that really has 160 kbit/s, at 60 ms.

| Variant | An upload | A file in each direction |
|---|---|---|
| One trial | 0.3 | 18.7 |
| It fails at the stream's first queue | 0 | 12.1 |
| And the expert, whose streams only add routes to the field peer's link, makes none (kept) | 0 | 0 |

**Cost.** Behind such a shaper, a satellite call and the expert's own files stay on UDP, with a small picture and slow files. A policer is still left.
No family of 40 held-out corpus cases is worse.

Two attempts to remove that cost failed. Cells are mean seconds frozen of 45 on four seeds, on a link that really has 128 kbit/s, with a file in each direction.

| Variant | 60 ms | 620 ms | A satellite call leaves a shaper |
|---|---|---|---|
| None (kept) | 0 | 0.3 | No |
| Every peer makes one trial, on any route | 20.1 | 10.4 | With a file in each direction, but not with one upload |
| Streams open without a trial, and the ranking decides | 19.0 | 0.3 | No |

**Tests.** `TestRelayedCallOnASteadyNarrowLinkDoesNotStall`, `TestCallOnAShortRouteLeavesAShaperOfUDP` and `TestStreamsAreRequestedOnlyIfTheLinkDoesNotExplainTheRate` in `internal/peer/engine/dataplane`.

## A third attempt at the shaper: a pair of probes (failed)

After 5 s of a low rate that the link explains, the peer opened streams, left the payload on UDP, and sent two padded datagrams of 1,200 bytes on one stream.
A trial began only if they arrived under 24 ms apart and without extra delay. That found the shaper in all 54 simulated calls: at 110, 128 and 180 kbit/s, on a satellite link and at the expert.

It also harmed every link that is really slow. The pair was not the main cause: the streams were. With streams at both peers, a session has 18 routes, and their probes and answers took half of the link.
So three rules were added for a slow uplink with over four routes: spare routes are probed every 10 s, cannot outrank the leader until it is silent, and send their first probes 300 ms apart.

Cells are mean seconds frozen of 60, and the calls that froze at all. The simulation has no TLS handshake and no ICE checks.

| Variant | 128 kbit/s, 60 ms, two files | 128 kbit/s, 620 ms, no file | The same, an upload | 200 kbit/s, 620 ms, two files, busy hosts |
|---|---|---|---|---|
| None (kept) | 0.5; 4 of 48 | 0.1; 3 of 48 | 0.1; 4 of 48 | 0.4; 8 of 48 |
| The pair | 31.4; 12 of 12 | 0.2; 2 of 12 | 0.3; 3 of 12 | 0.3; 3 of 12 |
| The pair and the three rules | 0.2; 4 of 48 | 0.3; 10 of 48 | 0.4; 13 of 48 | 1.4; 9 of 48, one for 32 s |
| That, with probes of 500 bytes | | 0.1; 2 of 32 | 0.6; 14 of 32 | 1.5; 12 of 32 |
| Streams and the rules, but no pair | | 0.1; 2 of 32 | 0.5; 11 of 32 | 0.4; 6 of 32 |

On real processes at 128 kbit/s and 600 ms, in alternating runs, 9 of 18 calls froze with the pair and the rules, the worst for 18.5 s. Without them, 3 of 18 froze, the worst for 5.5 s.
Any measurement of TCP needs a stream, and opening one already freezes about a third of the uploads on such a link. We expect slow satellite links to be more common than shapers of UDP behind fast ones, so nothing was kept.

**Test.** `TestSatelliteCallAndExpertLeaveAShaperOfUDP` is expected to fail.

## A trial after the first overflow at 128 kbit/s and 600 ms (partly fixed)

**How it showed.** In three runs of nine real calls, most never froze, and the worst of each run for 2, 11 and 22 s of 60. The simulation showed a trial on 3 of 1,200 seeds,
if the hosts pause for a mean of 20 ms and frame sizes vary.

**Cause.** The start rate overflowed the link for a whole round trip. That loss lowered the route's rate to about 35 kbit/s, which is under a quarter of the link's. The link then no longer explained the loss, which counted as a policer.

**Fix.** On a route of over 290 ms, a link of 100 to 300 kbit/s explains early loss whatever the route's rate. No seed of the 1,200 starts a trial now.

**Cost.** A policer behind such a link could be left after 5 s instead of 0.6. None of 84 simulated satellite calls behind a policer requested streams later, including 24 on a link of 256 kbit/s.

**Left.** Between such busy hosts, 12% of the calls still freeze, for up to 4.4 s of 60, as they did before. So did 4 of 18 real calls, for up to 6.2 s. That was not traced, and the simulation never reached the 22 s of the real call.

**Tests.** `TestBusyPeersOnASatelliteLinkOf128KbpsDoNotStall`. `TestBusyPeersOnASatelliteLinkOf128KbpsStallOnNoSeed` is expected to fail.

## About 110 kbit/s and less

[The uplink's budget](uplink-budget.md) later fixed this and the freezes at 128 kbit/s.

Below 100 kbit/s the trial remains, since a shaper there leaves little of a call. On a link that is really that slow, it freezes the picture for 23 s of 75 at 80 kbit/s, against none without streams.
A floor of 48 kbit/s, and three rules that end a trial at the stream's first delay or low rate, left 16 to 19 s. At 110 kbit/s and 60 ms, a call with a file in each direction also freezes.

Both the trial and the streams' routes contribute. Cells are mean seconds frozen of 60, on 48 seeds at 60 ms. The rules apply to a slow uplink with over four routes.

| Variant | 80 kbit/s | 110 kbit/s, two files | 110 kbit/s, an upload |
|---|---|---|---|
| None (kept) | 27.2 | 3.9 | 0.04 |
| Spare routes are probed every 4 s | 16.8 | 2.2 | 0.09 |
| And they cannot outrank the leader until it is silent | 17.9 | 1.1 | 0.12 |
| Streams open, but no trial, which would leave no shaper | 24.2 | 2.2 | 0.14 |
| Both rules, and no trial | 10.0 | 0.02 | 0.10 |

The rules were not kept. They remove neither freeze, would delay the takeover from a dead route to 1.5 s, and could hold a field peer on UDP when the expert's streams bypass a policer.

**Tests.** `TestRelayedCallBelow100KbpsDoesNotStall` and `TestRelayedCallAt110KbpsWithAFileInEachDirectionDoesNotStall` are expected to fail.
