# Draining before a relay's queue overflows

This estimator has since been replaced; see [route-estimator.md](route-estimator.md).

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
