# A blocked log output stopped a node that stayed ready

**Found by** two independent model testers.

**Symptom.** With standard error on a full pipe or a frozen file system, API requests hung and replicas stopped, while `/readyz` gave 200.

**Cause.** Log lines were written on the goroutine that produced them, including the one that runs Raft. Readiness was the last status that
this goroutine had published, of any age.

**Fix.** Signaling nodes and relays queue up to 4 MiB of lines for a goroutine of their own, and drop and count the rest. An exit waits up
to 2 s for the queue. A status that is 2 s old is not ready.

**Cost.** A crash loses the lines that are still queued.

**Test.** `TestNodeStartsAndStopsWhileNobodyReadsItsLog`, `TestBlockedLogDropsAndCountsWholeLines` and `TestBlockedNodeGoroutineIsNotReady`.
