# Draining before a relay's queue overflows

This estimator has since been replaced; see [route-estimator.md](route-estimator.md). The last two sections measure its replacement.

## Problem

In `scenarios/relays-nearly-full.yaml`, the five residents with the longest stalls were satellite sessions on each of three
seeds. The delay threshold, about 60 ms at 1.5 Mbit/s, exceeded the relay's 50 ms queue, so senders slowed down only after
drops, and a round trip of 600 ms leaves time for one retransmission.

## Options

Each option gives relayed flows a share of the threshold. The scenario ran once per seed, with 800 sessions, on 32 cores at
a load average of 40-200. Most runs exceeded the generator's lag limit of 50 ms, so small differences mean nothing.

    galewright loadtest scenarios/relays-nearly-full.yaml --scale 0.02 --byte-scale 0.01 --admission-per-s 4000 --skip-peer-sync

| Share with files, without | Seed | Lag p99, ms | Resident stall p99, s | Dropped packets | Relayed video p50, kbit/s |
|---|---|---|---|---|---|
| 1, 1 (before) | 34 | 98 | 5.0 | 17,500 | 816 |
| | 35 | 52 | 2.1 | 13,000 | 959 |
| | 36 | 39 | 4.1 | 13,900 | 934 |
| 0.4, 0.4 | 34 | 86 | 0 | 60 | 410 |
| 0.3, 1 | 34 | 89 | 1.8 | 3,200 | 754 |
| | 35 | 48 | 1.8 | 3,500 | 1,197 |
| 0.3, 0.6 | 35 | 49 | 0 | 1,700 | 1,144 |
| 0.2, 0.35, plus twice the delay noise | 34 | 97 | 1.8 | 3,200 | 890 |
| | 35 | 90 | 1.0 | 1,200 | 932 |
| 0.1, 0.2, plus three times the noise (chosen) | 34 | 91 | 2.0 | 2,700 | 844 |
| | 34 | 35 | 2.0 | 4,300 | 1,012 |
| | 35 | 82 | 1.0 | 1,400 | 893 |
| | 36 | 38 | 0 | 5,000 | 964 |

The data plane's benchmarks, with every path treated as relayed, decided between them (two to four seeds). Without the
noise term, jitter alone starts drains.

| Option | Full relay, dropped | Goodput at 50 ms jitter | Video beside a file at 80 ms jitter, kbit/s |
|---|---|---|---|
| Before | 0.48% | 91% | 1,473 |
| 0.5, 1 | 0.34% | 66% | 706 |
| 0.3, 1 | 0.21% | 16% | 277 |
| 0.3, 1, twice the noise | 0.31% | 80% | 1,390 |
| 0.2, 0.35, twice the noise | 0.20% | 69% | 1,224 |
| Chosen | 0.02% | 74% | 1,342 |

Relayed files also lose on a starved CPU (49% to 35%), beside Reno in a 500 ms queue (8% to 2%), at 200 kbit/s (96% to 87%)
and on the AT&T downlink trace (76% to 73%). Video on an idle relay is unchanged, and the regional flap at 400 sessions has
an excess freeze of 0.83 s at p99, against 0.87 s.

Some satellite residents still stall. The model shows no stall before or after the change, and has no process pauses, so
the bursts that follow such pauses are the likely cause; this is not proven. Dropping by fair share was not tried, because
the scenario format defines a tail-drop queue.

## Drops on relays at half of their limit

In the regional flap at 40,000 sessions, the egress queues dropped up to 9,900 packets/s, roughly 0.4% of that second's
packets, while the busiest relay sent 885 of 2,000 Mbit/s. That series does not count the rate cap. The drops are isolated
spikes, which also occur before the flap and a minute after it. That suggests process pauses: the backlog of a pause
reaches the queue at once, and at 44% load it exceeds 50 ms after a pause of 115 ms.

Stopping one relay at about 30% load for 100, 200 and 400 ms dropped 0, 58 and 1,252 packets; the flap in that run dropped
none. Pauses were not recorded in the large run. The limit stays: admitting such a backlog would lengthen the queue.

## The route estimator on nearly full relays

The route estimator misses the goal of no resident stall at p99, and no fix was adopted. A pass of f8f2e44 at scale 0.015
suggested a later regression, but that commit misses too at scale 0.02. The p1 fresh ratio of 99.3% was measured with the
earlier estimator. Each row is one run of the command above with seed 34, and a generator lag under 4 ms at p99.

| Build | Scale | Resident stall p99, max, s | Fresh ratio p1 | Residents that stalled | Relayed video p50, kbit/s |
|---|---|---|---|---|---|
| f8f2e44 | 0.02 | 1.44, 2.1 | 93.8% | 8 of 203 | 983 |
| | 0.02 | 1.12, 16.2 | 89.8% | 7 of 203 | 934 |
| 2135a77 | 0.02 | 1.02, 2.3 | 91.2% | 5 of 203 | 963 |
| | 0.02 | 1.02, 2.0 | 86.9% | 3 of 203 | 947 |
| | 0.015 | 1.03, 1.1 | 96.9% | 2 of 143 | 914 |
| 2135a77 with options A and B | 0.02 | 1.10, 12.1 | 92.4% | 6 of 203 | 952 |

In the second run of 2135a77, the relays sent 97% of their limit before the move, and dropped packets in most seconds
after it. All three stalled residents were satellite sessions. Two stalled within 2 s of the move, during the first
drops, which is too early for any response to loss. The stalls of 12 s and 16 s were not examined.

The likely cause is that of the first section. The route estimator has no lower threshold for relayed flows: about 40 ms
plus the jitter allowance exceeds the relay's 50 ms queue until drops lower it. At a round trip of 600 ms, a loss that
parity does not cover then takes most of the stall timeout to repair.

The options apply to relayed routes only. They ran in a temporary variant of `BenchmarkRelay`: 107 sessions on 124 Mbit/s,
with reports crossing the relay too. The last three columns describe its eight sessions on two shared GEO uplinks.

| Option | Seeds | Dropped | Sessions that stalled | Fresh ratio | Video, kbit/s |
|---|---|---|---|---|---|
| Unchanged (chosen) | 14 | 0.84% | 8 of 112 | 97.1% | 384 |
| A: the jitter allowance of a drain shrinks with `depthScale` | 14 | 0.70% | 7 of 112 | 96.7% | 383 |
| B: parity of 30 times the loss that comes with a queue, up to 25% | 14 | 0.84% | 1 of 112 | 95.2% | 357 |
| At least 20% parity from a round trip of 250 ms | 14 | 0.87% | 0 of 112 | 94.5% | 340 |
| 100% parity for keyframes and resent fragments above 1% loss | 14 | 0.85% | 6 of 112 | 96.8% | 382 |
| Parity of at least 0.3 times (1 - `depthScale`) | 6 | 0.84% | 3 of 48 | 96.8% | 383 |
| Three times `overflowStep` | 6 | 0.75% | 2 of 48 | 89.7% | 342 |
| Half the threshold | 6 | 0.75% | 0 of 48 | 95.0% | 308 |

A and B together did not help in the real run. The two options without stalls also apply to idle relays, and had no real
run. Half the threshold lowers the video of an unshared GEO uplink from 712 to 409 kbit/s. The 20% parity costs that
session 3%, and shared ones 11-14%, so it is the next to try.

`BenchmarkRelay/full` drops 1.21% at 2135a77, against a target of 1%, and 0.99% with A (12 seeds). On 36 seeds it drops 1.14%
at f8f2e44, 0.91% before 07d78e5 and 1.28% at it. That commit stopped leaving 20% of the rate free beside video on shared
routes. Reverting only that gives 1.04%, but full sites need it; see [route-estimator.md](route-estimator.md#what-failed).

## Fast flows yield to a full relay

Half the threshold had failed because it also applied to slow flows and idle relays. A fast flow costs the relay most, and
loses least by yielding. `BenchmarkRelay/full`, 12 seeds; each row includes the first two.

| Option | Dropped | Video, kbit/s |
|---|---|---|
| Slow growth near the last shared rate ([file-share.md](file-share.md)); 1.22% and 911 before | 0.76% | 1,010 |
| A threshold bounded by the peak delay ([route-estimator.md](route-estimator.md#short-queues)) | 1.00% | 993 |
| A relayed flow that shares a queue scales its threshold by 500 kbit/s over its rate | 0.36% | 1,022 |
| By the square of that (kept) | 0.18% | 1,036 |

That met every goal of the scenario, but was wrong. A byte-scaled load test delivers each burst as one datagram, as Wi-Fi
aggregation does, so every queue looks shared. A file on an *idle* relay fell from 5.6 to 1.6 Mbit/s. No virtual-time
benchmark showed it; `Relay/batched` now does. The relay's queue has a better signature: it also delays the reports.
Real runs of the scenario's 320 relayed and moved sessions:

| The lower threshold applies | Resident stall p99, s | Dropped | File on an idle relay, of direct |
|---|---|---|---|
| To any shared queue; one seed | 0 | 0.01% | 31-46% |
| While the reports queue too; two seeds | 1.01, 1.03 | 0.2% | 95-100% |
| For 30 s after both directions have queued for at most 60 ms (chosen); three seeds | 0, 0, 0 | 0.04-0.07% | 97-100% |
