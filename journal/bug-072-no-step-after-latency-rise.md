# Bug 72: the ladder never climbed after a lasting rise of the round trip

**Found by** an independent model tester.

**How it showed.** A tunnel moved from cellular to satellite under the same address. 40 s later a decoder needed a rejoin,
and got none in 73 s.

**Cause.** Everything above a route's least round trip ever counted as a queue. A full queue suppresses steps, and the
signals on which they depend.

**Fix.** A delay that has stayed above 400 ms for 30 s counts as part of the route. A first attempt applied that only in the
ladder, and failed because no signal showed the peer to be reachable.

**Cost.** A call that stays stalled behind other flows' queue for over 30 s now takes steps, within the backoff.

**Test.** `TestLadderClimbsAfterALastingRiseOfTheRoundTrip` in `internal/harness/simulation`.
