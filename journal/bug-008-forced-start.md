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

## Member lists and replica sets of the lost history

**Symptom.** A lost node that returned after the forced start imposed its newer member list. The test for that led to worse: its replica sets also counted as
committed, so the nodes that they omitted deleted their logs, with the commits since the forced start.

**Cause.** Both are spread by gossip, outside Raft, and the newer one won. The forced start raised the terms, but neither of these.

**Fix.** A topology is ordered by the latest term in which a leader had it, and then by its version. A replica ignores a replica set from before the last term of
its log unless the log has it, which Raft guarantees within one history. A leader that hears of such a set commits its own again, which then is the newer one.

**Failed attempt.** Repeating the set once after `--assume-disk-intact` missed an undeclared rollback: a node that the lost history had removed from a
shard stayed silent, and never got its replica back. It now reports the contradiction to the leader.

**A regression.** An independent model tester found that the new term also replaced a newer member list which other surviving disks held. A leader that already knows a later
version now commits it first; `TestForcedStartKeepsTheNewestSurvivingMemberList` shows it.

**Cost.** After each election in the topology group, every node stores the topology once more. The order of topologies needs format 4.

**Tests.** `TestMemberListOfALostHistoryIsIgnored` and `TestReplicaSetsOfALostHistoryDeleteNoReplica`.

## A quorum of the lost history returns

An independent model tester grew five nodes to nine, and forced nodes 1 to 4 to start from older disks. After further commits they were killed, and nodes 5 to 9
started 3 s before them, against step 1 of the procedure. 28 of 100 confirmed sessions were lost.

**Cause.** The lost nodes are a quorum of their own replica sets, and their restart takes a later term from the clock. Only terms ordered the two histories.

**Fix.** A leader that is forced, or counts a forced replica, commits a configuration with a new *lineage* before any further command. Every write after it is
therefore on a majority that knows the lineage to be committed. Configurations and topologies are ordered by lineage first. A node drops the Raft messages and
leadership claims of a lower one, and answers with its own. A log without the committed lineage is not led, not copied and not ready, and is replaced if it has diverged.

**Rejected.**

- A large step in the term. A fence raises the terms of the lost nodes too, after which their next leader has the later one.
- A lineage in each log's hard state, set by the forced start itself. A forced node that stops at once would later outrank the majority that continued without it.
  `TestInterruptedForcedStartOverwritesNoLaterCommit` guards that.
- A new incarnation. Nodes that were only down during the forced start would have to be erased by hand.

**Limits.** The lost nodes cannot learn of the forced start while they reach none of its nodes, so they confirm writes until then. One of the two histories must go, and it is
theirs, with an error in the log. `TestQuorumOfALostHistoryConfirmsNoWrite` is expected to fail. If the forced nodes stop within the few round trips before the topology has its lineage, the lost member list wins, but the shards keep the forced data.
An independent model tester showed that lost nodes whose IDs were replaced are never told, even without a partition: the mesh sends to one address for each ID, which is the replacement's.
A cluster below format 4 has no lineage.

**Cost.** One entry and one snapshot in each group for each forced replica, at most. Afterwards 7 bytes in each Raft message and configuration. Putting back copies of all of a shard's disks from before a
forced start needs the flag again.

**Tests.** `TestQuorumOfALostHistoryOverwritesNoLaterCommit` replaces the expected failure of that name. It checks each history separately, lets the lost one commit too, and varies
who restarts. `TestForcedStartDiscardsALineageWithoutALog` and `TestRandomForcedStartsOfIntactDisksLoseNoCommit` look for harm from the fix.

## The surviving disk precedes a removal (open)

An independent model tester kept only a disk that had missed the replacement of node 5. The forced start waited for node 5, because `listRecipients` includes the stored members.

**No safe fix.** In one execution node 5 was replaced by 6, the only disk missed that, and the configuration is current. In another, 6 was replaced by 5, whose
disk is the newest and boots late, and the configuration was not regenerated. Both have a stored list with 5, a configured list with 6, an empty node 6 and a silent
node 5. Starting loses the commits of node 5 in the second, and no surviving disk records the removal in the first. So the start waits, and names the node.

**Tests.** `TestForcedStartDoesNotWaitForARemovedMember` shows the bug. `TestEmptyNodeWithARemovedIDCompletesAForcedStart` shows that the documented remedy works.
The empty node's member list must include itself, and node 6 is not ready until it is added again.

## Lost disks as witnesses

An independent model tester replaced nodes 3 to 5 under their IDs. Later the lost hosts booted beside nodes 1 and 2, which had the lineage but lagged. Over 80 confirmed sessions were lost.

**Cause.** The lost disks counted toward the restart quorum, so all five continued from the lagging log.

**Fix.** A log without the committed lineage counts as an empty one.

**Cost.** Nodes that were down during a forced start need three replicas with its lineage to start.

**Tests.** `TestLostDisksAreNoWitnessesForLaggingReplicas` and `TestNodesThatMissedAForcedStartCatchUp`.
