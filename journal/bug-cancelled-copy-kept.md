# A browser kept the copy of a file that was cancelled during a read

**Found by** `web/test/browser/files.test.ts`, which timed out once on overloaded cores while it waited for a cancelled file's deletion.

**Cause.** The sender removed its copy as soon as the transfer had ended, while a read could still be running. That read opened the copy again between the removal's close and its
`removeEntry`, which then failed. The error was ignored, so up to 2 GiB stayed until the next instance or the session's end. The failed run did not record which
file was left; the order was found by reading, and forcing it leaves the copy.

**Fix.** The transfer's last operation, which follows every read, removes the copy again. The first removal stays, since it frees the space without waiting for the reports.

**Cost.** One more removal, usually of nothing, for each sent file.

**Test.** `web/test/browser/slow-store.test.ts` forces that order.
