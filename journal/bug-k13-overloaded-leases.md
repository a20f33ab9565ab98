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

That argument covers only delays beyond the lease. From about 3 s, a lease already lapses between two reports. More frequent reports would narrow that range, but add to the load that causes it; this was not tried.
