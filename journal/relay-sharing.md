# Sharing a full relay

## Problem

On a relay that was full of file transfers, the slowest file got a third to a half of the median rate. Direct transfers
over the same links got about 0.9 of it. The goal is 0.7.

## Cause

    galewright loadtest bench/relay/shared-files.yaml

The scenario relays 90 equal sessions through three relays. Three guesses were wrong:

| Guess | Measurement |
|---|---|
| The rate caps of late paths are lower | Every cap was at least 9 Mbit/s, far above any file's rate |
| Placement is uneven | The relays had 30 sessions each |
| Tail drop hits some flows more | The relays dropped nothing |

The cause was the single FIFO. Senders yield to queueing delay, and in one queue all of them see the same delay. Nothing then
tells a fast flow to yield more than a slow one, so the rates stay wherever the start left them.

## Options

The figure is the slowest file's rate as a share of the median, one for each run. "Just full" has relays of 150 Mbit/s, which
the sessions barely fill.

| Queue | Full | Just full |
|---|---|---|
| One FIFO (before) | 0.57, 0.35, 0.56 | 0.48, 0.20, 0.39 |
| Start-time fair queueing, first version of the scenario | 0.87, 0.88, 0.84 | 0.64, 0.71, 0.68 |
| The same with the final scenario (chosen) | 0.77, 0.85, 0.73 | 0.76, 0.82, 0.695 |
| The same after the rate controller changed | 0.71 | 0.88 |

With a queue for each flow, only a flow above the equal share sees delay. The slowest video rose from 1.0-1.2 to
1.4-1.5 Mbit/s. The p90 frame delay on a full relay rose by 15-25 ms. The queue still holds 50 ms in all, drops from the longest flow,
and sends no packet that has waited for more than 100 ms. Below the egress limit nothing is queued, and the CPU use is the same.

The margin over 0.7 is small, and what remains is the senders' own convergence. Stricter rate caps were not tried, because they
would leave a relay idle whenever some of its flows are limited by their links.

## Expired packets used up their flow's share

With the fair queue, cellular residents of `relays-nearly-full.yaml` stalled for 1 to 2.3 s, although their rates hardly fell. The rate
controller was suspected first, and its traces showed nothing wrong. The queue charged a flow for a packet that it then dropped as older
than 100 ms. The next packet therefore waited a whole turn and expired too. In a unit test, a flow at twice its share delivered 21 packets
instead of 200. Expired packets are now free. Each figure is one run at scale 0.02 and byte scale 0.01; the first one before the
change had the scenario's admission rate, and the others ten times that.

| Seed | Residents' p99 stall, s: before; after | Their p1 of fresh frames | Relayed video p50, kbit/s |
|---|---|---|---|
| 34 | 1.21; 1.07 | 91.2%; 98.0% | 935; 977 |
| 35 | 2.33; 1.50 | 93.2%; 96.2% | 939; 971 |

Four later runs on a busy machine (seeds 34 to 37) had 1, 5, 1 and 1 stalled residents of about 200, so three met the goal at p99. The second had a generator lag of
16 ms at p99. The two stalls that were examined were on terrestrial links, and packets kept arriving during both. One of those sessions had lost 16% of its video packets in 3 s, so the likely
cause is that the relay also drops a fast flow's repairs. The data plane's tests had modelled the relay as one FIFO. With a queue for each flow they drop 0.2% instead of 0.8%,
and show no stall, so they do not reproduce this.
