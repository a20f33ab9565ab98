# The estimator of a route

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
