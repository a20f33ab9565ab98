# A relayed call saved nothing for over 7 s after its region failed

**Found by** a model that reviewed eased tests. `TestSessionsUseTheirRegionAndSurviveItsLoss` had required a save within 7 s of the loss, and later within 17 s.

**Symptom.** With the first bound, the test failed 20 of 20 runs.

**Cause.** The media moved to its standby at once, so the peers saw no fault. They sent their next ping up to 3 s later, and gave the node the 2.4 s that a
slow one gets while media flows. Their sockets were replaced about 4 and 5.5 s after the loss.

**Fix.** In a cluster with regions, a move of the media from one relay to another makes the socket suspect, as a change of address does: the peer pings at once, with the short
margin. In one region a relay and a node do not fail together, so nothing changes there.

The test also skipped its check of the relays whenever the generator lagged. That check held in all 6 overloaded runs that we provoked, and now always runs.

**Cost.** One ping for each such move. A node that then takes over 300 ms beyond two round trips loses that socket.

**Tests.** That test with its first duration and bound, which passed 72 of 72 runs, and 10 of 10 with a bound of 5 s. `TestMoveToAnotherRelayFindsAFailedRegionAtOnce` uses virtual time.
