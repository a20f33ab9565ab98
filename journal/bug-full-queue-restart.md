# A sender with a full queue could not open its session again

**Found by** an independent model tester.

**Symptom.** A Go sender kept 2,048 files queued, and was killed while it checked the source of a completed one. Every later `Connect` failed with
"too many unfinished transfers".

**Cause.** The completed transfer no longer counted toward the limit, but stayed in the state until its outcome was reported. A new instance applied the limit to the state.

**Fix.** The limits apply only to new files, so a state that is already stored opens too. It has no cost.

**Test.** `TestSenderRestartsWithAFullQueueAndAnUnreportedCompletion`.
