# Bug 45: a resume during an outage moved the deadlines

**Found by** an independent model tester.

**How it showed.** The link of a paused call failed, and a user resumed 1.4 s later. `recovering` came after 2.8 s and `degraded` after 15.4 s.

**Cause.** At the resume, `health.Monitor` stopped expecting heartbeats, and counted the resume as the video's first evidence.

**Fix.** Heartbeats stay expected until the first fresh frame. It has no cost.

**Test.** `TestResumeDuringABlackoutDoesNotExtendTheDeadlines` in `internal/harness/simulation`.
