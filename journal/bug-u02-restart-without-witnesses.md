# A third node cannot start while two are down (open after a power loss)

**Found by** an independent model tester.

**Symptom.** Its shards stop, although three nodes of five run with intact disks.

**Cause.** A starting replica needs three of the other four as witnesses, because its own disk may be an older copy.

**Fix.** After a power loss or a crash of the machine, none is possible while a rolled-back disk must be harmless.
Let A and B be down, C restart, and D and E run. In one execution C's
disk is current. In another, A, B and C committed a write that D and E missed, and C's disk was then replaced by the copy from the first
execution. C, D and E have the same state and get the same messages in both, so they must act alike, and starting loses a commit in the
second. A marker of a clean stop on the disk alone does not help, since it is copied with the disk. It would take a counter outside the disk, or commits on
four replicas, which would stop the shard whenever two nodes are down.

The operator knows whether the disk is current, and says so with `--assume-disk-intact`.

**Test.** `TestThirdNodeRestartsWhileTwoAreDown` is expected to fail. `TestRolledBackReplicaWaitsForTheOnlyOtherCopy` shows the other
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

## A planned reboot (fixed)

An independent review by a model noted that the argument above does not cover a graceful stop, since the memory of the running peers is outside the disk too.

**Fix.** A stopping node ends its replicas, gets a random token from each running voter, and stores the tokens as its last write. An issuer's replica keeps its token in memory,
binds it to the first process that presents it, and drops it at the fence of any other. A start whose tokens are all confirmed takes that bare majority as its quorum, and otherwise follows
the restart protocol, with a new generation and a copy. Issuers and the stopped node are a majority, so every other quorum includes an issuer, unless the configuration has changed; then the tokens do not count.

Simpler designs lose commits:

- Any two confirmations. The first start could use nodes 1 and 2, and a copy of its disk nodes 4 and 5.
- A token that the stopping node draws and sends. A delayed copy of that message would make it valid again after a later start.
- Leaving the restart of a process as it was. It could resume with the two nodes that are no issuers, and leave the tokens valid. It now needs the answer of one issuer.

**Cost.** A graceful stop takes a round trip and a sync longer, or up to 0.5 s if a voter has just fallen silent, and at most 2 s on a stalled disk. The tokens fail if an issuer restarts during the reboot. After a graceful stop, a process does not
resume with only nodes that were unreachable at that stop.

**Tests.** `TestThirdNodeRebootsWhileTwoAreDown`, `TestRegionRebootsWhileANodeOfAnotherIsDown`, `TestCopyOfAGracefullyStoppedDiskStartsOnlyOnce`,
`TestStoppedProcessDoesNotResumeAfterItsCopyHasStarted` and `TestRandomGracefulStopsLoseNoCommit`, which passed 600 seeds.
