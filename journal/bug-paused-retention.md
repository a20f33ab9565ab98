# A pause shortened the retention of a later end

**Found by** an independent model tester.

**Symptom.** After a single node was suspended for 13 s, a session was deleted within 5 s of its end, under a retention of 12 s.

**Cause.** A session carries the clock of the previous sweep, and the next sweep added the whole pause to it.

**Fix.** A sweep advances the clock by at most one interval.

**Cost.** The time of a pause does not count toward expiry.

**Test.** `TestPauseOfTheLeaderDoesNotShortenALaterRetention`.
