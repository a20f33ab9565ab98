# One client saturated a shard's leader within its budgets

**Found by** an independent model tester, with a protocol client and a valid token.

**Symptom.** Repeated hellos of a session with 4,096 finished files, or reports of 64 freezes each, made the reads and joins of the shard's other calls fail.

**Cause.** A first update was charged for the 8 KiB that it kept, not for the transfers that were sorted to select them. A freeze report was charged for its size,
although each freeze decodes the whole history.

**Fix.** Both are charged. The first charge is capped at a quarter of the burst, because one restart can cause several first updates.

**Wrong guess.** On reading the code, we had dismissed the first, since the budget did count each transfer. It counted 4 bytes.

**Tests.** `TestRepeatedHellosPayForTheOutcomesThatTheyOmit` and `TestFreezeReportsPayForTheHistoryThatTheyVisit`.
