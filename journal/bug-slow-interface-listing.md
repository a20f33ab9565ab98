# Opening a path stopped a working call while the system listed its interfaces

**Found by** a model developer: `TestRollingRestartStallsNoSession` failed once in 20 runs, with a gap of 1.02 s during a relay's drain.

**Wrong guess.** The fence of the path switch. A trace showed a gap of 0.9 s on a direct call, under one epoch, right after the grant of a new standby. Three other calls of the process paused at the same time.

**Cause.** To bind a new socket to its device, a Go peer reads the system's interfaces and routes, under one mutex of the process. Linux holds that back while any network device of the machine changes,
as when other tests delete namespaces. A peer opens paths and sends datagrams in one queue, so it sent nothing meanwhile.

**Fix.** A reading runs on its own goroutine. After 50 ms, new sockets use the previous one.

**Cost.** During such a delay, a socket for an address that is newer than the previous reading is not bound to its device.

**Test.** `TestNewSocketsDoNotWaitForASlowReadingOfTheSystem`.

## The list of uplinks

A peer that discovers its uplinks by itself also waited for a current list whenever it opened a path.

**Fix.** After 50 ms, it gets the previous list too. Only the poll for changes, which has its own goroutine, still waits, so a change is reported no later than before.
A list that was over 5 s old when the reading began is not used: no session was polling, and the machine may have moved to another network.

**Cost.** A path that opens during such a delay starts on the previous uplinks, until the next poll after the reading. A session that starts in an idle process still waits.

**Tests.** `TestOpeningAPathDoesNotWaitForASlowListingOfUplinks`, `TestChangeOfUplinksIsReportedAsSoonAsASlowReadingEnds` and
`TestFirstSessionAfterAnIdlePeriodGetsCurrentUplinks`, on a modelled reading only.
