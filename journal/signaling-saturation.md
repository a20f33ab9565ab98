# A signaling node that is short of CPU

With [400,000 sessions on 48 cores](signaling-cost.md#400000-sessions), the p99 recovery took 5.5 s, and 17.5 s with four nodes killed.
The target is 1 s, and [a second run](#the-second-run-of-400000-sessions) missed it too. Only the first change below has a measured gain.

| Change | Reason | Gain by itself |
|---|---|---|
| A follower encodes a session that has had no command for 10 s (ce8701b) | The collector traced every decoded session, and each snapshot encoded it again | 418 bytes instead of 1,818. A snapshot of 4,000 takes 1.0-1.8 ms instead of 6.4-14.7 |
| A new leader loads 256 sessions a tick, and any other at its first message (ce8701b) | Loading all at once blocked Raft for about 200 ms, which exceeds the election timeout | The longest call for 4,166 sessions takes 11-16 ms (`BenchmarkLeaderLoading`) |
| Forwards and deliveries share one connection to each node (0f559b9) | Each had its own writes | Not measured |
| Above 70% of its threads' CPU time, a node with 500 sockets batches these writes and its Raft rounds at 50 ms (0f559b9) | Among many nodes, nearly every urgent message had its own write | Not measured. It adds up to 50 ms to each of a request's three steps |

The first row is three runs of `BenchmarkFollowerSnapshot` on a shared machine.

## One node's share

Six nodes carried 50,000 protocol-level sessions with TLS, which gives each its share of 400,000. They had these changes, but not the shared TLS
buffers or the handshake time slices. Each ran on a three-core virtual machine and was pinned to one core after the joins. The network tunnel's
CPU is not counted. This is one run without a baseline. It has 5 mesh neighbors instead of 47, so it cannot be compared with the large run.

| Phase | Cores a node: mean (range) | Latency: p50, p99 |
|---|---|---|
| Steady, with 740 MB a node | 0.35 (0.27-0.45), or 42 µs a session-second | Save: 113 ms, 842 ms |
| A fifth of the sessions flap | 0.60 (0.56-0.65) | Recovery: 207 ms, 570 ms |

Two nodes shed load after the flap. A second flap with one node killed was invalid, because five nodes cannot hold 100,000 sockets.

The steady profile has 47% in the peers' sockets, 24% in Raft and the shard leaders, 13% in the mesh and its handlers, and 6% in background
collection. The roofline of 19 µs for sockets and TLS is thus about half of the cost, and the registry's `Apply` is 4 µs.

A recovery adds about 1.3 ms of CPU, of which the handshake is 0.6 ms. When four of 48 nodes fail, each survivor takes 1,500 sockets, which is
0.9 s of handshakes alone. With 0.4 core spare in a flap that lasts over 2 s, so a p99 of 1 s needs cheaper handshakes, or priority for stalled sessions.

## Elections without a fault

That run had four elections in 55 s. I suspected mark assists, and then Pebble's compactions. Both guesses were wrong. A flight recorder
saved an execution trace whenever two ticks were over 130 ms apart. In three of the five traces that I read in detail, the node goroutine was taking
a snapshot: 50 to 70 ms of CPU time, mostly cache misses in decoded sessions. The runtime preempts it every 20 ms, and each time it waits
45 to 200 ms behind the collector, the socket loop and handshakes. So one step lasted 230 to 575 ms, without a heartbeat. In the others it waited once, after a preemption or for the relay pool's mutex.

| Change | Gain by itself |
|---|---|
| After 40 ms without a tick, a timer repeats the node's announcements and heartbeats, for at most 1 s (ad9b590) | A leader whose node goroutine is blocked keeps its shards for over 1 s instead of 0.27 s. A paused or dead process sends nothing, so its failover is as before |
| A snapshot's sessions are encoded in slices of 128 kB, one a tick. The snapshot encodes only those that have had a command since (15efd92) | The uninterruptible call takes 1.5-2.1 ms instead of 6.2-6.4, and all calls 8-9 ms (`BenchmarkLeaderSnapshot`, with warm caches) |
| One thread keeps `GOGC=100` at any load (e0f2779) | Not measured |

Replaying the last heartbeat packet was rejected: it can hold appends, and a newer announcement without heartbeats may have replaced it.

With all three, six nodes on one CPU each carried 50,000 sessions through a steady phase, a flap and a rejoin storm without an election, in two runs.
The p99 of a save was 186 and 218 ms, against 842 ms above, on other machines. There is no baseline: the third run, and all three alternating runs of the
earlier code, did not finish within their 125 s and left no output. Two further attempts on a busy machine never completed their joins.

## Memory

A node at its share of 40,000 full sessions had 361-368 MB. The load test's nodes did not run the collector's tuning, so that was at `GOGC=100`; they do now.
In a release build, which has no cgo, the largest item of the heap profile was Pebble's two memtables: 31 of 96 MB, which the collector's headroom multiplies.

| Change | Live heap |
|---|---|
| Memtables of 4 MB instead of 16, with a deeper level 0, since only a start reads the log | 31 to 8 MB |
| Idle sessions share the memory of the snapshot that the log holds | Removes their own copies, 2 to 5 MB in the profiles |
| No compression of the log | Removes its buffers, 7 MB in the profile at 400,000 sessions |

Three alternating runs with six nodes and 20,000 protocol-level sessions gave 246-247 MB before and 220-223 MB after, at 0.24-0.29 and 0.24-0.27 core.
At the highest write rate, `bench/registry` gave 157,000-166,000 writes/s afterwards, against 143,000-185,000 before on other machines. The largest remaining items are TLS state (20 MB),
decoded sessions (25 MB) and the log entries since each snapshot (5 to 20 MB).

## The second run of 400,000 sessions

d9eb464 had the keepalives and small memtables, but not the sliced snapshots. It ran once, on 48 three-core machines, and was **worse** than the first.

- Nodes shed joins from 320,000 sessions, so 375,000 had joined when the measurement began, and about 390,000 at the first flap.
- On two cores, a node used 0.74 core (0.62 to 0.89). The flap's recovery had a median of 1.1 s and a p99 of 6.4 s. There was one election in the steady phase, and ten in the flap.
- On one core, the cluster was overloaded before any further fault. Health leases lapsed for 30% of the sessions, the median save took 3.9 s, and the next flap never
  ended. There were about 230 elections in two minutes. Ticks were up to 3 s apart, which is beyond the keepalives.

A pinned node did not have a core. It ran for 0.58 s a second and was runnable but waiting for 0.47 s, while the machine used a further 1.05 cores, presumably for the tunnel.
Pinning a node does not keep other processes off its core. The first run's 0.59 core may have been the same ceiling, not the node's demand. The hypervisor also took
0.2 core of a machine on average, and up to 1.0. Without a baseline on the same machines, a regression is not ruled out.

The profile of 16 overloaded nodes is flat: 31% in the peers' sockets, 27% in the node goroutine, 13% in the mesh, 9% in background collection and 2% in Pebble's flushes and compactions.
Keepalives are under 0.5%, and snapshots 3%. Overload adds work: lapsed leases take 7%, and the gateway's tick, which repeats unanswered requests, 6%.

A run of 48 nodes with only 27,000 sessions, half of them with files, used 0.25 core a node and had no election. The mesh's reads, writes and wake-ups were 30% of that.

## What remains

- A node below its steady demand does not degrade gracefully. It refuses new sessions, but nothing reduces the work for the existing ones, and queued tasks took it to 2.4 GB.
- A measurement of 48 whole cores needs machines whose network costs no CPU on the node's core.
- The fixed cost of a large mesh remains. Sending deliveries and announcements with the next batch of forwards would about halve its writes, and add about 65 ms to a save. It was not built.
