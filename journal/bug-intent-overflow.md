# Bug: choices about ended transfers filled the intent

**Found by** an independent model tester.

**How it showed.** An application called `CancelTransfer` on each of 16,400 files after its completion. Every socket was then
closed for an oversized message, also after a restart.

**Cause.** An ID left the intent only when its transfer ended, which had already happened.

**Fix.** A choice about a transfer that is known to have ended has no effect. An instance does not know every earlier
transfer, so a list that exceeds the number of possible unfinished ones is also cut down to those. That repairs an affected
store too. Rebuilding the intent no longer takes quadratic time in the pending actions.

**Cost.** Cutting a list down searches the unfinished transfers once for each entry. It happens only above the limit, and its time was not measured.

**Test.** `TestChoicesAboutEndedTransfersDoNotAccumulate` in `internal/harness/simulation`.
