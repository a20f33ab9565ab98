# receive failed for a file whose replacement had arrived

**Found by** an independent model tester.

**Symptom.** A file changed during an interruption, and the next `send` was interrupted too. The third delivered it, but
`receive` exited 1.

**Cause.** The old transfer left the state when it failed, so the third run's offer did not name it as replaced.

**Fix.** The state keeps an interrupted transfer that did not complete until another of its source ends. It keeps the newest
2,048, which is one whole batch.

**Cost.** The state has one new field, with up to 2,048 descriptions of files and their paths, which each save writes. That time was not measured.

**Test.** `TestNewVersionReplacesATransferThatFailedInAnInterruptedRun`.
