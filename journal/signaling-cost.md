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

The steady target is still missed.

Memory with 6,300 TLS sockets is 310 MB: 108 MB of live heap, 54 MB of stacks, and the collector's headroom on both. A
replica also kept every entry since its previous snapshot, twice the snapshot's size. It now keeps 512 KiB of them. That
saves an estimated 25 MB of live heap at 40,000 sessions; the benchmark is too short to show it.

## The descriptor limit

The default of 50,000 sockets ignored `RLIMIT_NOFILE`, so peers could take the descriptors that the log and the mesh
need. The node now keeps two reserves: one for itself, and one for answering `NODE_OVERLOADED`. With one node of three
limited to 400 descriptors, 600 sessions and 600 silent connections, that node held 336 descriptors, stayed ready and
refused 350 sockets. Every session joined and none lost its socket.
