# Bandwidth estimator

This estimator has since been replaced; see [route-estimator.md](route-estimator.md).

## Problem

Stock congestion control reads random loss as congestion and gets 2-9% of a lossy link. Chromium carries
its old rate onto a new path (14 times the capacity) and needs 27-29 s to follow a tenfold rise. A sender
that is told the capacity gets 83-88%. We need that without being told, for video and files together,
while up to eight sessions share an uplink.

All figures below come from the virtual-time benchmarks in `internal/engine/dataplane`: means of 2 to 10
seeds, with 40 header bytes a packet, which makes 94.9% the ceiling without loss.

## Designs considered but not built

- A bottleneck-rate probe such as BBR keeps up to a round trip of queue when flows compete. That is 600 ms
  on a satellite, and one video retransmission on top makes the frame stale.
- A controller that holds a target delay never empties the queue, so a late flow takes the queue for part of
  the route. After a flap every flow is late.

We chose to grow until a delay threshold and then drain completely.

## First version against the final one

| Case | First | Final |
|---|---|---|
| 20 Mbit/s 1%, 10 Mbit/s 600 ms, 5 Mbit/s 5% | 94, 89, 90% | 94, 88, 90% |
| Queue of 10 ms: packets dropped, goodput | 98%, 38% | 3.6%, 94% |
| Jitter of 100 ms | 19% | 78% |
| AT&T up, AT&T down, Verizon up, Starlink | 29, 39, 54, 64% | 69, 71, 82, 85% |
| Verizon down, T-Mobile up and down (in no parameter sweep) | 57, 78, 67% | 80, 88, 86% |
| Jain's index of eight flows: cellular, satellite | 0.85, 0.71 | 0.96, 1.00 |
| Busiest second after a move to 0.5 Mbit/s at 600 ms | 1.34x | 1.17x |
| Share beside a Reno flow, queue of 30, 100, 500 ms | 48, 37, 23% | 86, 11, 8% |

The last row got worse. The first version competed because it mistook the other flow's queue for route
delay, which is also what left a standing queue of 48 ms among its own kind.

## Loss

| Rule for learning the random loss ratio | Result |
|---|---|
| From every round without queueing delay | A 10 ms queue shows no delay, so the ratio climbed with the rate: 98% dropped |
| Only from the round after a decrease | 3.9% dropped |
| Only if loss survives three decreases and 1.5 s; then restore the rate (chosen) | 3.7% dropped; 65% instead of 64% goodput at 30% loss |

We guessed that flows arriving on a full relay were learning its loss as random, and built the third rule for
that. It changed 29% dropped to 28%. A time series showed the real causes: all flows accelerated together,
and a frame whose last packet is dropped produces no report. We kept the rule because its verdict rests on
more packets. With an access link added to the model in front of the relay (100 sessions that want over
twice its capacity, 50 ms of queue, no caps):

| Change, each alone | Dropped |
|---|---|
| None | 6.8% |
| Count a frame's own serialization as queueing | 3.8% |
| Scale the threshold to a fifth, not a third, once the queue has overflowed | 4.7% |
| The same, with slower growth and a longer memory | 3.3% |

The final 4.4% misses the target of 1%. A new flow has to overflow a shallow queue once to learn its depth.
We did not go further, because a threshold below the jitter starves a cellular flow after one false verdict.
A looser test for excessive loss cost 11 points on one trace. Tighter caps in relay grants are the next lever.

## Delay

| Question | Options | Chosen |
|---|---|---|
| Drain time, in loop delays | 1.5: Jain 0.81, standing queue 63 ms. 1: 0.99, 4 ms. 0.7: 0.99, 3 ms, 1-3 points less goodput | 1 |
| Discount for a frame's serialization; file rate beside three videos | Half: 152 kbit/s. None: 245, and frames 56 ms earlier at p95 | Only the part above 70 ms, for keyframes and low frame rates |
| Base delay at 50 ms of jitter | Lowest sample: 64%. Lowest smoothed sample: 74%. Smoother still: 75%, but Jain 0.91 | Smoothed by half |
| Raise the base when a drain has no effect | Never: 2% beside Reno in a deep queue. At 0.4 of the rate: 7%. At 0.7: relay drops triple | 0.4 |

## Fluctuating links

| Option | AT&T down, up, Verizon up | Cost |
|---|---|---|
| No margin | 49, 37, 67% | |
| Threshold raised by measured delay noise | 57, 55, 72% | |
| And growth that fills this margin | 64, 63, 76% | Fresh frames beside a file fall from 88% to 77%; four videos on a steady link reach 687 ms at p95 |
| Only without video, larger and faster | 75, 71, 85% | Slow flows take their own oscillation for noise: 718 ms of queue |
| And ignore changes that continue a trend (chosen) | 71, 69, 82% | 201 ms |

Returning quickly to the recent mean rate after a fade adds 2 points. Two ideas gained nothing for a
satellite site that recovers on new paths (96% fresh frames): a start rate of 320 kbit/s (94%), and bounding
growth by the send rate (96%, and 1-4 points less on the traces).

## Dividing the rate

Strict priority would leave a file about 800 kbit/s on a 4 Mbit/s uplink with two videos. Giving video
priority only up to 70% of its maximum yields 1,117 kbit/s for the file and 1,299 for each video on average. The
30% minimum share completes a chunk in under 5 s when four sessions share 2 Mbit/s.

## On a running cluster

One run of each version, side by side: the regional flap with 400 sessions at a byte scale of 0.05.

| Measure | First | Final |
|---|---|---|
| Fresh frames of unaffected sessions, p1 | 0.79 | 0.97 |
| Healthy share of affected sessions, p1 | 0.87 | 0.98 |
| Save gap, p99 | 8.1 s | 4.2 s |
| Saved rate, p50 | 1,087 kbit/s | 1,789 kbit/s |

The worst remaining freezes were at satellite sites with four sessions that moved to a relay together. Their
joint growth queued 350 ms, parity was off on the new path, and one retransmission then made frames stale.
With 240 such sessions, one run each:

| Option | Excess freeze, p90 | p99 |
|---|---|---|
| Before | 2.0 s | 4.2 s |
| A new route reports 1% loss, which turns parity on | 1.9 s | 2.4 s |
| And video grows half as far ahead above a round trip of 400 ms (chosen) | 1.0 s | 2.1 s |

The tables in the earlier sections precede these two changes.

## Pauses and a starved CPU

On an overloaded machine, loopback transfers fell to 0.04-2 Mbit/s. We guessed that scheduling delay was read as a
queue. It is, but a trace at a load of 145 on 32 cores showed that the harm came afterwards, in three ways. The model
(`BenchmarkChange/starvation`) suspends the process, or only its packet processing, for 30 ms on average.

| Change, each alone | Starved | AT&T down, up |
|---|---|---|
| None | 27% | 72, 70% |
| A delay that was observed raises the assumed queue depth. Before, an overflow after a pause cut the threshold to 7-14 ms, below the noise, for minutes | 35% | 73, 70% |
| A drain is undone if its backlog passed at 1.3 times the sending rate. Before, each pause lowered the delivery rate at which the drain ended | 29% | 74, 75% |
| A late timer is made up for 100 ms, not 10 ms | 38% | 72, 70% |
| All three | 48% | 74, 75% |

Undoing drains costs video about one point of fresh frames on those traces, and raises its bitrate by 4-9%.

## Noise margin, again

| Steady share, gain | Jain, eight cellular flows | 100 ms of jitter |
|---|---|---|
| 0.16, 12 | 0.91; 0.78 on one seed | 78% |
| 0.25, 20 | 1.00 | 48% |
| 0.2, 20 (chosen) | 1.00 | 74% |

The fastest flow has the lowest threshold, so it alone took 20 ms of jitter for a fluctuating link and grew further.

## A Reno flow on a queue of 30 ms

An overflow counted as a sign of a shallow queue only above 25 ms of delay, which the first packet of a burst rarely
saw. The bound is now 4 ms plus three times the noise. Reno's share rose from 10% to 56%, and ours fell from 85% to 36%.
Against a real stock data channel, 29% is left to it. In a deep queue we still yield nearly 90%.

## Full relays, again

A time series showed that most loss fell in two seconds: newcomers met a full queue, saw no rise in delay, and doubled
their rates until 45% was dropped. With grants in the model, over 20 s and (60 s) after the move:

| Option | Dropped |
|---|---|
| A fair-share cap in the grant | 5.3% (2.5%) |
| And drain on any loss beside a queue of 20 ms | 4.7% |
| And shrink the threshold by the loss that coincides with a queue | 4.0% |
| And start with the slowest growth if the grant shows no headroom | 0.37% (0.86%) |
| The last two together (chosen) | 0.43% (0.43%) |
| A relay queue of 250 ms, without grants | 0%; rejected, because the scenario format defines 50 ms |

A newcomer on a full relay now grows by about 7% a second. The model suggested that this was enough, but
`scenarios/relays-nearly-full.yaml` at 400 sessions still dropped about 1.5% on two seeds. Shrinking the threshold by 3% per
excess loss gave 1.2 and 1.1%, and by 10% (chosen) 1.1 and 0.8%. These runs had 75-100 ms of generator lag. On relayed
paths with an idle relay the rule costs at most 3 points of goodput. On a quiet machine, 800 sessions lost 0.4-0.5%.
Some residents still stall for 2-3 s. In the one run examined, the worst had the session numbers of the satellite group,
where a dropped burst needs a retransmission.
