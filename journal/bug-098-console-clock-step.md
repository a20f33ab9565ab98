# Bug 98: after a clock correction, the console shows old counts as current

**Found by** an independent model tester, at bfc521f.

**How it showed.** With the node's clock set back by 10 minutes, the overview said "healthy 3" for three degraded calls.

**Cause.** The page asked for the samples after its newest, which lay in the future. It took the empty answer for a fresh view.

**Fix.** The node drops the samples that are later than a new one. The page asks for its newest sample again, and reloads all if the node no
longer has it.

**Cost.** One more sample in each answer. The chart loses the samples of the repeated period.

**Tests.** `TestSamplesStayInOrderAfterTheClockIsSetBack`, `TestConsoleShowsCurrentCountsAfterTheClockIsSetBack`.
