# Bug: `registry_unavailable` outlasted the registry's outage

**Found by** an independent model tester, as a lead. The simulation reproduced one way to it.

**How it showed.** A joining peer was told that the registry was unavailable, and then lost its own link. It blamed the service for as long as it stayed offline, although the registry was back.

**Cause.** The reason came from the newest reply to the join, whatever its age.

**Fix.** That reply explains the status only until every node has been silent for 15 s. The reason is then `signaling_unreachable`, or the cause of the stall.

**Cost.** None was found. The status itself is unchanged.

**Test.** `TestRegistryIsNotBlamedOnceNoNodeAnswers` in `internal/harness/simulation`.
