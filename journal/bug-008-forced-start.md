# A forced start lost commits that a surviving disk held

**Found by** an independent model tester, who followed case 2 of docs/backup.md with two surviving disks of five, one of them behind.

**Symptom.** 600 of 700 confirmed sessions were gone. The node with the newest disk then either rejected every log copy for ever, or
started from its own log. In the second case all nodes were ready with two histories, and later commits were lost too.

**Cause.** With `--assume-disk-intact`, any three replies were a quorum, so the older disk and two empty ones elected a leader without hearing the
newest. The new history then reused the terms and indexes of the lost one. Raft answers an append below its commit index with that
index, so the diverged replica acknowledged entries that it never stored.

**Fix.** A forced start needs an answer from every stored and configured member, or a majority of voters that hold a log. The configured
members matter because the older disk may not know a node that was added later. A majority of logs first waits 10 s for the others,
unless a replica is already running. [Diverged replicas](bug-k05-diverged-replicas.md) are now detected and replaced.

Always waiting for all members would be simpler, but the flag is also the way to start three intact disks while two nodes are down.

**Cost.** A shard with fewer than three disks waits until every lost node has its replacement. A bare majority starts 10 s later.

**Tests.** `TestForcedStartKeepsTheNewestSurvivingLogInAnyStartOrder` and `TestForcedStartWaitsForAMemberThatTheOlderDiskDoesNotKnow`.
