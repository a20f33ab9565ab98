# A registry that heals

## Problem

A starting replica needs three of the other four voters as witnesses ([restart protocol](restart-protocol.md)). When a region with two
voters is down and one more node reboots, its shards stop until the region returns. In `region-blackout`,
[70% of the frozen time](where-the-time-goes.md) waited for that.

## Options

Virtual time: 12 nodes in three regions 90, 170 and 210 ms apart, 24 shards, one write to each every 50 ms. Each region failed in turn,
one run each. A node of the next region then rebooted for 8 s, and the region returned 25 s after that crash. The figures are the longest gap
between two commits of any shard. The loss of the region itself costs 0.7-1.3 s with every option.

| Option | While healing | Reboot 12 s later | Shards stopped over 2 s | Reboot at the same moment | Bytes written for a write |
|---|---|---|---|---|---|
| Five fixed voters | | Until the region returns | 7-10 | Until the region returns | 615 |
| Demotion | 0-0.7 s, for the handovers [below](#leaders) | 9.0-10.5 s | 7-10 | The same | 615 |
| **Demotion and a substitute** | 0.5-1.7 s | **0.6-1.8 s** | 0 | The same | 615 |
| Six fixed voters, 2+2+2 | | 9.0-10.4 s | 11-12 | 9.0-10.4 s | 820 |

Six voters are `ReplicaCount = 6` with healing off. They alone survive the simultaneous reboot. But every commit then needs four disks, each
write costs 20% more applied commands and 33% more bytes at all times, and a later reboot stops more shards for its whole length. Clusters of three
and five nodes, which are the common ones, would gain nothing. We kept five.

The runs with a demotion had the handovers at 3 s, not yet at 6 s.

The prototype *removed* the voter. We demote it to a learner instead: it keeps its log, so after a short outage it needs no snapshot, and a
forced start can still use that disk. Shrinking five voters to three was rejected, because a commit could then sit on two disks of one region. One
substitute is enough: with it, four of five voters work.

## Safety

The model is that of the restart protocol: at most one disk, or the disks of one region without a majority, is rolled back and not yet
ready again. Nothing below depends on a timeout. A wrong verdict of "down" costs only availability. This is reasoning, not a machine-checked proof.

1. **Raft.** A demotion, an addition, a promotion and a removal are each one single-voter change, proposed after the previous one is applied and
   after the leader's first entry is committed.
2. **Durability.** A demotion takes 2k+1 voters to 2k. A majority has k+1 members in both, so each new majority is an old one. It spans the same
   number of disks, regions and zones, also in a cluster without regions. A promotion never makes a majority smaller, and a substitute is removed only
   while there are more voters than assigned nodes. `keepsSpread` refuses a promotion or removal that gives one region a majority.
3. **Witnesses.** With n voters, a starting voter hears ceil(n/2) others, so it sees ceil(n/2)+1 logs with its own. A majority has floor(n/2)+1.
   The two sets share at least two members for any n, of which one is intact. For n = 4 that takes two witnesses, and for n = 2 one.
4. **A disk from before a change.** Let K be the last configuration of the best log among the replies, the replica's own included. If a later
   one was committed, then the one after K was committed by a majority of K. By 3, an intact member of that majority has answered. Its log is
   better than the best, or it has deleted that log and reports a newer committed configuration, which `hasQuorum` rejects. So K is the newest committed
   configuration or follows it. This also covers two stale nodes that return to a rolled-back third, since the third needs a witness beyond them.
5. **An uncommitted change.** K may never commit, so the replica also needs a quorum of K's previous voters. A later entry clears those.
6. **An uncommitted clearing entry.** Raft uses a configuration once it is *applied*. A node that holds the demotion without knowing that it is
   committed can still win with the old voters, and commit its empty first entry with them. The previous rule dropped the old voters as soon
   as the clearing entry was in the best log. A rollback of that winner could then leave a term that the fence does not cover. Now the previous voters of the newest
   configuration *known to be committed* count too. Once the clearing entry is committed, a majority of the new voters holds it, every old majority
   includes one of them, and that one refuses a candidate without it. A candidate with it has the commit index of the demotion. We found
   this by reasoning. No random seed needs it, and `TestRestartNeedsThePreviousVotersUntilTheirClearingIsCommitted` requires the wait.
7. **A rolled-back region.** Starting replicas of one region are no witnesses for each other if the other regions can supply enough. That
   test was `2*local < voters`. Two of four voters need `<=`: `TestRolledBackRegionWithHalfOfTheVotersWaitsForAllOthers` loses a commit otherwise.
   An *intact* replica of another region may start behind with two such witnesses, as before. It has forgotten nothing, so it is only a lagging replica.
8. **Readiness.** "Wait until it is ready" ends the rollback of a disk. A learner with a log was ready before its replica had started, with a disk
   that might still say it is a voter. It no longer is.

All nodes need 6 to 8 and the rule below, so healing starts with format 5.

## Liveness

- **All nodes run.** Each voter has its witnesses, unless more disks are empty than the model allows. The prototype stayed leaderless in one seed:
  one of two voters was rolled back to before it joined, held a tombstone, and no leader could tell it otherwise. A voter whose pre-vote times out now
  sends its committed configuration to the others. That includes the node, since it was a learner one change before it was a voter.
- **Convergence.** With a leader and all nodes running, no demotion or substitute is planned. `keepsSpread` blocks a promotion only into a region with
  exactly half of the voters. Then either an assigned node of another region is still missing, whose promotion lifts the block, or that region has an
  unassigned voter that can be removed. So the voters reach the placement.
- **While a region is down,** that argument fails, and `TestRemovalsCompleteWhileARegionIsDown` showed it: a leaving voter waited for its replacement,
  whose promotion would have given their region four of seven. We first left leaving voters out of that count, which [the review](#review) showed to be unsafe. The leaving voter now goes first.

**What is given up.** Let A be demoted on three nodes, B fail, and A then return from a partition. A and C used to continue, and now wait for B. No
rule gives both that and the reboot. If A and C could commit, C could be rolled back and meet B while A is down, and those two could not tell this from
a reboot of C during one long outage of A. A that returns from a *reboot* waited for B before too.

## Tests

`TestRandomOutages` draws 3 to 9 nodes, half of the seeds with regions, and a timeout of 0.2 to 0.6 s. It takes away a minority or a region, and
adds the faults of `TestRandomFaults`, moving partitions, rollbacks to any earlier state, and rollbacks of a whole region. A seed has about 2.5
demotions and one substitute.

| Broken build | Failing seeds of 300 | Directed test |
|---|---|---|
| A restart omits the voters that it does not hear | 104 | Yes |
| Every voter that is down is demoted | 111 | Yes |
| A restart relies on an uncommitted demotion | 0 at first; 13 once a fault cut off the leader just as it proposes | |
| No check of the spread | 6 | |
| `<` for a region with half of the voters | 0 | Yes |
| No announcement of the configuration | 0 | Yes |

The first three are in the mutation suite.

The final code passed 47,000 seeds of `TestRandomOutages`, with 116,574 demotions and 46,049 substitutes, and 8,000 of `TestRandomFaults`. None failed. The goal was 100,000,
and the time ran out.

**Real processes.** `region-blackout` with its 4+5+3 signaling nodes, six relays and 140 sessions ran twice on four cores of a loaded machine. Both runs are
invalid by generator lag (p99 of 140 and 104 ms), so their freezes say little. Each had 24 demotions and kept every invariant. The p99 save gap was
7.9 and 7.2 s, and the p99 join took 3.0 and 2.2 s.

## Review

An independent review, by reading only, found no lost write or stale read with a fixed member list. It found two losses of durability against cea17701 when members change during an
outage. `TestRandomOutages` had missed them, because it checked the voters only in seeds that keep their members.

| Finding | Cause | Result |
|---|---|---|
| With A of three demoted, a node added in B's region made 2 of 3 voters there | The spread was unchecked if a region had exactly half of the placement | Fixed |
| With A of five demoted, the removal of B left three voters, two in one region. A further demotion could leave two | A blocked removal checked neither spread nor size | Fixed |
| The replacement of a leaving voter made 3 of 5 in one region (found while fixing those) | Leaving voters were left out of the count | Fixed |
| A learner that the spread keeps from voting was unready for the whole outage | It awaited its promotion | Fixed: it is ready once its replica has started |
| A running majority of the nodes can be leaderless | Deliberate; see "What is given up" | Documented: the promise is a majority of the current voters |
| A forced start needs only two logs of four voters, or one of two | Safe for intact disks | Documented |
| Two of three nodes share a region. All lose power just as one of the two is promoted, and it returns empty. No replica starts | It needs both previous voters, and one is in its region | Fixed [later](#previous-voters-of-a-regional-majority) |
| The stricter witness rule for a region with half of the voters also applies before format 5 | Not gated by the format | Kept, since it only waits longer |

The fix is one rule, `isSafeChange`, for promotions, substitutes and removals: the majority does not shrink below the placement's, and no region gains a majority that the placement
does not have. A demotion needs as many voters as assigned nodes, which implies the same. A new node is promoted only once the topology has its region.

- **Waiting, or promoting a node that is down.** Promoting the demoted learner again would let every removal complete as at cea17701. It needs a safety argument for a stale disk that becomes
  a voter unseen, so the removal waits instead. That is stricter than cea17701, where two removals during an outage could shrink five voters to three. Removing the other dead members ends the wait.
- **Four members.** From 1+1 voters, a placement of 2+2 is reachable only through 2+1, and the exchange of a voter in 2+1+1 only through 3+1+1 or three voters. Waiting would never end, so
  `planUnavoidableChange` takes that step once all four assigned nodes are up to date. A crash between it and the next step leaves the regional majority until the node returns. Joint consensus
  would avoid that, but the restart protocol knows only single changes.

`TestRandomOutages` now changes members during outages, and checks both limits in every seed, against the weakest placement of its member lists so far. Without the fix, 6 of 200 seeds fail,
and so do the four directed tests in `voter_safety_test.go`. With it, 3,000 seeds pass, and 600 of `TestRandomFaults`. `TestRandomOutages` still rolls back a whole region only in seeds that keep their members.

## Previous voters of a regional majority

Of 22,500 further seeds, one (1007352) left a group without a replica. The removal of a member had given three of five voters to one region, which had had three of six. All three
restarted while one of the other previous voters had no log. Each needed three witnesses of the previous voters, and did not count its own region. The review's open finding has the same form.

A starting replica now counts its own region among the *previous* voters if that region holds a majority of the *current* ones, and every voter of both sets has answered. Waiting
could then reveal no further log. The one case that this admits within the model is a rollback of that region while the change is uncommitted. Every majority of the previous
voters then includes a voter of another region, whose disk is intact and has been seen. Without the second condition, a region that was rolled back to such a moment could start from its own disks.

Of the next 18,500 seeds, 2014396 stopped a group in another way. A removed voter, the only one of its region, lost its disk, and then all nodes restarted while the entry that clears the previous voters was in
a log but not committed. The other four needed it as a witness. It refused to copy a log whose last configuration omits it. It now copies one for as long as the committed configuration lists it as a previous voter.

Of the next 25,000, seed 3010122 left a removed node with its replica for good, and so unbalanced. It held an uncommitted entry of term 33, and took the configuration of term 30 that the leader of term 34 committed for one of
a lost history. It now believes a leader whose term is above its whole log. No commit was lost in any of these 66,000 seeds. The code with all three fixes has passed 108,500 further ones without a failure: 73,000, and then
8,000,000 to 8,000,499 and 8,001,000 to 8,035,999 on 978e3fca. After rounds of reads were allowed to overlap, 9,000,000 to 9,011,999 passed too.

## Leaders

Followers campaigned in the order of the placement, which is nearly the same for all shards of one leader. After a cold restart, a node's election
timeout grew with its load, so the least loaded node won everything. The table has the most shards, of 24, that one node leads:

| Case | Before | After | Even |
|---|---|---|---|
| One of 3 nodes fails | 16 | 12 | 12 |
| One of 5 | 10 | 6-7 | 6 |
| One of 12 | 3-4 | 3 | 3 |
| One region of three, 12 nodes | 5-6 | 4 | 3 |
| Cold restart of 5 nodes, four of them paused for up to 0.1 or 0.2 s at a time | 24 | 5 | 5 |

- Two greedy orders of successors, by rank and by region, left 5 after a region's failure. So did a local search on the squared load, which we kept for
  its 3 on twelve nodes. The planned successor does not always win between regions, presumably because round trips exceed the stagger. One handover gives 4, and costs a gap of up to 0.7 s. At first it came after 3 s, and delayed the demotion by as much. It now comes after 6 s.
- A delay of 1 s for all but the first voter gave 5 in most cold restarts, but 8 in one, and took up to 2.3 s. The first voter now also ignores its load, since it
  has no slow leader to wait for. All of 30 seeds give 5, after 0.5-1.8 s instead of 0.6-0.9 s.

## Admissions

[Admissions no longer need shard 0](admission-without-shard-0.md).
