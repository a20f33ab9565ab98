# A paused generator makes a run invalid

One of three runs of `regional-flap.yaml` at scale 0.04 reported 1,919 violations of invariant 5 and counted as valid.
Validity used only the p99 of the timers' lag. A paused process takes no samples, so a pause hardly moves a percentile.

We stopped each part of a run alone with `SIGSTOP`: 100 sessions, no faults, the previous release, one run each.

| Stopped | Violations of invariant 5 | p99 lag (ms) | Longest lag (ms) |
|---|---|---|---|
| Nothing | 0 | 2.8 | 7 |
| Every process, 3 s | 200 | 3.3 | 3,005 |
| The worker, 3 s | 200 | 2.8 | 3,002 |
| The worker, 1.5 s, 0.8 s, 0.3 s | 0, 0, 0 | 3 | 1,504, 804, 302 |
| All nodes, 3 s | 0 | 118 | 143 |
| The coordinator, 3 s | 0 | 3 | 15 |
| Nothing, but each sync of every peer takes 3 s | 0 | 2.8 | 9 |

Of these causes only a paused worker gives the pattern, and its longest lag measures the pause to 5 ms. The original run
was not repeated, so its cause is inferred. A run is now invalid if any worker's longest lag exceeds 500 ms. An idle session
tolerates 1.5 s, but one that is already in a stall has less than 1 s left before the 2 s deadline.

With the new limit and the new engine, the paused worker gives the same 200 violations and exit code 3.

We first blamed other programs for the lag in the run with stopped nodes. It repeats: a worker at 60% of a core saturates for
about 1.5 s when the nodes resume, presumably on their backlog, and lags by 0.6 to 1.1 s with the new engine. That run is
rightly invalid, so scenarios that pause many nodes need more workers.

We rejected excusing only the paused interval in the checker: a pause also fills queues and starts attempts, which spoils the
measurements after it.
