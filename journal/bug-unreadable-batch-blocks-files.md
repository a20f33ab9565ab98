# Unreadable sources stopped the readable ones

**Found by** an independent model tester.

**Symptom.** With 200 photos on a failed card, a file from another disk did not move, and only 64 photos failed in each 10
minutes.

**Cause.** Failing transfers kept the 64 slots of the pipeline. An urgent one also took all read-ahead.

**Fix.** A transfer whose reads fail or hang uses neither. It retries one chunk, and at most two such retries run at once.

**Cost.** Failing sources take turns at their retries, so one that is readable again can wait behind the others. That delay was not measured.

**Test.** `TestUnreadableSourcesHoldBackNoOtherAndFailTogether`.
