# The estimator of a route

This estimator has since been replaced; see [small-controller.md](small-controller.md). Its measure of capacity remains.

## Problem

The [earlier estimator](bandwidth-estimator.md) had 91 constants, saw one arrival for each frame, and needed the engine's
verdict to survive a [full site](congestion-collapse.md). Reports now carry the arrival of every packet, which allows a direct
measure of capacity: bytes divided by busy time. The replacement began with 49 constants. The whole data plane had as many as the
code that it replaces, 145 against 143, because ranking, MTU search and probing are new.

Figures are means of 6 to 12 seeds of the virtual-time benchmarks in `internal/peer/engine/dataplane`.

## Alone or shared

Busy-time capacity is right for a flow that is alone, and follows a fade within a round trip. On a shared link every flow
sees the whole link in its own bursts, and all overshoot. The spacing inside a burst tells the cases apart: if it is much
shorter than the mean wait, the packets wait for others.

| A queue lowers the limit | File on AT&T: down, up | Eight flows on GEO: Jain, p95 queue | On cellular |
|---|---|---|---|
| Never | 76%, 79% | 0.90, 1,139 ms | 0.94, 428 ms |
| Always | 53%, 48% | 1.00, 228 ms | 1.00, 125 ms |
| Only if it is shared (chosen) | 73%, 78% | 1.00, 228 ms | 1.00, 123 ms |

A limit that decayed over 1 s in both cases dropped 11-14% of a full relay's packets. The chosen rule drops 1.2%, still
above the target of 1%.

## Jitter

An allowance taken from the noise of the forward delay feeds on the flows' own oscillation, and was still too small for
100 ms of jitter (33% goodput). The noise of the reports' delay cannot be caused by our traffic, and gives 90%.

## A loss-based flow

Cells give our share beside Reno, which takes nearly all the rest.

| Option | Queue of 30 ms | 100 ms | 500 ms | Goodput after a delay step of 150 ms |
|---|---|---|---|---|
| Always drain | 26% | 5% | 2% | 39% |
| Accept a queue that a drain leaves flat; raise the threshold from the second time | 25% | 24% | 9% | 83% |
| Raise it from the first time, to at most 250 ms (chosen) | 26% | 36% | 17% | 85% |

A quarter of a 500 ms queue needs a threshold that would make video late whenever the verdict is wrong, so we stopped
there. Beside a real stock data channel, one run of `bench/bandwidth` kept 40%, 34% and 10%, and left 48%, 57% and 82%.

## Shared satellite sites

At 10,000 sessions the whole tail of the regional flap, up to 19 s, came from sites where three or four sessions share
2 Mbit/s. The same sites on virtual time showed three causes. With all three fixed, the worst of 336 affected sessions has 0.56 s.

1. A restarted route kept the queue measured before the outage, and drained to its "delivery rate", which was a few probes.
   It then needed 10 s to grow back from 29 kbit/s.
2. All flows restarted at the fastest growth and queued 400 ms. Fast growth now ends below the last shared rate.
3. The slowest flows drained as hard as those that had built the queue, and fell below half of their frame rate.

## A fast link that pauses

A file reached 56-62% of the Starlink trace in real runs, against 84% with the earlier estimator. Virtual time reproduces it
once the link has the same jitter, loss and queue (`RecordedFile/starlink-lossy`). The queue holds about 80 ms, so the
handover every 15 s overflows it. That loss cut the limit to 65% and the threshold to as little as 15%, which takes a minute
to recover. The target queue was then below the jitter, which a fast route counts as busy time, so the rate hardly grew.

All options apply only while a route carries nothing but files. The figures are from 6 seeds, or 2 where marked.

| Option | Goodput | Side effect |
|---|---|---|
| None | 57% | |
| Keep the threshold above a quarter of the peak queue | 63% (2) | |
| Add the mean delay above the standing queue to the target | 65% (2) | With A, p95 queue of 62 ms instead of 39 at 20 Mbit/s |
| Restore the threshold within 20,000 packets | 73% (2) | With A, twice the drops in a queue of 10 ms |
| A: ignore the loss of a pause, at most once a second | 72% | |
| A and B: add more of the jitter to the target as the threshold falls | 80% | p95 queue of 126 ms instead of 110 at 100 ms of jitter |
| A, B, and only cut the limit to the delivery rate if an unshared queue overflows | 85% | A policer drops 10.6% instead of 8.7% |
| The same, if that queue exceeds 50 ms (chosen) | 84%; 81% on 12 seeds | Beside Reno, 43% instead of 35% at 100 ms, and 16% instead of 18% at 500 ms |

## What failed

- Scaling growth down after every excessive loss left GEO at 9.5% burst loss growing by 1% a second. Undoing all of it after
  a verdict of random loss made bursts collide again behind a policer. Growth and burst size now have separate scales.
- Leaving 20% of the rate free beside video helps on a fluctuating link. On a shared one, files took that room in every
  cycle: 91% fresh frames at a full site, against 97%.
- A window of one round trip plus 80 ms lowered the goodput at 30% loss from 44% to 20%.
- Unlimited growth for a file that seems alone gained nothing reliable on the traces, and lowered Jain's index to 0.83.

One real run on the traces gave 70% and 73% on AT&T, 89% and 86% on T-Mobile, 81% and 82% on Verizon, and 84.5% on Starlink.
AT&T misses the target of 78%, and none of the options for pauses reached it on virtual time.

## Fading links

Timelines of a file on AT&T showed two faults. A revived route without media waited for a confirmation that no packet
requested. And one pause before the first packet of a burst made the queue look shared, which cut the limit to 65%.
Cells give the goodput of `RecordedFile/att.*-lossy`, then `RecordedSharing/att`. Rows after the second include it.

| Option | Down, up | Three files, Jain | Fresh frames beside another session's file |
|---|---|---|---|
| Before | 68%, 70% | | |
| Three packets leave without confirmation | 70%, 70% | 0.95 | 71% |
| A link with gaps inside bursts is never shared | 77%, 76% | 0.81 | 52% |
| It is shared below 70% of the link, over 200 backlogged packets | 77%, 76% | 0.86 | 66% |
| Below 85%, over 600 (kept) | 76%, 76% | 0.99 | 71% |
| And a file that is alone does not drain below its threshold (kept) | 79%, 81% | 0.99 | 76% |
| And 8 instead of 5 times the noise in the threshold (kept) | 82%, 86% | | |

The last row raises the median queue from 115 and 214 ms to 181 and 328 ms. A floor for the capacity at a share of its
10 s mean gained nothing at the same queue. Judging sharing over at least 150 ms, instead of 30 packets, and counting a run
of losses once, together took a relayed file on 20 Mbit/s from 77% to 84%.

## Short queues

Twelve calls in a queue of 70 ms ended between 130 and 1,500 kbit/s. Each flow lowered its threshold by its own losses, so
the losers yielded for good. Loss is now attributed by the delay of the packet before it, and the peak delay, which all
flows see alike, bounds the threshold from below.

| Option | Fresh frames: 12 calls in 70 ms | 4 calls behind a policer |
|---|---|---|
| Before | 86% | 89% |
| Each lost packet lowers the threshold by 10%, to at least the peak over 200 ms | 95% | 99% |
| A run of losses counts once, by 25%, because random runs lowered it on deep queues | 91% | 100% |
| By 50%, to at least the peak over 300 ms (chosen) | 94% | 99% |

A temporary sweep of random sites (1 to 8 calls, 450 to 3,000 kbit/s each, queues of 30 to 1,000 ms, round trips of 30 to
620 ms, up to 60 ms of jitter) found collapses with up to 50% loss. One flow's lower rate does not reduce a shared
overflow, so each took it for random loss. That verdict is now refused if loss is concentrated on a full queue, which
lowered the mean stall at 30 ms from 0.57 to 0.42 s, or while the base delay includes a foreign queue. Capping random loss at
6% on any short shared queue did not help, and cost files 13% on lossy links. Nine of 900 sites still stall for over
10 of 45 s, against 24 at 30ef961; all nine have queues of at most 14 kB.

After 15% loss in its first seconds, a route of 600 ms grew by 2% a second. Recovering ten times faster after 1.5 s without
loss raised its goodput from 47% to 56%, but lowered the twelve calls to 88%, so faster recovery applies only to unshared links.

## Competing again

A drain beside Reno lasted up to 8 s, because its queue stayed just below `minForeignQueue`, or because the loss of its slow
start was remembered. Cells give our share of 10 Mbit/s, and the mean stall of six calls beside an upload in a queue of 70 ms.

| Option | 30 ms | 100 ms | 500 ms | Stall, s |
|---|---|---|---|---|
| After the changes above | 12% | 46% | 17% | 0.05 |
| Compete below 45% of the link, from a threshold of 100 ms | 12% | 31% | 19% | |
| And end a drain without effect at 70% of the rate | 12% | 31% | 24% | |
| And accept short queues too | 33% | 38% | 26% | 1.5 |
| Only those within a third of their length; 40%, 140 ms, and growth of 15% (chosen, for files only) | 27% | 35% | 30% | 0.05 |

Applied to media, the fourth row left twelve calls in a short queue with 72% fresh frames. Thresholds above 250 ms gained
nothing at 500 ms. At 3 Mbit/s we keep 17%, 34% and 19% in queues of 60, 200 and 1,000 ms.
A site's flows went on competing with each other after Reno had ended: 286 ms of queue at p95, against 104 ms now that an empty
queue ends the competition. A call beside Reno in 500 ms has 87% fresh frames instead of 77% if only new loss interrupts the verdict.

## Smaller changes

| Change | Before | After | Cost |
|---|---|---|---|
| TCP retransmissions are removed from the arrival times: fresh frames on GEO (`BenchmarkStream`) | 84% | 99% | The longest gap after a fall to 500 kbit/s is 2.9 s, not 2.0 |
| Up to 90% of the jitter is idle time between bursts: video on GEO with 100 ms, kbit/s | 1,170 | 1,670 | 179 ms of frame delay, not 127; 1.8 s of freeze after a fall to 600 kbit/s, not 0.6. With 80%: 1,520; with 100%: 1,720 and 258 ms |
| `messageScale` of 0.2, not 0.4: p95 message delay at 800 kbit/s | 65 ms | 51 ms | None measured |

A p95 message delay of 150-170 ms at a round trip of 600 ms was no queue. Each loss holds up the ordered messages of a round
trip, so two losses in 20 s exceed 5%. Small messages are now sent twice on such routes.

Three ideas were dropped:

- When 4 Mbit/s fall to 0.5, a second capacity meter of 30 ms lowered the peak queue from 1.28 to 1.14 s, but not the stall.
  0.95 s of that queue leave before any report can show the fall.
- Half the queue for a file beside video lowered the added frame delay only on GEO, from 60 to 43 ms, and did not shorten that stall on cellular.
- Ordinary growth up to 85% of the last shared rate gained 3% on a link that delivers in batches, and cost calls in a short queue 2 points of fresh frames.

## Found late

- Eight files on a cellular link reached a Jain's index of only 0.86 in one real run. Their ordinary drains can pass the
  shortened test for a foreign queue, which therefore applies only above 1 Mbit/s. That lowered the model's p95 queue at 35 ms
  of jitter from 187 to 113 ms, and three real runs then gave 0.98-0.99. The low run itself was not reproduced.
- In two of 12,000 simulation seeds, a file nearly stopped. A satellite route had inherited a round trip of 20 ms, so both peers
  found it overdue and returned its reports on another route. It was never measured. Such reports now raise the assumption.
