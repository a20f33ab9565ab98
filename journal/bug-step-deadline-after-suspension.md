# Bug: a suspension during the join delayed the first step to 42 s

**Found by** a model that reviewed changed tests: the bound of `TestStepDeadlineIsBoundedAfterSuspensionDuringJoin` had been raised from 20 to 23 s.

**Cause.** The only round trip that a call without routes measured was that of its first description, which had waited in the suspended peer's
socket. The deadlines of the ladder then used the greatest round trip, 4 s.

**Fix.** The signals by which stalled peers show their presence also carry probes, which replace an implausibly long round trip. They cost about 20 bytes each.

**Test.** That test, with its bound of 20 s again.
