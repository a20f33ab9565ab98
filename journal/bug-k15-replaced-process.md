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
one does. `TestSecondNodeWithOneIDIsNamed` panicked without that. Until the first heartbeat, the earlier process can still vote with its shorter log.
