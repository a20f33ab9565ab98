# Webhooks from a replicated outbox

## Problem

An application files an inspection when its transfer completes, and closes a job when its session ends. The shard
leader had an event callback, but a new leader treats everything committed before its election as already published.
An event that was committed, or still being retried, when its leader died was gone. Reading `leader.addSession` showed it.

## Options

Only the last was built. The figures for the others are calculated.

| Option | Survives a failover | Cost |
|---|---|---|
| Retry from the callback, in memory | No | None |
| A new leader resends for every retained session | Only within the 1 h retention and the 4,096 kept transfers | With 30-minute calls, about 3,300 duplicate `ended` events per shard and election, planned handovers included |
| A delivered-version mark on each session | Only if it also blocks deletion and pruning | Loses a degradation that was followed by a recovery |
| A queue on each node's disk | Not when the node is lost, nor between commit and enqueue | A second store |
| An outbox in each shard's state machine | Yes | Under 1 KiB per pending event; at most 10 acknowledgement commands a second per shard |

The command carries `record_events`, so replicas with different settings cannot diverge, and a cluster without webhooks
stores nothing. An acknowledgement lists sequences instead of advancing a cursor: with a cursor, one event that the
endpoint rejects would keep all later ones in the outbox, to be resent after each election. For the same reason delivery
is unordered, and events carry a sequence.

A full outbox evicts its oldest event. Refusing commands instead would let a customer's endpoint stop recoveries.

## Findings

- The expiry sweep ended sessions in map order. That was harmless until ending a session took a sequence number, when
  it would have given each replica different event IDs. The sweep now sorts first.
- The first eviction metric was a gauge of the led shards' totals, which jumps whenever a leader moves. It is now a
  counter of the increases that a node sees while it leads. It misses evictions within 100 ms of a leader change.
- `BenchmarkEventBurstWithNodeFailure` ends 8,000 sessions on 12 nodes and stops one node halfway. All 8,000 events
  arrived in each of three runs, in 2.2, 2.5 and 4.0 s, with 14, 38 and 5 duplicates (4 threads, oversubscribed machine).
