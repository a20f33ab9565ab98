# Delete removed the file of another call

**Found by** an independent model tester.

**Symptom.** `send` delivered one file in two calls to one browser. **Delete** in the open call deleted the other call's copy.

**Cause.** A keyed transfer ID does not depend on the session, and the page identified rows by that ID alone.

**Fix.** Rows, running downloads and their outcomes are identified by role, session and transfer.

**Cost.** None.

**Test.** "each call's copy of a file with the same transfer ID has its own row" in `web/test/browser/call-page-files.test.ts`.
