# Bug 22: `send` offers a cancelled file again

**Found by** an independent model tester, at bfc521f.

**How it showed.** The sender's link failed just after its offer was committed, and the expert cancelled the file. The same run offered it again under
a new ID, delivered it and exited 0. So did the rerun of a `send` that was interrupted while the expert cancelled.

**Cause.** `send` took the outcome of any transfer that it had never seen `active` for the outcome of an earlier run.

**Fix.** A cancellation is final for a run that has seen the transfer unfinished in any way: from its own offer, from its store or from the registry.

**Rejected.** Refusing a cancelled file for the rest of the session would leave no way to undo a mistaken click. A command that follows the report
of the cancellation is a new choice by the sender's user, so it sends the file.

**Cost.** None.

**Tests.** `TestOnlyACancellationThatPrecedesTheRunIsRepeated`, `TestResumedSendReportsACancellationInsteadOfRepeatingTheFile`.
