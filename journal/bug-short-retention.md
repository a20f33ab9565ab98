# A short retention deletes a transfer that has no outcome

**Found by** an independent model tester.

**How it showed.** With `session-retention: 8s`, a finalizing file whose receiver had died never got its webhook.

**Cause.** The sweep deleted the session before the 15 s in which the receiver may confirm the file.

**Fix.** Format 4 keeps an ended session until each transfer has an outcome.

**Cost.** None.

**Tests.** `TestEndedSessionIsKeptUntilEachTransferHasAnOutcome`.
