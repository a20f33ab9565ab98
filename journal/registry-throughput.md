# Registry throughput

## Problem

The target is ten times the durable compare-and-swap rate of a 3-member etcd on equal cores, with five replicas, and a
p99 under 25 ms at 40,000 writes/s. Prototypes with a trivial state machine and no snapshots, on eight busy cores, gave:

| System | Writes/s | Why not, or why |
|---|---|---|
| etcd 3.7.4, 3 members | 19,300 | Below the peak load |
| hashicorp/raft, 1 group of 3 | 353,000 | Slower failover; hard to fence |
| etcd's library, 1 group of 3 | 207,000 | Does not grow with nodes; a restart blocks while a node is down |
| etcd's library, 24 groups of 5 (chosen) | 202,000 | 10.5 times etcd |

## The real system

`bench/registry` runs five node processes and the generator on eight otherwise idle cores: 24 shards, 40,000 sessions
with Zipf popularity, one `BeginAttempt` a write, every resulting epoch checked. Three alternating runs of 15 s:

| Build | Thousand writes/s, 4,000 in flight | Node CPU µs/write | p99 ms at 40,000/s |
|---|---|---|---|
| etcd 3.7.4 | 29.0, 30.7, 29.3 | 177-190 | Cannot reach it |
| Attempt history as messages (867227e) | 125, 157, 145 | 39-49 | 57, 51, 58 |
| Attempt history encoded (804ca02, chosen) | 193, 204, 168 | 29-35 | 15.5, 16.6, 18.2 |
| The same without Pebble's compression (fa59d8d) | 190, 210, 182 | 28-32 | 16.0, 14.9, 17.9 |

We expected Raft, the mesh or the disk to dominate. The profile of the first build showed 36% in the registry's `Apply`,
28% in garbage collection and 5% in snapshots. Half of the heap was the 32 attempts that each session keeps for
inspection. Keeping all but the newest as bytes removed most pointers and turned their snapshot into a copy. Compression
made no difference beyond the noise, so it stays on.

## What remains

The ratio is 6.6, not 10. The prototype hid that every write runs the state machine five times, with cache misses on a
large heap. Ten times etcd on these cores allows about 20 µs a write over all five replicas; the first profile put `Apply`
alone near that. The disk is no limit: it takes 1.1 million such records a second in 1 MiB syncs. A second profile put `Apply` at 39%,
of which decoding is only 9 points, and garbage collection at 12%. The rest of `Apply` sits on pointer loads (the session
map, the instance, the attempt), which suggests cache misses. Allocation-free decoding therefore cannot close the gap; a
flat session layout is untried.

Three cheap changes cut a write from eight allocations a replica to five: commands share memory with their entry, an
archived attempt is encoded in place, and the usual result is boxed once. Three alternating 6 s runs on eight idle cores
gave 168, 185 and 178 thousand writes/s before, and 199, 183 and 195 after, with the log's retention also bounded. The
median gains 10%, but the ranges overlap. On an overloaded VM, `GOGC=400` saved another 8% of CPU for a third more memory,
and was not adopted.

## Memory and disk over time

In 30 minutes at 3,500-5,000 writes/s on 8,000 sessions, a node's directory stayed at 73-80 MB, but its resident memory
kept rising by about 5 MB a minute. Two 7-minute runs at 12,000 writes/s separated the cause. The Go heap was flat in
both. With `CGO_ENABLED=0`, resident memory stayed at 230-258 MB; with cgo, where Pebble allocates through `malloc`, it
rose from 178 to 308 MB. `registry-soak.md` has the cause and the fix.
