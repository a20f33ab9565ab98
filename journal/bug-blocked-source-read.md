# One blocked read stopped every outgoing file

**Found by** an independent model tester.

**Symptom.** A read of one source never returned. Other files did not move, even after its cancellation, the transfer never failed, and
`Done` stayed open.

**Cause.** The read used the read-ahead of all files. The disk timeout was checked only when an operation returned, and the engine stops only
after every operation.

**Fix.** A read stops counting toward the read-ahead after 2 s, or when its transfer stops, and fails its transfer after 10 minutes. The Go
driver frees its slot after 1 s, and abandons it once the engine has stopped. A short timeout with a retry would never finish a slow source.

The check of a source at completion blocked the outcome and `Close` in the same way. It hashes up to 2 GiB, so its timeout of 30 s counts from its last read.
A change behind so long a block goes unreported. `Close` abandons the check after 1 s and reports nothing, so that the next instance can still find a change.

**Cost.** A read that never returns keeps its goroutine and its buffer until the process ends. A source that blocks for over 10 minutes fails although it might have returned.

**Tests.** `TestBlockedSourceHoldsBackNeitherOtherFilesNorDone`, `TestReadThatNeverReturnsFailsTheTransfer`, `TestCloseDoesNotWaitForASourceThatBlocksAtCompletion`,
`TestBlockedSourceDelaysTheOutcomeOnlyUntilTheTimeout`, `TestSlowSourceIsCheckedToItsEnd`, `TestCloseLeavesABlockedCheckToTheNextInstance`.
