# A restarted sender reported 0 saved bytes

**Found by** an independent model tester.

**Symptom.** Progress fell to 0 at a sender's restart, and stayed there until the registry answered.

**Cause.** The state held an outgoing file's source, but nothing of its record.

**Fix.** The state holds the saved ranges, and the first report of a new instance has them. Its `State` stays 0, since the transfer may have
ended meanwhile. Withholding that report would need no write, but a user without a network could then neither see nor cancel the file.

In the first version, each report in Go waited for the newest state. On a disk that needs over a second for a write, there was always a newer one, and the reports
fell further and further behind. Each now waits only for the state that preceded it (`TestProgressBuildsNoBacklogOnASlowStore`).

**Cost.** A sender writes its state about once a second while a file progresses. If that write fails, the next
instance starts from the last value that was stored.

**Test.** `TestSavedBytesDoNotDecreaseAcrossARestartOfTheSender`.
