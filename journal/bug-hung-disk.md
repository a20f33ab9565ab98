# A frozen disk never failed its transfer

**Found by** an independent model tester.

**Symptom.** The receiver's file system was frozen, and the sender waited without limit.

**Cause.** The timeout was checked only when an operation returned. Eight blocked operations also stopped the outgoing files,
which shared their semaphore.

**Fix.** A transfer fails once the store has answered no operation for 10 minutes. A slow disk that works must not lose saved
chunks, so each pending operation on a whole file adds 1 s for each MB, and a suspension of the process restarts the timeout.
Reads, source checks and the store have separate semaphores.

The receiver's own report and `Close` still waited for its disk. A report now waits for the state for 10 minutes, and a stopped instance abandons a store that has answered
nothing for 30 s. Abandoning operations while the engine runs was rejected, because their repetitions would overlap them on one file.

**Cost.** An abandoned call keeps its goroutine, and can still publish a `finalizing` file after `Close`. A newer instance fences it.

**Test.** `TestWriteThatNeverReturnsFailsTheTransfer`, `TestBlockedIncomingFilesHoldBackNoOutgoingFile`,
`TestBlockedStoreDelaysTheOutcomeOnlyUntilTheTimeout`, `TestCloseAbandonsABlockedStoreAndLosesNoFile`.
