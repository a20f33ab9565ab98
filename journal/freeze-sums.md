# The console's freeze sums

**Problem.** An independent model tester restarted every node in turn, and the trend and all tables read "None" without a warning. Each node summed in memory the freezes
that it had recorded as a leader. "Worst calls" came from the session list, whose figures cover a call's whole life, and open freezes were in no sum.

| Option | Why not, or why |
|---|---|
| Replicate the sums | A second copy of the records, which a revised record must correct, and a group for each site in every snapshot |
| Rebuild the sums in memory at each election | The same correction, and the same scan at the time when a leader is busiest |
| Let the caller page through each shard | Each page costs a round trip and a confirmation of leadership, so 100 pages take many seconds between regions. A session that freezes meanwhile moves in the index |
| **The leader scans the period's sessions in slices, and answers once** | Chosen: no state outlasts a request. The session index already selects the calls whose latest freeze ends in the period |

Only the chosen one was built. Calls for one period share a scan, and all scans of a node share 4,096 records in each tick. The console refreshes this page every 5 s in place of 1 s.

One of 24 shards, with 1,667 live and 120,000 ended sessions, each at a site of its own. Five runs on 3 cores of a machine with a load average of 65 to 228:

| Freezes in each call | Ticks | Time in all | Longest slice |
|---|---|---|---|
| 3 of 3 s | 19 | 50 to 192 ms | 7 to 31 ms |
| 64 of 60 s | 118 | 239 to 396 ms | 10 to 17 ms |

A node with two such shards so answers in 0.4 s or 2.4 s. It was not measured on a whole cluster of that size.

**What the records lacked.** The technician's region was soft state. It now accompanies any command of the session until it is stored, which costs no commit. The first region stays,
so that a regional outage is not attributed to the region that took the calls over.

**Incompleteness.** Deriving it from `session-retention` would warn when nothing was deleted, and stay silent after the setting was raised. The shard stores the end of the latest freeze that it has
deleted, or the time of its last rollback. Deletions before format 5 are unknown, which matters for an hour after the upgrade if the retention is shorter than that.

**The period's edge.** Counting only freezes that begin in the period would drop a call that has been frozen for longer than the period. Every freeze that overlaps it counts, as in `frozen_after`.
