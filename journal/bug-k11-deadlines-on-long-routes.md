# K11: stalls on long routes were noticed late (partly fixed)

**Found by** a model that compared the documented limits with the promises.

**How it showed.** Above a round trip of 0.8 s, a stall of files or heartbeats was noticed after more than 2 s. The server's
`healthy` can also outlast the picture by more than its lease of 5 s.

**Cause.** Both timeouts were 2.5 round trips, which only the first acknowledgement of a transfer or epoch needs. The lease
counts from a report, which a peer may send up to 2 s after its last evidence.

**Fix.** Heartbeats, and files that have begun to move, get 1.8 s. Twelve simulated calls with round trips of 0.9 to 2
s, losses of 0 and 5%, and large and small files then had one needless wait in all, at 2 s.

A full window brings acknowledgements only once in each round trip, so files keep the longer timeout from a round trip of 1.8 s.

**Left.** The lease is unchanged, and no change was tried. Counting it from the evidence needs that time in each report. It
would leave a field peer on a satellite link as little as 1 s for a late renewal, so reports would have to be more frequent
too.

**Test.** `TestFileStallOverTwoSatelliteHopsIsNoticedWithinTheDeadline` in `internal/harness/simulation`.
`TestServerHealthEndsWithinALeaseOfTheLastPicture` is expected to fail.
