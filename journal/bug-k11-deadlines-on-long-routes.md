# K11: stalls on long routes were noticed late

**Found by** a model that compared the documented limits with the promises.

**How it showed.** Above a round trip of 0.8 s, a stall of files or heartbeats was noticed after more than 2 s. The server's
`healthy` can also outlast the picture by more than its lease of 5 s.

**Cause.** Both timeouts were 2.5 round trips, which only the first acknowledgement of a transfer or epoch needs. The lease
counts from a report, which a peer may send up to 2 s after its last evidence.

**Fix.** Heartbeats, and files that have begun to move, get 1.8 s. Twelve simulated calls with round trips of 0.9 to 2
s, losses of 0 and 5%, and large and small files then had one needless wait in all, at 2 s.

A full window brings acknowledgements only once in each round trip, so files keep the longer timeout from a round trip of 1.8 s.

**The lease.** A report of `healthy` or `paused` states the age of its oldest stream's evidence, and the leader counts the lease, and the 15 s until `degraded`,
from that evidence. The field peer leaves video out of that age: it hears of a frame a round trip after the capture, which would cost a satellite call 1 s of each
lease, and the expert's lease already bounds the picture. Evidence older than 400 ms advances the next report, so a lease still survives a lost one.

Two designs without a new field were rejected on reading. The report's `picture_shown_at_ms` is on the gateway's wall clock, so an offset between nodes would expire working
calls, and it says nothing of files. An earlier `socket_clock_ms` would fall under the 0.5 s that a hop ignores, and would move the dates of freezes.

**Cost.** Two or three bytes in each report and renewal. A peer or gateway of an earlier release states no age, and keeps the longer lease. A report's own transit is still
not counted up to 0.5 s a hop.

**Tests.** `TestFileStallOverTwoSatelliteHopsIsNoticedWithinTheDeadline`, `TestServerHealthEndsWithinALeaseOfTheLastEvidence` and
`TestLeaseOfASatelliteCallSurvivesALostReport` in `internal/harness/simulation`.

**Listings.** An independent model tester found that listings and counts still kept a dead call `healthy` for up to 5.9 s. After a renewal, the lease's timer ignored the age of the evidence,
and reading the session by its ID hid that. `TestLeaseOfARenewalExpiresWithoutARead` shows it. The fix costs nothing.
