# The most sessions that a signaling node carries

## Problem

The aim was 160,000 sessions on 12 nodes, and a clean refusal beyond the limit. Full peers need a core per 90 sessions,
so `bench/signaling` drove production nodes (four virtual cores each, TLS, no relays) at the protocol level.

## The limit

The first runs put 8,000 sessions on each two-core driver. Their p99 recovery times ranged from 2.6 to 65 s between
drivers of one cluster, which measured the drivers. Only the nodes' steady CPU and memory from them are used. With 1,200 to
4,200 sessions a driver, the drivers agree:

| Sessions a node | Cluster | p99 from the link's return to the committed recovery | Errors |
|---|---|---|---|
| 6,670 | 6 nodes | 1.1 s | None |
| 6,670 | 12 nodes | 1.7 s | None |
| 8,330 | 12 nodes | 2.1 s | About 2,500 requests answered `UNAVAILABLE` in the rejoin storm |

A node used only 1.2 of its 4 cores at the limit. The machines' network tunnel and kernel took much of the rest, and
the shard leaders share one goroutine with Raft. Which of the two binds first was not established, and neither was
changed. 160,000 sessions on 12 nodes would also need 26,700 descriptors a process, and the machines allowed 20,000.

## Past the limit

| `max-sockets` | Retry-after | Offered to 6 nodes | Result |
|---|---|---|---|
| 17,952 (the default of 50,000, lowered to the descriptor limit) | 0.5 to 1 s | 60,000 | Collapse: 5,068 sessions healthy, no node ready |
| 12,000 | 10 to 20 s | 45,000 | 35,823 healthy of 36,000 that fit, unchanged over 18 s, with 1,200 refusals/s |
| 14,000 (chosen) | 10 to 20 s | 47,600 | 41,800 healthy of 42,000 that fit, unchanged over 18 s, with 770 refusals/s |

The old default lay above what a node can serve, and each quick retry cost a TLS handshake. The two changes were not
measured apart, and no flap was run on a full cluster. The cost: a peer that meets one full node waits 10 s or more
although another node may have room, and a full node cannot tell a resuming session from a new one.
