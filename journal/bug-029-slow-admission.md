# A round trip of 280 ms at one node stopped all admission

An independent model tester delayed the link of the node that led shard 0, in a cluster without regions. Commits worked and every node was ready, but
the only join stayed `admission_queued` for as long as the delay lasted.

**Cause.** The admission leader voids a confirmation of its leadership that took over 250 ms, since the process may have been paused and a successor may be
granting. It learned the usual duration only on a node with a region, and then only up to 1 s. Raft adapted to the delay, so every confirmation succeeded and was void.

**Fix.** Every node learns the duration, as the least of the last three, so one pause still changes nothing. The fixed bound now limits only how long a
confirmation counts after it is due. Admission thus works at any round trip at which Raft does. From 100 ms, confirmations run continuously, which keeps the whole budget.

**Cost.** The first two confirmations after a rise of the delay are void. An idle leader with such a round trip keeps one confirmation in flight.

**Test.** `TestJoinIsAdmittedAtAnyRoundTripToTheMajority`. The first attempt worked.
