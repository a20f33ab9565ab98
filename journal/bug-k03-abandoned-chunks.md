# Saved chunks are deleted after 7 days although the session lives

**Found by** an independent model tester, among the documented limits.

**Symptom.** A receiver stays away for 7 days while its sender keeps the session alive. Another session in the same directory then deletes
its partial files. A browser does the same, and after 24 hours if its storage is full.

**Cause.** A store has no token for another session, so it cannot ask whether that still exists, and judges by age.

**Partial fix.** The directory store deletes nothing by age alone. It removes such files only when a write finds the disk full, and never a
verified file, which no sender repeats.

**Cost.** The partial files of a receiver that never returns stay until the disk is full, and its verified files for good.

**Still open.** On a full disk, and in a browser, the chunks are deleted as before, and the sender sends them again. Keeping them on a full
disk would fail a running transfer for one that has probably ended.

**Tests.** `TestSavedChunksOutlastAnAbsenceOfEightDays`, `TestVerifiedFileIsNeverRemovedAsAbandoned`. The variant on a full disk is expected to
fail. `TestOnlyAbandonedPartialFilesAreRemoved` required the deletion by age; it keeps its assertions, with a full disk as the trigger.
