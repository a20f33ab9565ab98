# The memory of sockets, and bursts of handshakes

## Problem

At its share of 40,000 sessions a node used 363 MB; the target is 250. After the loss of four of 48 one-core nodes, each
survivor made about 1,500 TLS handshakes at once, and health leases lapsed ([signaling-cost.md](signaling-cost.md)).

## Memory

- **Shared TLS buffers.** `crypto/tls` keeps its input buffers at the size of the largest message, at least the 4 kB that
  the ClientHello needed, and has no call that frees them. A socket now borrows its loop's buffer. That needs three
  unexported fields. If a release of Go changes them, a test fails and sockets keep their own buffers.
- **`GOGC=50` at a light load,** which is under 0.55 core for 3 s. One window of 300 ms at 0.8 core restores 100, so that
  a busy node does not pay for the smaller heap. An operator's `GOGC` takes precedence.
- **One thread at a light load** was built (8fabe60) and removed. With both changes above, a node used 0.182 core, and bfc521f 0.181
  (three nodes, 10,000 sessions, one run each). The p99 of a join rose from 141 to 287 ms. A four-core node would also
  count as saturated at 0.7 core.

`bench/signaling/production.sh` with three nodes and 10,000 sessions gives a node the sockets of that share, but three
replicas instead of five. It ran with 400 joins a second and 12 s of steady state. Nodes and drivers shared four cores of
a VM with a load average near 30. The runs alternated:

| Each row adds to the previous one | MB a node | Cores a node |
|---|---|---|
| 1278c67 | 254, 257 | 0.220, 0.246 |
| Shared TLS buffers | 201, 207, 207 | 0.256, 0.280, 0.215 |
| `GOGC=50` at a light load (64bfa37) | 190, 191 | 0.274, 0.258 |

In the first run of the second row, the nodes shed joins on the saturated cores, so it measured before all sessions had joined.
The CPU column suggested a regression. So the first and the last row then ran at the same time, three times with 4,000
sessions each. Memory fell from 127-130 to 95-96 MB, and CPU rose by 1.6 to 2.6%, while it varied by 20% between the pairs.

## Handshakes

Key exchanges may use half of the threads, which limits nothing with one thread: Go's scheduler has no priorities, and
polls the network only when idle or every 10 ms. On one thread, accepts and key exchanges now yield after a slice of
2 to 10 ms, as long as the other work took.

`BenchmarkHandshakeBurst` offers 1,500 ClientHellos to one thread. Three alternating runs:

| | Longest round trip of an open connection | Duration of the burst |
|---|---|---|
| Without slices | 329, 489, 460 ms | 604, 963, 643 ms |
| With slices | 54, 57, 50 ms | 675, 689, 584 ms |

## What remains

**The CPU of a session did not fall.** In a profile at 55 µs a session-second, the socket loop had 45%, or 25 µs, beside a
roofline of 19 µs for its system calls and TLS. Raft and the leaders had 27%, and the collector 9%. So only fewer messages
can gain much in the gateway. These were not built:

- **Fewer reports.** The 5 s lease survives a lost report only with an interval under 2.5 s, which saves less than a fifth.
- **Session tickets that all nodes accept.** A resumed TLS 1.3 handshake in Go still computes the key exchange, and peers
  cache tickets by host name.
