# Clearing the site's data stopped all files of a call

**Found by** an independent model tester.

**Symptom.** After one peer's site data was cleared, no file moved until a reload, and the page blamed the other peer's storage.

**Cause.** The browser closes the IndexedDB connection, which the SDK never reopened, as on a [full disk](bug-005-browser-full-disk.md).

**Fix.** Reconnecting was not enough: the missing record would have read as a takeover and ended the call, and an open handle can outlive
its deleted file. An instance that still holds its Web Lock and finds no record now drops all handles and stores its claim again. A transfer
that has lost chunks fails at the verification of its file. The first attempt closed the handles, which blocks Chromium's worker for ever
once their storage is gone. A close that coincides with the clearing still does that, and no check can
precede it atomically. So the engine's worker replaces a storage worker that has left a call unanswered for a second, has no record, and then ignores a ping for
another second. A timeout alone was rejected, because a slow flush looks the same. The successor keeps the start count, so it fences no newer tab.
A blocked worker that holds the redo log's Web Lock, which it does for moments every 5 s, may still block its successor.

**Cost.** Until that verification, the transfer's progress still counts the lost chunks. Each close of a file reads the record once more.

**Test.** "a call and its files continue after the receiver's site data is cleared" in `web/test/browser/durability.test.ts`. The test of the
blocked close in `offline-storage.test.ts` replaces that close with an endless loop, because the race cannot be timed.
