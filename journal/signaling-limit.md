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

A node used only 1.2 of its 4 cores at the limit. [signaling-sockets.md](signaling-sockets.md) has the cause, which was
found and removed after these runs. 160,000 sessions on 12 nodes would also need 26,700 descriptors a process, and the machines allowed 20,000.

## Past the limit

| `max-sockets` | Retry-after | Offered to 6 nodes | Result |
|---|---|---|---|
| 17,952 (the default of 50,000, lowered to the descriptor limit) | 0.5 to 1 s | 60,000 | Collapse: 5,068 sessions healthy, no node ready |
| 12,000 | 10 to 20 s | 45,000 | 35,823 healthy of 36,000 that fit, unchanged over 18 s, with 1,200 refusals/s |
| 14,000 (chosen) | 10 to 20 s | 47,600 | 41,800 healthy of 42,000 that fit, unchanged over 18 s, with 770 refusals/s |

The old default lay above what a node can serve, and each quick retry cost a TLS handshake. The two changes were not
measured apart.

## A flap on a full cluster

A full node could not tell a resuming session from a new one. Three nodes with 24,000 sessions were offered 8,000 more
(`-excess-sessions`), of which 750 fit, and then 4,800 of the first flapped. One run each:

| Rule | Result |
|---|---|
| One limit of 16,500 sockets | The flap, normally 12 s, had not ended when the run was stopped after about 24 s |
| 18,000, of which new sessions get 16,500 less the sockets lost in the last minute (chosen) | All recovered, p99 0.3 to 0.4 s, beside 770 refusals/s |

The hello's `session_known` identifies a resume. The peer sets it, but it also forbids creating the session. Asking the
shard leader instead would cost a round trip for each refusal. A fixed reserve alone was rejected: it must be as large
as the largest flap. It remains, a twelfth, for a failed node's sockets.

Two further rules have unit tests only. At the hard limit a resume evicts a socket that has been silent for 3 s, as an
address change leaves behind. If there is none, 100 resumes a second get a retry-after of 0.5 to 1 s instead of 10 to 20 s.

The default rose to 18,000, because 16,800 sockets, the most that were run, kept their deadlines on two cores. It is no
longer the CPU's limit: 20,000 descriptors prevented much larger runs.
