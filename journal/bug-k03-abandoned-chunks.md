# Saved chunks are deleted after 7 days although the session lives

**Found by** an independent model tester, among the documented limits.

**Symptom.** A receiver stays away for 7 days while its sender keeps the session alive. Another session in the same directory then deletes
its partial files. A browser does the same, and after 24 hours if its storage is full.

**Cause.** A store has no token for another session, so it cannot ask whether that still exists, and judges by age.

**Partial fix.** The directory store never deletes a verified file by age. That was the case without a remedy, because no sender repeats a
`finalizing` file. Such a file now stays until its receiver returns.

**Still open.** Unverified chunks, and all partial files of a browser, are deleted as before, and the sender sends them again. Keeping them
would keep up to 2 GiB for each transfer whose receiver never returns, against the documented cleanup. Keeping both promises needs a way
for a store to learn that a session has ended, which was not attempted.

**Tests.** `TestVerifiedFileIsNeverRemovedAsAbandoned`. `TestSavedChunksOutlastAnAbsenceOfEightDays` is expected to fail.
