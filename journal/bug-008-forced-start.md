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
A cluster below format 4 has no lineage.

**Cost.** One entry and one snapshot in each group for each forced replica, at most. Afterwards 7 bytes in each Raft message and configuration. Putting back copies of all of a shard's disks from before a
forced start needs the flag again.

**Tests.** `TestQuorumOfALostHistoryOverwritesNoLaterCommit` replaces the expected failure of that name. It checks each history separately, lets the lost one commit too, and varies
who restarts. `TestForcedStartDiscardsALineageWithoutALog` and `TestRandomForcedStartsOfIntactDisksLoseNoCommit` look for harm from the fix.

## Lost nodes whose IDs were replaced

An independent model tester replaced nodes 3 to 5 under their IDs at new addresses, and started the lost processes again. These reached nodes 1 and 2, yet stayed ready, answered 404 for
confirmed sessions, and confirmed 20 of 20 new ones that were lost.

**Cause.** Of two processes with one ID, a node ignores the one with the older disk, and the mesh sends only to the other's address. So no message ever carried the lineage to the lost nodes.

**Fix.** A node answers the announcement of an ignored process at the address in it, on a separate connection, with the committed configuration and the generations of each group that has a lineage.
The lost replica then stops. It stores the generations, so three such processes no longer resume among themselves. The simulation had one machine for each ID, and now routes by address too.

**Rejected.** Accepting the older process for a moment would move the address of the ID, and so drop the replacement's messages.

**Cost.** After a forced start, one message every 100 ms from each node that hears an ignored process, and a connection to it.

**Tests.** `TestReplacedQuorumThatReachesASurvivorServesNothing`, `TestReplacedQuorumThatWasToldDoesNotResumeAlone` and `TestSendToAddressReachesOnlyTheSecondProcessOfANode`.

## A lost quorum that has no answer from a forced node (open)

What remains is a lost quorum at whose known addresses no forced node has answered: those are down, cut off, or have all moved, or the answer is still on its way.

**No fix is possible.** Take nodes 3 to 5 with intact disks, and nodes 1 and 2 silent. In execution A, nodes 1 and 2 have failed. In execution B, the operator took 3 to 5 for lost and forced a start
from 1 and 2, which are now down, cut off or elsewhere. The forced start wrote only to disks that 3 to 5 cannot read, so their disks, clocks and messages are equal in both, and they act alike.
In A they must serve, since any two of five nodes may fail. So they serve in B. Each way to tell the two apart fails:

- *Waiting for every member at a start.* One surviving disk suffices for a forced start, so only an answer from all would do, and one failed node would then block every restart.
  It would not even help against lost nodes that were only cut off or paused, since those never start.
- *A lease that the forced start waits out.* The lost nodes are a majority and renew it among themselves. A lease that needs every member ends with any one failure.
- *Relays or peers as witnesses.* In B they may be as unreachable as nodes 1 and 2, or have restarted, and in A the nodes must work without them. A writer through the API needs neither.
- *Forced nodes that call the former addresses for ever.* That covers only survivors that have all moved, and keeps dialing hosts that the operator has given up.
- *Keeping both histories.* Both may have granted the same epoch of a session, or have given one transfer two outcomes, so no merged state honours both.

The flag is thus the operator's statement that the lost nodes stay off, and the first step of the procedure says so. `TestQuorumOfALostHistoryConfirmsNoWrite` is execution B.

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

## A leader without the flag marked no rollback

An independent model tester forced only one region's two nodes, as docs/regions.md says. In the shards that the other region led, 4 of 8 calls used an epoch twice, and a paused camera sent again.

**Cause.** Only a leader that had the flag itself proposed the command that skips the lost versions and epochs. Any leader commits the lineage of a forced follower.

**Fix.** The leader appends that command directly before the entry with the new lineage. A leader that fails between the two leaves the lineage due, so its successor appends both.

**Rejected.** Marking after the lineage has risen loses the mark if the leader fails in between, unless the registry stores the lineage too.

**Cost.** One more command for each lineage. The flag on one node now marks every shard of which it holds a replica. A cluster below format 4 still needs the flag on all nodes.

**Tests.** `TestLeaderWithoutTheFlagCommitsTheRollbackCommandFirst` and `TestRollbackCommandEndsTheSessionOfARestartedPeerThatSawALostCommit`.
