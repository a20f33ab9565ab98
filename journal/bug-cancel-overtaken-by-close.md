# A browser's close overtook a cancellation

**Found by** an independent model tester, as a lead from reading.

**Symptom.** After `cancelTransfer(id)` without `await` and then `close()`, the next instance did not cancel the file.

**Cause.** `cancelTransfer` and `setTransferPaused` always awaited the start of the file's import, so a later call reached the worker first.

**Fix.** They post the action at once unless the import is still being recorded. The file has then not been offered.

**Cost.** None.

**Test.** "a cancellation that is not awaited precedes the close that follows it" in `web/test/browser/offline-storage.test.ts`.
