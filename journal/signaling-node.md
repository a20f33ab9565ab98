# The signaling node

## Where a socket ends

A peer may connect to any node, but only the shard leader can commit for it.

| Option | On a leader change | Verdict |
|---|---|---|
| Redirect the peer to the leader | All 3,300 sockets of the shard reconnect: 4 round trips, 2.4 s on a satellite link | Rejected: above the 2 s promise |
| Proxy, with retries by the peer | The peer's reply timeout, seconds | Rejected |
| Proxy, with retries by the gateway | One message from each gateway, as soon as it learns of the leader | Chosen |

The gateway keeps each socket's unanswered requests and newest report, and sends them with their **ages**. Ages need no
agreement between clocks, restore the queue order, and keep a failover from extending a health lease. Every forward
repeats the socket's identity, so there is no attach handshake whose loss would need its own repair.

Gateways hear of an election before its winner has applied the log. Dropping their messages would add the 500 ms resend
interval to a failover, so the winner holds them until it can serve.

The gateway also drives the `QUEUED` repetition: it resends a queued request every 2 s through the shard leader to the
admission leader, whose estimate becomes the reply. One timer repairs a loss on any of the hops, and a `QUEUED` reply
proves that the entry exists.

**Wrong guess.** A repetition can cross its own grant and create a second entry, whose grant is wasted. At a 1 ms round
trip in a 2 s period this looked negligible, but `TestSpareRelayPathsAreOrderedByUrgency` hit it at once, because on
virtual time the periods align. The shard leader now cancels after every grant, which removes the second entry unless
the next batch comes first.

## Admission by a leader that may be deposed

Taking tokens first and confirming the leadership afterwards would release every batch of a 300 ms stall at once: 120
grants above the budget. So tokens are taken in the confirmation's callback. A confirmation older than 250 ms is void,
which covers a pause between the quorum's answer and the callback, and shard leaders ignore decisions from any node but
the current admission leader.

## Degraded is committed, healthy is not

Health is soft state. But with a purely soft status, a failover turns `degraded` back into `recovering` for 15 s, and the
event that tells the operator of the recovery is lost. One flag is committed on entering and leaving `degraded`: at most
16,000 writes for a storm of 8,000 sessions.

## Retiring relay paths

Reacting to status callbacks needs extra cases for a new leader, a placement that races with the callback, and a refused
proposal. Instead the leader indexes sessions by relay and compares about 30 index keys with the relays' states every
100 ms, which covers all three. A leader that sees no live relay retires nothing. The first version ended that
protection as soon as one relay reconnected, which would have retired the paths of the other 29; they now get 5 s.

A silent relay's paths were first retired after 2.55 s: 1.5 s for three missed reports, then 1 s for a redial. Sessions
in an outage waited that long for a new standby. Reports now come every 250 ms, and both periods run together from the
last report, for 1 s. Only time during which the leader was polling counts, so a paused node retires nothing.

## Cost before any tuning

Five `galewright signaling` processes (`GOMAXPROCS=2`, 10 shards, no TLS, no relays) held 16,668 sessions. That gives each
node the sockets, replicas and leaderships of one node in 12 at 40,000 sessions. Raw WebSocket clients reported every 2 s,
pinged with every second report and every request, and a quarter of the sessions saved ranges. CPU is over 20 s, the range
is over the five nodes, and each row is one run on a shared 32-core VM whose other load varied.

| Saves per transfer | Cores per node | Peak resident MiB |
|---|---|---|
| None | 0.36-0.37 | 223-228 |
| 1/s, as the client does | 0.61-0.65 | 266-275 |
| 2/s | 1.08-1.13 | 296-303 |
| 2/s, machine at load average 22 | 1.43-1.52 | 293-298 |

Memory meets the 500 MB target: a socket has one goroutine at rest and 512-byte buffers in place of the HTTP server's
4 KiB ones. CPU misses 0.5 core. In the profile of the third row, system calls take 33% in all. By goroutine, the log and
the leader take 24% (the state machine 6%), socket writers 21%, socket readers 17%, the mesh 16% and Pebble's syncs 7%.
So the cost is in the number of messages, not in the logic. Not tried yet: sending a pong with the reply that follows it,
and batching saved-range commits and mesh writes over a few milliseconds.
