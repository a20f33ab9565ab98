# Slow disks left shards without a leader for half a minute

**Found by** an independent model tester.

**Symptom.** With syncs of about 1 s on all nodes, one restart left shards without a leader for 22 to 36 s.

**Cause.** A vote waits for a sync, but voters kept the timeout of 170 ms, and began the next term before the winner was heard.

**Fix.** After voting, a replica neither starts nor supports another election for three syncs of a majority. Simulated elections now take 4
to 5 s. Healthy disks add no wait.

The first attempt used only the local sync time. With one fast disk among four slow ones, a shard then committed nothing for a minute. Nodes
therefore announce their sync times.

**Cost.** On slow disks, a split vote is repeated later.

**Test.** `TestSlowDisksElectALeaderWithinAFewSyncs`.
