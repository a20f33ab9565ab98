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
