# Overloaded nodes let joined sessions lose their leases

The [second run of 400,000 sessions](signaling-saturation.md#the-second-run-of-400000-sessions) lost more leases than the first, so a regression after bfc521f was suspected.

Two clusters of three nodes, one of bfc521f and one of the later code, each carried 6,000 protocol-level sessions. All six nodes shared one core with a rising number of busy loops.
Each cell has three samples of the sessions that read `healthy`, in one run.

| Busy loops | bfc521f | Later code |
|---|---|---|
| 0 to 4 | 6,000 | 6,000 |
| 8 | 5,981-6,000 | 6,000 |
| 16 | 2,624-5,541 | 1,904-3,040 |
| 32 | 251-1,288 | 0-274 |

Both lose leases from the same load, and both recover afterwards. Beyond that load the later code shows fewer, which may be because [it no longer counts a report that has waited](bug-017-stale-health.md).
In a repetition beside other work, bfc521f collapsed first, with 45 elections against 16. So no regression was found, though 48 nodes were not repeated.

**Fixed: `degraded`.** A report that was read after its lease counted for nothing, so after 15 s of such reports a working call was `degraded`, with a commit and a webhook.
Those 15 s now count from when the last healthy reports were sent. `TestCallWithLateReportsIsDegradedOnlyAfterTheyStop` shows it, and that a dead call is `degraded` as early as before.

**Cost.** The fix compares the two last reports once more whenever a lease has expired; that was not measured. It changes no format.

**No fix is possible for the lease.** Take a node that reads its input 7 s late. In one execution the call works, and in the other both peers lost power 6 s ago.
The node has read the same messages in both, and must not show the second as healthy. So it shows both as `recovering`. `TestCallWithLateReportsStaysHealthy` is expected to fail.

## Delays of 3 to 5 s

A report that is d late leaves 5 s - d of its lease, and the next comes 2 s later. So from 3 s a lease lapses between two reports. During that lapse the argument above holds again: the node has read
the same messages as if both peers had died right after their last report, over 5 s ago. Only a newer report can help, so a fix must send them more often or shorten the delay.

**Failed attempt: more frequent reports.** Three nodes on one core beside busy loops carried 6,000 protocol-level sessions with dated reports. The driver shortened its interval when the loops started,
which is the earliest that any adaptive peer could. Each figure is the mean of five samples of the sessions that read `healthy`, 12 to 20 s later.

| Busy loops | Every 2 s | Every 1 s | Every 0.5 s |
|---|---|---|---|
| 8 | 6,000 | 5,375 | 6,000 |
| 12, three runs | 2,159; 2,703; 5,295 | 2,214; 2,965; 1,593 | 3,606; 970; 1,557 |
| 16 | 1,524 | 1,939 | 663 |
| 32 | 336 | 172 | 41 |

The runs vary widely, but no interval kept the leases at a load at which 2 s lost them, and the shortest was the worst under the heaviest loads. A starved node is late because of its input, and this adds to it.

**Not tried.** Reading reports before other input gains nothing here, since these sessions sent little else. Moving sockets and shards needs a node with spare CPU, and costs each socket a handshake.
A longer lease shows a dead call as healthy past its deadline.
