# A signaling node's CPU

At its share of 40,000 sessions a node used over 0.6 core; the target is 0.5. The profile showed that nearly every
save had its own Raft round, with its mesh writes and fsyncs.

`go run ./bench/signaling -nodes 3 -sessions 9900 -steady 10s` gives a node the sockets and saves of that share, but
three replicas instead of five, and no TLS toward peers. The VM was shared, at a load average of 70 to 150.

| Change | Cores per node | Save latency, p50 | Kept |
|---|---|---|---|
| Before (one run) | 0.72 | 15 ms | |
| Saved ranges wait for the gateway's 50 ms tick (one run, starved: 10% fewer saves) | 0.41 | 574 ms | Yes |
| Ticks also aligned to the wall clock (four runs) | 0.42 to 0.50 | 46 to 101 ms | Yes |
| A pooled read buffer (one pair) | 0.42 to 0.44 | | No gain |

Alignment showed no gain at three nodes. It stays on arithmetic: 12 unaligned gateways give a shard 240 batches a
second for 417 saves, and aligned ones as few as 20. Offers and state changes do not wait, so a small file pays only
for its saves.

Half of the remaining CPU is reading and writing peers' sockets. Memory is 260 MB, and 300 MB in a flap. One of 12 idle
nodes uses 0.07 core, so the 0.2 core seen at 400 sessions was probably also a round per save.

The first version of the batching dropped a save that came without a report. CPU fell to 0.23 core; only the
benchmark's count of saves showed why.

## Twelve nodes

With 40,000 real sessions on 12 machines a node used 0.93 core and 420-550 MB. `-nodes 12 -sessions 9500 -file-share 1`
has that cluster's saves and a quarter of its sockets. It showed 0.45 core when steady, and 0.66 with only 158 recoveries
a second. The profile is flat: 30% system calls, 10% scheduling, 7% `Apply`, 5% garbage collection.

On an idle 32-core VM, with `maxLocalThreadCount` raised to 4 to match four-core machines:

| Cores per node, median (range) of three runs | Steady | 80 recoveries/s | 470 rejoins/s |
|---|---|---|---|
| Before | 0.55 (0.54-0.60) | 0.66 (0.65-0.70) | 1.04 (1.02-1.06) |
| An urgent message flushes only its own socket's batch (kept) | 0.56 (0.55-0.56) | 0.61 (0.59-0.61) | 0.87 (0.87-0.89) |
| The same with `GOMAXPROCS=2`, the benchmark's default | 0.47 (0.46-0.48) | | |
| Before, with a 100 ms tick (not adopted: save p50 rises from 33 to 60 ms) | 0.47 (0.46-0.48) | | |

Memory with 6,300 TLS sockets is 310 MB: 108 MB of live heap, 54 MB of stacks, and the collector's headroom on both. A
replica also kept every entry since its previous snapshot, twice the snapshot's size. It now keeps 512 KiB of them. That
saves an estimated 25 MB of live heap at 40,000 sessions; the benchmark is too short to show it.

## The descriptor limit

The default of 50,000 sockets ignored `RLIMIT_NOFILE`, so peers could take the descriptors that the log and the mesh
need. The node now keeps two reserves: one for itself, and one for answering `NODE_OVERLOADED`. With one node of three
limited to 400 descriptors, 600 sessions and 600 silent connections, that node held 336 descriptors, stayed ready and
refused 350 sockets. Every session joined and none lost its socket.

## Why real sessions cost twice the benchmark

On 12 real machines, 40,000 full sessions cost a node 0.85 to 0.90 core. The benchmark showed 0.43 on one machine. Both count the
process's user and system time, and neither used TLS toward peers. The tunnel's own processes are not counted.

Counting message parts showed one difference in steady state. Per session-second, full sessions send 1.0 report, 0.22 saves, and
0.02 to 0.10 offers and completions of files. The benchmark's one endless file had none of the last kind. They are few, but did not wait
for a batch, so each shard ran at its limit of 50 Raft rounds a second. The benchmark now draws the scenario's file sizes.

Production nodes on 12 four-core machines with 30 relays, 40,000 protocol-level sessions, 12 s of steady state, one run each.
Cells are means over the nodes:

| Code; files | Cores (range) | Thread wake-ups/s | Writes/s | Syncs/s | Commands applied/s |
|---|---|---|---|---|---|
| Before; one endless file | 0.63 (0.50-0.68) | 7,500 | 1,740 | 110 | 4,160 |
| Before; the scenario's files | 0.91 (0.67-1.04) | 10,800 | 3,540 | 387 | 4,830 |
| With the four changes below; the same | 0.57 (0.42-0.67) | 6,000 | 1,280 | 77 | 4,850 |
| The same, with TLS toward peers | 0.67 (0.53-0.79) | 6,800 | 1,570 | 132 | 4,910 |

So 0.28 core of the difference was the workload. The other 0.20 is the environment: four threads instead of two, cores that
are idle between wake-ups, the tunnel's device and other processors. Those were not measured apart. TLS also adds 100 MB.

1. A gateway with 500 sockets, and a shard with 250 sessions, batch offers and completions. A small cluster keeps its latency.
2. Batches leave every 100 ms instead of 50. The median save takes about 90 ms instead of 50.
3. A leader sends no append that only has a new commit index. The next heartbeat carries it, and a round is 8 messages, not 16.
4. Ticks and heartbeats follow the wall clock, so all nodes' heartbeats arrive in one wake-up.

Twelve nodes saturated the five cores on which these were tried one at a time, so the median save latency shows their effect: 739 ms
before, 315 ms with the third, and 127 ms with the first too. The second then took a node from 0.32 to 0.30 core, and the fourth, at
a lower load, from 0.26 to 0.25.

**What failed.** With 100 ms batches, a cluster on busy cores refused new sessions for six minutes. A leader proposed 10 ms after each tick,
so a batch that was slightly late waited another interval, which the overload detector took for a queue. A leader now waits 12 ms from
the first arrival, whatever the phase.

Later changes, with six nodes and 6,000 sessions on five shared cores. Pairs ran at the same time unless marked †; equal runs at
different times differ by 15%.

| Change | Cores a node | Kept |
|---|---|---|
| Raw system calls between nodes, and a tick timer that is aligned each time. Wake-ups fall from 1,900 to 1,370 a second | 0.195 to 0.180 | Yes |
| No map of all transfers for each save, and no `setsockopt` after an answered message | 0.188 to 0.186 | Yes, although within the noise |
| Gateway and leader channels write every 2 ms, not 5† | No change seen | Yes: the median committed recovery falls from 43 to 30 ms |
| The same, and sockets polled every 10 ms, not 5† | 0.164 to 0.151 | No: that recovery takes 55 ms |
| Huge pages for the heap, by `madvise` | 0.191 to 0.175 | No: such a page fault may compact memory, and stall a leader. A host with `transparent_hugepage=always` should gain the same without that |

What remains is flat: 30% for the peers' sockets, 15% applying commands, 18% allocation and collection. Fewer reports or saves would
lengthen the lease or the save gap. In a flap, a stalled session sends about 20 presence signals, 4 attempt requests and a
freeze report, so presence is the next thing to reduce.

Failover did not change. `bench/registry -repeats 0 -kills 3 -pauses 3`, alternately on five shared cores, gave a longest write gap after a
leader's pause of 481 and 359 ms before, and 370 and 358 ms after. After its exit they were 212 and 210, and 193 and 218 ms.

With all changes and 40,000 full sessions, a node used 0.66 core over the flap scenario and 0.56 in its last 40 s, down from 0.85 to 0.90.
**The target is still missed.** The first 40 s cost more, because second standbys and recoveries do not wait for a batch.

## Toward 40 µs for a session-second

The target was 40 µs of CPU for each session-second with TLS, which is 0.13 core at a node's share of 40,000 sessions, with limits of 0.3 core and
250 MB. **All three are missed.** The lease fixes the number of messages, so that gives the roofline: a session-second has 1.27 socket reads and about
one write, which cost 14 µs in the kernel and 5 µs in TLS. That leaves 21 µs for everything else, including five replicas of each save. The
rest of the profile is flat: 18% allocation and collection, 11% scheduling.

Twelve four-core machines, 40,000 protocol-level sessions, TLS. Each row includes those above it and is one run. Equal code differed by 15% between clusters.

| Change | Cores a node | Syncs/s |
|---|---|---|
| a457f88 | 0.58 | 140 |
| Session and transfer indexes, fewer announcements between nodes | 0.55 | |
| A repeated report is forwarded as a compact renewal. Handling forwards falls from 8% to 3.4% of the profile. With one thread | 0.48 | 160 |
| A busy shard has one Raft round each 100 ms. The median save takes 127 ms instead of 93. With one thread | 0.40 | 57 |
| The same with four threads, as shipped. Choosing the thread count by load was not built | 0.44 | |
| Huge pages: 60 MB more. Not kept | No gain | |

Then a loaded gateway asked its peers for up to 3 s between saves. That halved the saves, and I expected a large gain, but it cannot be told from the noise:
the rounds had already been fixed in number. Three alternating runs on another cluster gave 0.49 to 0.54 core for a457f88 and 0.41 to 0.43 with all
changes (75eff44). Memory rose from 334-346 MB to 363-366 MB. `GOGC=50` gave 293 MB and 0.42 core in one run; it is not the default.

## 400,000 sessions

48 nodes, 96 shards, 4,000 admissions/s. On one-core machines the network tunnel's own processes took the core and the joins never finished. So each node ran on a four-core
machine, and was pinned to one core after the joins. The tunnel's 0.8 to 1.5 core is not counted. In a flap a fifth of the sessions lose their link. The second flap also kills four
nodes of one zone. Then a fifth of the sessions rejoin at once. One run each:

| Sessions, cores a node, commit | Steady cores | Recovery p50, p99 | With four killed | All rejoined |
|---|---|---|---|---|
| 400,000, 1, 75eff44 | 0.59 | 1.1 s, 6.7 s | 5.5 s, 19.3 s | No progress in 60 s |
| 400,000, 2, 75eff44 | 0.63 | 0.26 s, 2.8 s | 0.85 s, 5.3 s | 24 s |
| 400,000, 1, 88c424d | 0.59 | 0.61 s, 5.5 s | 5.1 s, 17.5 s | 31 s |
| 200,000, 1, 88c424d | 0.44 | 0.24 s, 1.5 s | 0.48 s, 3.3 s | 10 s |

The first run found two faults. A saturated leader ran its whole backlog of tasks before it handled Raft messages, so commits stopped; it now runs them in slices.
And every waiting session asked the admission leader for its estimate, which starved the grants; a shard leader now confirms a long wait from a cached estimate.

What remains:

- Doubling the sessions adds only 0.15 core, or 35 µs for each further session-second. The other 0.3 core does not depend on the sessions; heartbeats and rounds among 48 nodes are the likely cost.
- After a kill, each surviving node makes about 1,500 TLS handshakes of 0.7 to 0.9 ms at once. In the third run, the health lease of over 40% of the sessions lapsed meanwhile, on average over that phase.
- A new leader builds its soft state on the Raft goroutine, about 200 ms at this size. With a saturated core that causes further elections: the third run had 120 between its joins and the kill.
