# Memory and disk over 30 minutes

## Problem

Snapshots, log compaction and expiry must keep a node's memory and disk flat under churn. In a build with cgo, which is Go's
default where a C compiler exists, resident memory rose by about 5 MB a minute while the Go heap stayed flat.

## Cause

With cgo, Pebble allocates blocks with `calloc`, and a shard's snapshot is one value and therefore one block. glibc maps such
allocations separately only until the first is freed. It then raises its mmap threshold and serves them from per-thread
arenas, which keep their peak size. Compactions move among Go's threads, so the total creeps up for a long time.

One process that wrote entries and 0.5-1.5 MB snapshots to the log store as fast as possible reproduced it in 25 s:

| Build | Resident MB outside the Go runtime, after 250 and 3,000 snapshots | Total at the end | CPU s |
|---|---|---|---|
| cgo | 100, 176 | 287 | 44 |
| cgo, `MALLOC_ARENA_MAX=1` | 56, 64 | 155 | 39 |
| cgo, `MALLOC_MMAP_THRESHOLD_=131072` | 54, 47 | 150 | 44 |
| cgo, the same threshold through `mallopt` (chosen) | 57, 55 | 141 | 41 |
| No cgo | 4, 8 | 177 | 36 |

An environment variable or a note to build without cgo leaves the default wrong. Splitting snapshots into small values would
change the stored format, and was not tried. The `mallopt` call is compiled only where Pebble already uses cgo, so the project
still needs no C compiler.

## The soak run

`go run ./bench/signaling -soak 30m -sessions 2000 -file-share 1` runs five signaling processes and two relays. Each session
lives 48 s: it joins, saves a range every second, and recovers by wait, relay fallback and rejoin. Half are then ended, and half
expire. Idle timeout and retention are 30 s, so that expiry runs many times. The run fails if any node's mean resident memory,
live heap or disk usage is 3% higher in the last third than in the second. Our first limit of 5% let the known defect pass.

Means over five nodes in MB, second and last third, with about 73,000 sessions and 2,000 saves a second in each run:

| Build | Resident | Live heap | Disk | Largest growth on one node |
|---|---|---|---|---|
| cgo, before the fix | 167, 174 | 35.6, 36.0 | 65.2, 65.2 | 4.8%, resident |
| cgo (d403df2) | 137, 137 | 30.5, 30.3 | 65.5, 66.0 | 0.9%, disk |
| No cgo (d403df2) | 173, 173 | 64.7, 64.2 | 65.4, 65.9 | 0.9%, resident |

The first row is an earlier commit on fewer cores, so only its growth is comparable. Without cgo, Pebble's memtables count as Go heap.
