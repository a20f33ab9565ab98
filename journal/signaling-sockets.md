# The bottleneck at 8,330 sessions a node

## Problem

On four-core machines, 8,330 sessions a node gave a p99 of 2.1 s to the committed recovery and `UNAVAILABLE` answers,
although the node used 1.2 cores. The suspects were the goroutine that leaders share with Raft, TLS handshakes, garbage
collection, and the machines' user-space network tunnel.

All runs below use `bench/signaling -cluster` and production nodes with TLS, each in a network namespace, on 10 cores of
a shared AMD EPYC VM. Cores vary by about 15% between equal runs; packet rates by 3%.

| Load | Nodes | Sessions | `-file-share`, `-affected-share` | Stands for |
|---|---|---|---|---|
| Sockets | 3, sharing the cores | 25,000 | 0.25, 0.2 | A node's sockets at 100,000 on 12 |
| Two cores | 3, two cores each | 25,000 | 0.4, 0.32 | Those sockets, with a node's saves and recoveries at 160,000 |
| Mesh | 12, sharing the cores | 10,000 | 1, 0.3 | The saves of 40,000 |

## Cause

With spare cores the failure did not appear: p99 was 0.5 s, and the Raft goroutine used 0.17 core, which cleared it.
Handshakes were 9% of the flap's CPU. A node had 39,000 to 65,000 packets a second, so the tunnel probably left it only
about two cores. That is inferred, but two cores reproduced every symptom: 1.24 cores used, 1.9 s, and `UNAVAILABLE`.

An execution trace of 5 s of that flap showed the wait in Go's run queue. Each socket had a goroutine, and each write
started another. The few goroutines on every request's path queued behind thousands of those, once for each hop.
The collector marked for 0.5 s in every 3 or 4, with 0.5 s of assists, so the mean CPU use hid periods of saturation.

| Run queue wait, p99 (maximum) | Before | After all changes |
|---|---|---|
| Socket goroutines; afterwards the loop | 296 (364) ms | 5 (15) ms |
| Mesh receivers | 79 (348) ms | 8 (19) ms |
| Mesh senders | 37 (338) ms | 8 (39) ms |
| Raft and leaders | 16 (149) ms | 1 (27) ms |

## Changes

Each row adds to the previous one. Steady figures are per node, from one run unless a range is given.

| Load: sockets | Cores | Packets/s | Peak memory | Recovery p99 |
|---|---|---|---|---|
| Before | 1.34-1.44 | 39,200 | 790-800 MB | 450-540 ms |
| `internal/wsloop`: one goroutine polls epoll and does all socket I/O | 0.88 | 39,900 | 540 MB | 122 ms |
| Delayed ACKs kept on, so that a pong carries the ACK | 0.81 | 36,300 | 560 MB | 84 ms |
| The three changes below, which cost latency and gain little on three nodes | 0.85 | 34,900 | 550 MB | 138 ms |

| Load: mesh | Cores | Packets/s | Recovery p99 |
|---|---|---|---|
| Before | 0.54 | 13,600 | Unknown: the driver lagged |
| The two socket changes | 0.52 | 13,200 | 350 ms |
| A shard proposes saves once in 50 ms, and starts at most 50 rounds a second | 0.48 | 12,100 | 201 ms |
| Gateway and leader channels write every 5 ms | 0.42 | 11,700 | 225 ms |
| Ticks and polls aligned to the wall clock, raw system calls (0.53 to 0.49 core in the flap) | 0.41 | 11,700 | 102 ms |

| Load: two cores, three runs each | Cores | Peak memory | Recovery p99 |
|---|---|---|---|
| Before | 1.24-1.39 | 830 MB | 1,170-1,990 ms |
| After | 0.80-0.97 | 610-650 MB | 200-450 ms |

The price is about 10 ms for each request, and up to 20 ms more on a busy shard. `coder/websocket` can only block on a
read, so the node uses the handshake and frame headers of `gobwas/ws`. The SDK and the tests keep the first library.

## Limiting concurrent key exchanges

Half of the threads may compute a TLS key exchange. This gained nothing in flaps of up to 1,200 handshakes a second
(recovery p99 556 and 2,481 ms with it, 477 and 543 ms without; the outlier is unexplained) and was nearly removed.
It matters beyond the handshake rate. One two-core node with 4,000 sessions was offered 12,000 more in 3 s, then flapped:

| Two runs each | Save p99 on open sockets | Recovery p99 of reconnecting sessions |
|---|---|---|
| No limit (the drivers lagged by 0.3 to 0.4 s) | 4.1, 4.5 s | 1.5, 6.1 s |
| Limit, unbounded queue | 0.12 s | 5.5 s; the other run did not finish |
| Limit, 2 s in the queue (chosen) | 0.13, 0.19 s | 4.4, 7.8 s |

A node cannot tell a resume from a join before the handshake, so in such a storm resumes still wait.

## The driver

It uses the same loops, and one timer wheel. For 8,330 sessions it fell from 0.72-0.80 to 0.38-0.46 core, and from
900 to 300 MB. That is twice, not several times: much of the rest is the kernel's TCP and the TLS handshakes.

## What remains

A session costs 3.9 packets a second, down from 4.4, and about half are bare ACKs. Fewer need a longer report or ping
interval, which would delay the server's status and the detection of a dead socket, so neither was changed.
