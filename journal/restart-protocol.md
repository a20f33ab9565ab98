# Restart protocol, bootstrap and membership

## Problem

Raft assumes that a disk never forgets. A replica that returns under its ID with an empty or restored disk can vote twice
in a term and retract an acknowledgement. A preliminary simulation of the bare library, with fixed membership and
synchronous storage, gave these failing runs out of 50,000:

| Option | 3 replicas | 5 replicas |
|---|---|---|
| No protocol | 39,279 | 28,199 |
| Poll the peers and replace a replica found behind | 346 | 406 |
| The same, adopting the term and gating campaigns | 129 | 364 |
| New term, votes restricted, no copy | 0, but votes while behind | the same |
| New term and log copy, without the nonce check | 6 | 0 |
| New term and log copy (chosen) | 0 | 0 |

Abstaining until a leader has caught the replica up deadlocks after a total power loss.

## Protocol

A starting replica R handles no Raft message until it has done this (`core/restart.go`). A quorum is a set of *other*
voters that intersects every majority: 3 of 4, or 2 of 2.

1. Poll a quorum for the highest term M.
2. Raise a quorum to M, durably.
3. Raise a quorum to M+1. The best last position among the replies is the floor.
4. If R's log is below the floor, copy the log of the peer that reported it.
5. Store the copy and term M+1, with the vote spent, in one write.

Why it is safe, by reasoning rather than proof:

- A voter rises to t-1 before it answers a pre-vote for t. So no candidate that R voted for is above M+1, no leader that
  R acknowledged is above M, and step 3 voids everything that R did before.
- Every majority shares two members with the quorum plus R. At most one of them has lost state, so the floor is at or
  above an intact log that holds each earlier commit.
- "At most one" must hold for the whole of step 3, so a reply counts only if its process nonce was known before the round.

## Additions to that design

**Bootstrap.** Writing an initial snapshot whenever a flag is set fails when the flag stays on a wiped node (295 of 300
seeds). A one-shot command is safe, but needs an operator step in every deployment. We made creation a case of the
protocol instead: a replica without a log never counts towards a quorum, and the initial snapshot appears only if every
configured member reports that it knows of no leader and computes the same placement.

**Membership.** A rolled-back disk also holds an old configuration. Each configuration entry therefore carries its whole
result, fences go to all members, and the quorum is taken from the best log among the replies. A leader may still use the
configuration before the last one, so the quorum must hold in both. An entry that changes nothing ends that overlap;
otherwise a removed node could be needed forever. A new learner starts through the same protocol, which costs one election
per move but leaves one way to create a replica.

**Copy.** It starts at the requester's commit index where the source still has that entry, and carries the source's
commit index. Without that index, a replica could campaign under a configuration two changes old.

**Corruption.** Pebble's corruption marker missed 4 kinds of damage in our test (a truncated table, a deleted table,
manifest or format marker). Any failure to open now counts as corruption unless the lock or the operating system caused it.

## Simulation

`TestRandomFaults` runs the real core with 50 faults a seed: crashes, pauses, rollbacks, slow disks, loss, duplication,
delays up to 2 s, partitions, power loss, drains and membership changes. Deliberately broken builds, 300 seeds each:

| Change | Failing seeds |
|---|---|
| Copy skipped | 299 |
| Bootstrap without asking | 295 |
| Reads without confirmation | 98 |
| Quorum one smaller | 12 |
| Copied tail treated as committed | 6 |
| Acknowledgement before the sync | 3 |
| No new term | 0; `TestFenceVoidsForgottenAcknowledgement` catches it |
| No nonce check | 0; `TestRepliesFromSuccessiveRollbacksFormNoQuorum` catches it |
| Previous voters ignored | 0; the rule rests on reasoning |

The final code passes 30,000 seeds. What went wrong on the way:

- 5 of the first 20,000 seeds started a *learner* below an earlier commit. We had given it the voters' quorum, but its
  own log is in no majority, so one rolled-back reply was enough. Requiring one more reply would make a dead node of three
  irreplaceable. A non-voter now needs one more reply, or the usual number from peers that have completed their own restart.
- 1 of the next 30,000 seeds found that deleting a removed replica is itself a loss of state. After a power loss, a
  rolled-back peer and a lagging one convinced the removed node that it was still a voter, and the three were a majority of
  the old configuration. We had judged a tombstone unnecessary because empty replicas never count in *others'* quorums. A
  node now stores every committed configuration that excludes it.
- A membership request reported success from the local member list, which may be stale. It now waits for its own ID in
  a committed topology. We found this while reading failures whose real cause was the test restarting a removed node.
- Two seeds stopped for good, correctly: a disk was wiped while another of three had never completed its first start,
  which cannot be told from two wiped disks. The fault generator now counts a node as empty until it has been ready once.
