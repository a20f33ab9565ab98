# A replaced process disturbed its successor

**Found by** a review of the documents by a model, from an earlier observation that docs/operations.md only warned of.

**Symptom.** A paused node was replaced under its ID, and then resumed. Calls stayed degraded.

**Cause.** The other nodes took each announcement as the node's current state, so its address and its leaderships alternated between the two
processes.

**Fix.** Every envelope has the start time of its process. While two are heard, all nodes use the later one, and still report the duplicate.
Preferring the process that a node heard first needs no clock, but nodes would disagree after a restart.

**Cost.** A node that restarts with an earlier clock, or on the previous release, is ignored for 500 ms.

**Test.** `TestReplacedProcessIsIgnoredWhileItsSuccessorRuns`.

**Follow-up.** An independent model tester noted that a replaced machine which reboots has the later start, and displaces its replacement. The creation time of the
data directory now decides first. `TestReplacedMachineThatBootsLaterIsIgnored` shows it.

**Regression.** An independent model tester found that nodes then heard one process and answered the other. `cluster backup` through the replacement
failed after the paused process resumed, and before the follow-up neither process counted towards a quorum. A changed address applied only to future
connections, and an idle connection to the old process stayed open. The mesh now replaces such a connection before its next write, and keeps the queued
messages. That costs one reconnection for each channel. `TestFirstMessageAfterAnAddressChangeReachesTheNewAddress` shows it.

**A regression of these fixes.** Once connections followed a node's address, the earlier process came back into use when the later one stopped. The leader's
heartbeat then committed entries that only the later one had acknowledged, and Raft panicked. The replica now runs the restart protocol, as a rolled-back
one does. `TestSecondNodeWithOneIDIsNamed` panicked without that.

## Votes of the earlier process

**Symptom.** Nodes 1, 2 and the replacement of node 5 committed a write. With those cut off, the resumed process and the two lagging nodes elected a leader without it.

**Cause.** The restart protocol voids what earlier processes did, and assumed that they have ended.

**Fix.** Each start of a replica has a generation: the term of its fence, and 16 random bits. The fence stores it at its quorum, and every Raft message repeats all that
its sender knows. Messages of an earlier generation are ignored, and their sender starts again. A majority with the earlier process includes a node of that
quorum, so the candidate or leader learns of the later one with that node's response, and ends its term if it has already counted the earlier one.

**Rejected.** Remembering the later process only at the nodes that heard it fails when the candidate is the one node that did not. Restarting every replica that has
been out of contact would stop a shard whose third node pauses while two are down. Sending the generations only with votes misses a leader that is elected during the fence.

**A second bug.** The random test still diverged in most seeds. A replica that started again within its process kept log entries that its snapshot covers, and Raft
applied them twice. The restart on a heartbeat, above, had that bug. Raft is now given the applied index.

**Cost.** About 50 bytes in each Raft message and each stored hard state. A process of an earlier release has no generation, and is still heard.

**Tests.** `TestReplacedProcessFormsNoMajorityWithLaggingReplicas` failed in 16 of 16 variants, and `TestAlternatingProcessesWithOneIDLoseNoCommit` in about half of its seeds.
