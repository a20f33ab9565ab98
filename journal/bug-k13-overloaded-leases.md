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

**Not fixed.** A node with too little CPU to read its peers' reports shows working calls as `recovering` or `degraded`. It cannot know better, and a longer lease would show dead calls as healthy.
No test shows this, because it needs real CPU starvation.
