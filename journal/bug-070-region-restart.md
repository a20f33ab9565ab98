# A region cannot restart while a node of another is down (a limit)

**Found by** an independent model tester.

**Symptom.** With 2+2+1 nodes and one down, a power loss of another region with two nodes stops every shard, although four nodes run.

**Cause.** A region may return with all its disks rolled back, so its starting replicas are no witnesses for each other. That leaves two of
the three that each needs.

**Fix.** None without giving up that promise. A write may be on the region's two nodes and the one that is down. If the region is then
rolled back, the four running nodes are in exactly the state that they would have without the write and the rollback; see [the same argument
without regions](bug-u02-restart-without-witnesses.md). Requiring two copies outside every region for a commit would stop all writes while a
region is down. The documents now state the limit and the override.

**Test.** `TestRebootedRegionWaitsForANodeOfAnotherThatIsDown` requires the wait. `TestRolledBackRegionWaitsForTheOnlyOtherCopy` shows the
other execution that the nodes cannot tell from it.
