# Full browser storage deleted the saved chunks of a live session

**Found by** a model that compared the documents with the promises.

**Symptom.** With full storage, the unfinished files of a session that had been opened 24 hours earlier were deleted.

**Cause.** That age was taken as proof of the session's end, but the other peer can keep a session alive. It also counted from an instance's start, not from
its last use.

**Fix.** Full storage deletes no unfinished file. The call page lists those of closed calls with a **Delete** button. The time of use is stored with each
state and every hour. A limit of 7 days remained at first, with the same fault. A browser without a token cannot learn whether a session lives, so age now
removes only the record of a session that has no file.

**Cost.** Abandoned transfers stay until the user or the application deletes them.

**Test.** "full storage keeps the saved chunks of a call that was last open two days ago" in `web/test/browser/call-page-files.test.ts`.
The retention test in `storage.test.ts` required the deletion. It now requires that the files stay, and checks the same conditions on the record.
