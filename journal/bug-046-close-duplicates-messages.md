# Bug 46: Close blocked and duplicated messages

**Found by** an independent model tester.

**How it showed.** A receiver with a slow message callback and a backlog called `Close`. That took 13 s, and the next
instance got 260 of 300 messages again.

**Cause.** The whole callback queue ran after the engine had stopped, when no receipt could leave.

**Fix.** A stopped instance skips the reliable messages whose callbacks have not begun, since the sender keeps them for the
next one. It still delivers them if nobody would send them again: after a leave or the session's end, if the sender has
closed, or if it has no receipts.

**Cost.** Each reliable message takes the session's mutex once more; that was not measured. A skipped message is delivered only if another instance starts.

**Test.** `TestCloseLeavesWaitingMessagesToTheNextInstance` in `client`.
