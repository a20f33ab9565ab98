# One client saturated a shard's leader within its budgets

**Found by** an independent model tester, with a protocol client and a valid token.

**Symptom.** Repeated hellos of a session with 4,096 finished files, or reports of 64 freezes each, made the reads and joins of the shard's other calls fail.

**Cause.** A first update was charged for the 8 KiB that it kept, not for the transfers that were sorted to select them. A freeze report was charged for its size,
although each freeze decodes the whole history.

**Fix.** Both are charged. The first charge is capped at a quarter of the burst, because one restart can cause several first updates.

**Wrong guess.** On reading the code, we had dismissed the first, since the budget did count each transfer. It counted 4 bytes.

**Tests.** `TestRepeatedHellosPayForTheOutcomesThatTheyOmit` and `TestFreezeReportsPayForTheHistoryThatTheyVisit`.

## Requests of an ended session

**Found by** an independent model tester, as a lead about `confirm_transfers`.

**Symptom.** In the leader's test fixture, each request of an ended session with 4,096 files took a follower 7 ms, and the budget allowed 1,000 a second.

**Cause.** Followers hold a settled session packed, so any command for it decodes and encodes all of it. The search for the confirmed transfers, which the tester suspected, took 50 µs.

**Fix.** Both are charged.

**Cost.** After the end of a session of 450 KB, its peer gets about five requests a second. A confirmation that is awaited precedes the settlement, and pays only for the search.

**Test.** `TestRequestsOfAnEndedSessionPayForItsSize`.
