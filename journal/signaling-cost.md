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
