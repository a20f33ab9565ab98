# A single node started without the end of its log

**Found by** two independent model testers.

**Symptom.** After one inverted bit in the write-ahead log, or its truncation or deletion, a single node was ready without a warning, and 90 of 100
confirmed sessions were gone. In a cluster the same damage made a rolled-back replica instead of an empty one, and only one of those is tolerated.

**Cause.** Pebble takes such damage for a write that a crash interrupted, and nothing else recorded how far the log was synced.

**Fix.** Each write stores a count of writes in the database and then in `log/WRITE-COUNT`. A database with a lower count than the file is
corrupt. The check opens the database read-only, because a normal open deletes the damaged file. `--assume-disk-intact` skips it, which
also covers a directory that was copied while its node ran.

The previous release refuses unknown keys, and a node may go back to it during an upgrade. So the count has the form of the hard state of a
group that cannot exist. Pebble's own sequence number was the first idea, but only a write reveals it, and repeated starts would advance it
until the check passed. A marker of a clean stop would have missed damage after a crash.

**Cost.** A single node syncs twice for each write. A node with peers writes the file without a sync, so after a power loss it may lag by the
kernel's write-back delay; damage within that lag is an ordinary rollback. A start reads the write-ahead log twice.

**Tests.** `TestSingleNodeOpensWithAllWritesOrNotAtAll` and `TestShortLogOfAKilledMemberIsQuarantined`. `TestPowerLossAtAnyOperationIsNoCorruption`
guards against false alarms.
