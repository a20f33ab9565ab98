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

## Stalled, exited and isolated leaders

On virtual machines, CPU steal stopped a node for 150-260 ms three times in two minutes, and it lost its leaderships each
time. Meanwhile a leader that could send but not receive stopped writes for 830 ms, because the library checks its quorum
only every 400 ms. A longer fixed timeout was no option: two sites 40 ms apart already used 372 of the 400 ms.

- **The pre-vote overlaps the wait.** It still starts at 170 ms, but changes nothing, and the leader's next message cancels
  it. The pre-candidate holds the grants until the rest of a 350 ms budget is three round trips: the vote, the term's first
  entry and the first write. The pre-vote itself measures that round trip, so there is no setting and no estimator.
- **A closed connection skips the wait.** We use the end of the inbound connection, which all followers see together. A
  refused redial is stronger evidence, but comes 50-100 ms later. A wrong report is harmless, since a majority must agree.
- **A leader that hears no majority for 120 ms announces it** and sends no appends or heartbeats. Followers count that time
  as silence. It does not step down, so a short stall of its followers costs no election.
- **Election timers follow the clock**, at most 40 ms a tick. Counting ticks stretched the longer wait to a gap of 561 ms
  when ticks were 15 ms apart. The cap keeps a follower's own pause from counting as its leader's silence.
- **Any packet from the leader's node** restores an idle group's budget until its next heartbeat is due. Otherwise a busy
  node loses the topology group after a stall up to 50 ms shorter than its shards tolerate.

Virtual time, five nodes; write gaps as median / p99 of 600 seeds, stalls in steps of 25 ms with 50 seeds each:

| Case | 2 ms round trip, before | After | 40 ms, before | After |
|---|---|---|---|---|
| Power loss | 188 / 202 ms | 320 / 329 | 359 / 372 | 363 / 372 |
| Process exit | the same | 70 / 82 | the same | 241 / 253 |
| Cannot receive | 830 | 295 / 309 | not measured | 355 / 370 |
| Longest stall with no election, busy | 150 | 300 | 200 | 200 |
| The same, idle | 125 | 250 | 150 | 175 |

Two sites gain almost nothing, and cannot gain much: three round trips and the last message's delay leave 260 ms before any
sync. Real processes at 40,000 writes/s on six cores of a busy machine, three alternating runs:

| Measure | Before | After |
|---|---|---|
| SIGKILL, 48 losses a run, median / maximum ms | 207 / 441, 202 / 339, 207 / 395 | 157 / 210, 172 / 240, 142 / 175 |
| SIGSTOP for 1 s, 75 losses a run | 198 / 281, 199 / 232, 198 / 230 | 340 / 361, 338 / 366, 337 / 358 |
| Stalls of 100, 150, 200, 250, 300 ms with an election | 0, 2, 10, 10, 10 of 10 | 0, 0, 0, 1, 9 of 20 |

The price is 140 ms more after a silent failure. SIGKILL gains less than simulated: in two timed kills the process took 43
and 79 ms to exit, and followers saw the first one's sockets close only then. Some real stalls of 250-300 ms elect, probably
because load inflates the measured round trip.

What we tried and got wrong:

- A budget of 360 ms (992b800) gave 362 / 393 ms for SIGSTOP, too close to the limit. 340 ms gave 334 / 360, but a busy
  simulated leader then lost 18% of its 300 ms stalls.
- Followers first dropped their lease as soon as the leader announced isolation. When three of four stalled for 250 ms, they
  woke to that announcement and to the fourth's pre-vote, and elected it. They now keep the lease for 20 ms more, and the
  leader sends a heartbeat as soon as it hears a majority again.
- With the vote at 320 ms, the third-ranked voter's pre-vote at 310 ms could cross it, if that voter had a longer log: two
  candidates in 1 of 100 seeds. A voter that sees a shorter log now starts its pre-vote at once, and the other yields.
- One simulated gap of 413 ms was an error of the measurement. The shard committed at 371 ms, but two other writes had taken
  both batch slots before the probe. The gap now ends at the first commit of any command proposed after the fault.

The final code passes 12,000 seeds of `TestRandomFaults`, which now also closes connections of running nodes, and 5,000 seeds
of the whole-system simulation.

Needless elections are rarer, not gone. Two fault-free soak runs of 30 minutes, each with all processes on three cores, had
three elections of one group each. The deposed leaders logged scheduling lags of 178-233 ms.

## The write gap of one proposer

Commit 53599be changed `TestWriteGapAfterLeaderLoss` to end a gap at any proposer's commit. That hid a real delay: when
two writes took both batch slots of a new leader, the next waited a whole round trip. With the earlier measure, power
loss with sites 40 ms apart gave a p99 of 413 ms against the promised 400 ms. A third and fourth batch may now start,
one a tick, so bursts still share rounds. The p99 is 380 ms, and the other cases are unchanged.
