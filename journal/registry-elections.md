# Registry elections

## Problem

Losing a leader may stop its shard's writes for 400 ms at p99, yet a busy CPU or sites 40 ms apart must cause no election.
Preliminary kills of real processes gave these write gaps (median / maximum): etcd's defaults 1,220 / 2,869 ms;
hashicorp/raft with a 300-600 ms timeout 636 / 886; etcd's library with 300-600 ms 515 / 1,001; with 150-300 ms 221 / 267.
The library draws its timeouts from `crypto/rand`, so a simulation cannot replay them.

## Decision

Only leaders tick the library. Followers use our timer, which counts ticks rather than wall time, so a paused process
expires nothing. Voters campaign in placement order instead of at random. Virtual time, five nodes, 100 kills each:

| Timeout + stagger + jitter | 2 ms round trip, median / p99 | 40 ms round trip |
|---|---|---|
| 180 + 40 + 20 ms | 199 / 212 ms | 378 / 611 ms |
| 170 + 70 + 15 ms (chosen) | 189 / 201 ms | 359 / 372 ms |

We had guessed that the stagger must exceed the one-way delay. It must exceed the round trip: a remote voter hears the
leader's last message one delay late, and its pre-vote takes another.

- **Starved CPU.** A node that sees its own ticks arrive late assumes the same of the leader, and waits three times that
  delay. Pauses growing to 400 ms on all nodes then cause no election. The price is a slower failover on an overloaded
  machine: a median of 547 ms at a load average of 60-120 on 32 cores. The first version added the delay to the timeout
  and counted the node's own log replay; now delays under 40 ms and replays cost nothing. A leader that is starved alone
  is replaced.
- **Slow disks.** Raft's storage is the in-memory log, and only votes and acknowledgements wait for the sync. A leader
  whose syncs take 500 ms keeps committing through its followers, so its handover can wait 1 s. Nodes decline leadership
  after 250 ms, so a stall of all disks moves nothing. A candidate whose votes arrive late doubles its timeout.
- **Snapshots** run on the node goroutine, and evenly loaded shards fell due together. With 10 shards at 40,000 writes/s
  on a busy machine, the slowest write took 2,307 ms. Limiting a node to one snapshot per 100 ms cut that to 270 ms.
- **Leader discovery.** Every node announces its leaderships to all members with each heartbeat and at each change. That
  is quadratic in nodes, but shares packets with the heartbeats and doubles as the failure detector.

With real processes at 40,000 writes/s on eight idle cores, three runs of 72 leader losses by SIGKILL had medians of
189-192 ms and maxima of 353, 271 and 311 ms.

## Heartbeats of a busy leader

With 40,000 sessions on 12 four-core virtual machines (CPU 70% busy, 2-8% steal), a fault-free minute had 16 election
timeouts and 17 leadership changes, including the balancer's transfers back to the preferred leader. The logs showed:

- Where both sides were logged, the old leader stepped down 3-14 ms before its successor began, so it was handling
  messages. That speaks against one long stall, such as a snapshot.
- A node lost only some of its groups: one kept shard 14 and lost 8 and 20, another lost only the idle topology group.
  A slow-disk handover moves all of them. One lost TCP segment silences one follower, whose pre-vote the others refuse.

Both fit a defect in the code. A heartbeat was due every fifth tick, and a busy node goroutine drops ticks. At 35 ms per
tick, heartbeats are 175 ms apart, and only groups with appends keep their followers. The driver made this worse: its
`select` chose at random among the ticker, the inbox and a completed sync, so one tick could take several iterations.

Heartbeats now follow the driver's clock, and every iteration polls the ticker. Timeouts still count ticks. Leadership
changes in one virtual minute, on an idle shard whose leader alone ticks late:

| Leader's tick period | 25 ms | 40 ms | 80 ms | 150 ms |
|---|---|---|---|---|
| Heartbeat every fifth tick | 0 | 297 | 199 | 7 |
| Heartbeat by the clock (chosen) | 0 | 0 | 0 | 0 |

The simulated write gap after a leader loss is unchanged: 188 / 202 ms at a 2 ms round trip and 359 / 372 ms at 40 ms,
which also leaves no room for a longer timeout. The tick period of the cluster run was not recorded, so the cause there
is an inference, and the ticker poll was not measured by itself. The `leadership changed` log line now includes
`scheduling_lag_ms`. A leader that alone stalls for 120-170 ms or more at once can still be replaced.

The new heartbeat phase exposed a race: a removed node could leave the member list before the next heartbeat announced
its last configuration, and then kept its replica. Leaders now announce each configuration when they apply it.
