# A restarted local cluster found its port in use

**Found by** a model developer, once, in `TestDataDirectoryKeepsIdentityAndSessions`.

**Cause.** A parallel test was starting a process, which holds copies of its parent's listeners until its exec. So the first cluster's port lock outlived its `Close`.
A loop that closes a port and listens on it again failed 135 times in 30,000 while another goroutine started processes, and never without that.

**First fix.** A cluster that reuses stored ports waits up to a second for each lock. That left the same race for the other ports of a block, which are probed, closed
and then opened by the node, and for `testsupport.ReserveAddress`.

**Fix.** All three shut the socket down before they close it, which on Linux ends the listening for every copy. The loop then never failed. The wait remains for other systems.

**Cost.** None.

**Test.** `TestPortThatAChildHoldsIsFreeOnlyAfterItsRelease`.
