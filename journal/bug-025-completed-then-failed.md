# A restarted sender reported completed files as failed

**Found by** an independent model tester.

**Symptom.** A sender repeated its `SendSource` calls with their idempotency keys, and the session ended before the replies. Transfers
that it had reported as `completed` became `failed`.

**Cause.** The store kept no outcome of an outgoing transfer, so a repeated offer looked new, and the end of the session failed it.

**Fix.** The state lists the newest 4,096 completed and cancelled outgoing transfers, as many as the registry keeps. A repeated offer reports
no uncommitted state, and gets the stored outcome if the session ends first. It is not answered from the store at once, because the store
may belong to an earlier session with the same ID.

[A later fix](bug-048-pruned-transfers.md) removed the bound on completions.

**Cost.** 8 bytes of state for each listed transfer. Transfers that an earlier release finished are not listed.

**Test.** `TestRepeatedOfferKeepsItsOutcomeWhenTheSessionEndsFirst`.
