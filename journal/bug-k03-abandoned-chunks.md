# Saved chunks are deleted after 7 days although the session lives

**Found by** an independent model tester, among the documented limits.

**Symptom.** A receiver stays away for 7 days while its sender keeps the session alive. Another session in the same directory then deletes
its partial files. A browser does the same, and after 24 hours if its storage is full.

**Cause.** A store has no token for another session, so it cannot ask whether that still exists, and judges by age.

**Fix.** The directory store deletes a partial file only when its own receiver learns that the transfer or the session has ended. The lock that protected
open files from other sessions is gone with the deletion. [The browser's store](bug-k03-browser-retention.md) has its own entry.

**Failed attempt.** The first fix still deleted old unverified files when a write found the disk full, so as not to fail a running transfer for one that has
probably ended. But a full disk is reported and can be cleared, whereas the source of the deleted chunks may be on a satellite link, or gone.

**Cost.** The partial files of a receiver that never returns stay until a user deletes them.

**Tests.** `TestSavedChunksOutlastAnAbsenceOfEightDays`, its variant `OnAFullDisk`, and `TestVerifiedFileIsNeverRemovedAsAbandoned`.
`TestOnlyAbandonedPartialFilesAreRemoved` required the deletion, and is replaced by `TestFullDiskRemovesNoPartialFileOfAnyAge`.
