# A third node cannot restart while two are down (open)

**Found by** an independent model tester.

**Symptom.** Its shards stop, although three nodes of five run with intact disks.

**Cause.** A starting replica needs three of the other four as witnesses, because its own disk may be an older copy.

**Fix.** After a reboot of the machine, none is possible while a rolled-back disk must be harmless.
Let A and B be down, C restart, and D and E run. In one execution C's
disk is current. In another, A, B and C committed a write that D and E missed, and C's disk was then replaced by the copy from the first
execution. C, D and E have the same state and get the same messages in both, so they must act alike, and starting loses a commit in the
second. A marker of a clean stop does not help, since it is copied with the disk. It would take a counter outside the disk, or commits on
four replicas, which would stop the shard whenever two nodes are down.

For a restart of only the process, a fix is left to try, as an independent review by a model noted: a marker in the host's memory, such as
/run, is a counter outside the disk. It detects a replaced disk, but not a restored snapshot of a virtual machine with its memory.

The operator knows whether the disk is current, and says so with `--assume-disk-intact`.

**Test.** `TestThirdNodeRestartsWhileTwoAreDown` is expected to fail. `TestRolledBackReplicaWaitsForTheOnlyOtherCopy` shows the other
execution on three nodes.
