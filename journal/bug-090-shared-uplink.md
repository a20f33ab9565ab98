# Bug 90: calls that share an uplink freeze (partly fixed)

**Found by** an independent model tester.

**How it showed.** Five calls with files on one link sometimes froze for 1 to 6 s. That reproduction passed in the one run
made here. [Mutual competition](mutual-competition.md) had also left crowded sites worse than in release bfc521f.

**Cause.** For crowded sites: each call kept a floor and a reserved limit during a drain, so together they never emptied the
queue. For the rarer freezes of a few calls, it is not known.

**Fix.** Both rules are removed. Cells are the mean stall of a site's worst call on 16 seeds, in seconds.

| Code | 10 calls on 4 Mbit/s | 16 on 4 Mbit/s | 12 on a satellite link of 2 Mbit/s |
|---|---|---|---|
| bfc521f | 3.4 | 36.5 | 9.8 |
| With both rules | 1.6 | 28.5 | 19.8 |
| No floor | 0 | 22.8 | 13.4 |
| No reserved limit | 1.9 | 13.4 | 23.2 |
| Neither (kept) | 0 | 16.3 | 6.4 |
| Both, mostly only for a flow that has competed; fails an existing test | 0 | 16.8 | 3.6 |

**Cost.** Together with the change for [slow links](bug-088-steady-narrow-link.md), the mean stall of 50 held-out cases rose
from 0.16 to 0.55 s for a call beside TCP, and from 2.6 to 3.1 s for a site beside it. The corpus counts neither as
significant.

**Test.** `TestTenCallsOnOneCellularLinkDoNotStall` in `internal/peer/engine/dataplane`.
`TestSixteenCallsOnOneCellularLinkDoNotStall` and `TestFourUploadsOnOneSatelliteLinkStallOnNoSeed` show what is left, and are
expected to fail.
