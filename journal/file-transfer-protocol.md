# File transfer protocol

## Problem

Files must reach link speed on lossy links, resume within a round trip or two, and tell a network stall
from a slow disk. Earlier measurements of pion data channels, with the sender told the true capacity:

| Option | 20 Mbit/s, 60 ms, 1% | 10 Mbit/s, 600 ms, 1% | 5 Mbit/s, 100 ms, 5% | First message after a 10 s blackout, 600 ms |
|---|---|---|---|---|
| Reliable, stock | 9.1% | 1.7% | 9.2% | 7.3 s |
| Reliable, large minimum window, paced | 86% | 86% | 83% | 1.9 s, with trials over 20 s |
| Unreliable, paced, acknowledged by the application | 88% | 87% | 85% | 0.35 s |

## Decision

Unreliable datagrams with our own acknowledgements, on every transport. There is no retransmission
timer to back off: a blocked sender pings every 200 ms, and the answer shows what was lost. On the link
model the worst of 100 blackouts resumes in 1.2 s at a round trip of 615 ms. The cause of the reliable
channel's long tail was not diagnosed, because files no longer use SCTP retransmission.

## Choices inside it

- **Resume from the receiver's inventory, not from the registry.** Saved ranges lag by up to a second of
  data plus a commit, lack partial chunks, and are unavailable without signaling. They also cannot ask for
  a damaged chunk again. While an inventory is outstanding, chunks that were never sent keep flowing.
- **Probe with a ping, not a retransmission.** If only acknowledgements are lost, a retransmitted segment
  is a durable chunk sent twice.
- **Write and sync in one operation, and keep chunks in memory until it succeeds.** What a receiver has
  acknowledged then never shrinks within an epoch, so late inventories are harmless and a failed fsync
  needs no protocol. It costs up to 16 MiB.
- **One registry batch in flight, covering all transfers.** We expected to need several for small files.
  One is enough: 1,000 files of 50 kB at 600 ms reach 77% of 10 Mbit/s, start-up included. The last ranges
  of a file travel with `finalizing`, which makes three commits a file.
- **Bursts of 40 ms.** At 4 Mbit/s that is 24 timers a second instead of 430. Both planes together cost
  1.7 microseconds and 0.15 allocations a segment.

## What went wrong

The random-fault test found segments of saved chunks being resent in about half of its seeds: a reordered
segment was declared lost, and its retransmission waited out an outage. The sender now drops buffered
chunks when the registry newly shows them saved. 3,000 seeds pass since.
