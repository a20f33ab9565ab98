# New leaders stepped down between distant regions

**Found by** an independent model tester.

**Symptom.** With regions 376 ms apart, below the documented 380 ms, a restart left shards without a leader for 8 to 22 s.

**Cause.** Raft's quorum check was set to eight heartbeats of 50 ms. The first may follow the election at once, so the check came after as
little as 350 ms, before any answer.

**Fix.** With regions, the check is derived from the largest supported round trip, plus one heartbeat for that phase and one for the
followers. That gives 500 ms.

**Cost.** With regions, a leader without a majority steps down 100 ms later. Its followers do not wait for that.

**Test.** `TestRegionsAtTheLargestRoundTripKeepANewLeader`.
