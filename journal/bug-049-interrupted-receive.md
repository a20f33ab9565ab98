# An interrupted receive exited 0 with a partial file

**Found by** an independent model tester.

**Symptom.** `receive` was restarted during an outage and then stopped. It exited 0.

**Cause.** It took the absence of reports for the absence of unfinished transfers.

**Fix.** It counts as idle only once the registry's transfers have arrived.

**Cost.** A `receive` that is stopped before the cluster has answered fails, even if no file is missing.

**Test.** `TestReceiveThatIsInterruptedBeforeTheClusterAnswersFails`.
