# A third node cannot reboot while two are down (a limit, narrowed by healing)

**Found by** an independent model tester.

**Symptom.** Its shards stop, although three nodes of five run with intact disks.

**Cause.** A starting replica needs three of the other four as witnesses, because its own disk may be an older copy.

**Fix.** After a reboot of the machine, none is possible while a rolled-back disk must be harmless.
Let A and B be down, C restart, and D and E run. In one execution C's
disk is current. In another, A, B and C committed a write that D and E missed, and C's disk was then replaced by the copy from the first
execution. C, D and E have the same state and get the same messages in both, so they must act alike, and starting loses a commit in the
second. A marker of a clean stop does not help, since it is copied with the disk. It would take a counter outside the disk, or commits on
four replicas, which would stop the shard whenever two nodes are down.

The operator knows whether the disk is current, and says so with `--assume-disk-intact`.

The argument assumes fixed voters. Since [healing](registry-healing.md), it applies only if the third node crashes within 3 s of the others.

**Test.** `TestThirdNodeWaitsIfItCrashedTogetherWithTwoOthers` requires the wait, and `TestThirdNodeRestartsWhileTwoAreDown` the start after a demotion. `TestRolledBackReplicaWaitsForTheOnlyOtherCopy` shows the other
execution on three nodes.

## A restart of only the process (fixed)

An independent review by a model noted that the host's memory is a counter outside the disk. After each sync, and before any acknowledgement, the store writes its run ID
and write count to a file on tmpfs. A disk that matches has every acknowledged write, so the process differs from a paused one only by lost messages. If the restart
protocol has no quorum after 2 s, the replica continues its stored [generation](bug-k15-replaced-process.md#votes-of-the-earlier-process) with a bare majority.

- The count alone would accept a later copy from an earlier run, so the run ID must match too.
- The marker does not know that the node has run on another host meanwhile. That start had a higher generation, which every majority knows.
- The first version lost a commit. A process that waited on a rolled-back disk wrote a matching marker, and the next one resumed. A start without a match now
  erases the stored generation in its first write.

**Cost.** One write of 16 bytes to tmpfs for each sync. A snapshot of a virtual machine with its memory restores the marker too; one of a running node always bypassed the protocol.

**Tests.** `TestThirdProcessRestartsWhileTwoNodesAreDown`, `TestProcessesOfARegionRestartWhileANodeOfAnotherIsDown`, `TestProcessWithAnOutdatedDiskDoesNotResume`,
`TestRandomProcessRestartsLoseNoCommit` and `TestMarkerMatchesOnlyTheLatestDatabase`. The simulation's check that a starting replica has every earlier commit
now exempts one that resumes its generation.

**An interrupted fence.** An independent model tester stopped the second node during the third's fence. The replica had announced a new generation, and could neither complete it nor return to the
stored one. Resuming with the new one would be unsafe, since a second process with that ID may have completed a lower generation meanwhile. A current disk now keeps its generation through the
whole protocol; `TestProcessResumesAfterAnInterruptedFence` shows it.

## A planned reboot (tried and reverted)

An independent review by a model noted that the argument above does not cover a graceful stop, since the memory of the running peers is outside the disk too.

**Attempt,** in commit dabbbcf6. A stopping node got a random token from each running voter, and stored those as its last write. An issuer kept its token in memory for one
start, and a start whose tokens were all confirmed needed only that bare majority. It passed 600 seeds of random faults, and worked on five production nodes.

It is safe only if every other way to start reaches an issuer. An independent model tester showed the price within the hour. In both cases C stops with the tokens of D and E, and then starts beside A and B alone:

- A restart of the process had to wait for D or E. So after SIGTERM to all five nodes in order, the first three no longer started.
- A forced start did not wait. After it, one rollback of C to its disk of the stop was accepted by D and E, and lost 40 confirmed sessions.

**No fix keeps both promises.** Let C stop gracefully while A and B are unreachable. In one execution it reboots and returns to D and E. In another it first starts beside A and B, by either of those ways,
and commits while D and E hear nothing; its disk is then rolled back to the stop. C, D and E have the same state in both, whatever the stop left in them. So a planned reboot can start only if
those two ways wait for D or E, which stops the shard in another case as plain, and takes the bare majority from `--assume-disk-intact`. We kept the rule that has an override.
