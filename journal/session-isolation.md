# Keeping one session from harming the others

Raft, the state machines and the shard leaders of a node share one goroutine. Limits existed per socket and per
message, but none on the work that a message causes or on the sockets of a token.

`go run ./bench/isolation -duration 3s` commits 10 intents a second in each of 50 sessions, while one session runs a
load on 20 sockets and ignores every retry-after. Five nodes and the generator shared 6 cores of a busy machine (load
average 50 to 127 on 32 cores). The table has the others' p99 in ms over three runs; without a load it is 39 to 42.
The first two columns alternated; the third ran afterwards, at a load average of 50.

| Load | c525ea2 | Budgets by encoded bytes | With weights for changes and ranges |
|---|---|---|---|
| 4,096 alternating chunks, a change for each | 2,257 and 2,400, with 28 and 31 new terms; one run did not finish | 71 to 75 | 63 to 85 |
| The same in one change | 246 to 287 | 80 to 99 | 66 to 82 |
| 1,000 offers a request | 315 to 1,041 | 56 to 90 | 56 to 81 |
| New sockets without end | 62 to 456 | 46 to 48 | 42 to 55 |
| `known_version` stays 0 | 307 to 1,148, with up to 4 new terms; 107 to 245 MB sent | 45 to 64; 7 to 8 MB | 49 to 56; 7 MB |

No term changed in the last two columns. The weights' gain is not separated from that of the lower machine load.

| Cause | Change | Rejected |
|---|---|---|
| Each change sorted all ranges of its transfer | At most 4 changes to a transfer in a request; the SDKs send one | Merging lazily: each state change still forces a merge |
| Work grows with the session, not with the message | A work budget for each role in the leader, charged before the proposal | Lower message rates, which multiply by the nodes and miss the size of the state |
| Each reply repeated everything after `known_version` | The gateway counts what it has sent; TCP delivers it or the socket ends | Closing sockets that lag, as slow links do too |
| A token's sockets were unlimited | 8 a node, the oldest evicted | Refusing the newest, which after an address change is the only one that works |
| A path that fails at once gave 144 rejoins in 30 s | 8 paths at once, then one in 3 s: 18 in 30 s | One budget for all purposes, with which a loop delays a restart |
| A full outbox evicted its oldest event | Above half, a session past its share loses its own new events | Evicting from the largest session, which scans the outbox for each event |
| Shards had no size limit | The leader sums the sessions' sizes and marks commands | Storing refused offers as failed transfers, which grows the shard too |

A rejoin after 2,000 finished transfers now receives 8.8 kB, or 0.6 s at 128 kbit/s. With the rejoin in the hello's
message, the time from the dial to the grant over a 600 ms link without TLS fell from 2.45 s to 1.82 s: 4 round trips to 3.

Still open: a snapshot runs on the same goroutine. At the size limit (61 MiB, 900,000 transfers) it took 180 to 240 ms
at a load average of 120. One session reaches at most about 13 MB.
