# Working calls read `recovering` after a node's graceful restart

**Found by** an independent model tester, who saw up to 13.7 s of it with two nodes of five down. We reproduced it on five production nodes with ten calls. After a restart that
took 8 s, three working calls even became `degraded`.

**Wrong guess.** It looked like a twin of the [late reports](bug-k13-overloaded-leases.md), or like the 2 s that a process waits for a bare majority.

**Cause.** A peer whose media flows dials only every 4 to 12 s once a node has shed it, to spare an overloaded cluster. A drain uses the same error code. A dial to a node that was
down also used up one such gap, so the peer's lease of 5 s ran out. The next step of a rolling restart could do the same without any node down.

**Fix.** Only a retry-after of at least 0.5 s slows the dials, and a drain asks for less. A dial that reaches no node starts no long gap until every node has been tried.
In the same run, all ten calls were then `healthy` at the first read after each restart.

**Cost.** A peer that an overloaded cluster has shed may leave one unanswered dial at each node, 2 s apart, before it slows down. Peers of earlier releases behave as before.

**Tests.** `TestPeerFollowsARollingRestartWithinItsLease` and `TestShedPeerSkipsNodesThatAreDown`. `newShedFixture` now gives the retry-after that nodes send, and
`TestPeerThatEveryNodeShedsDialsRarely` keeps the protection.
