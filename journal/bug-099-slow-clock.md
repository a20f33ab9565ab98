# A node whose clock stepped back could not reconnect

**Found by** an independent model tester.

**Symptom.** After a step of two hours and a short loss of its links, the node stayed unreachable, no longer named its clock, and issued
tokens that the others refused.

**Cause.** The correction came only from the peers that were heard, so it vanished with them. TLS between nodes used the uncorrected clock,
by which their certificates were not yet valid.

**Fix.** A node remembers the cluster's time as an offset from its monotonic clock, and uses that while it hears too few members. It
verifies certificates by the corrected time. Keeping the last correction would be simpler, but is wrong once the clock steps again or is
repaired.

**Cost.** If all clocks are stepped while most nodes are down, the running ones keep the earlier time until a majority returns.

**Test.** `TestIsolatedNodeKeepsTheClustersTime` and `TestBothEndsVerifyCertificatesAtTheIdentitysTime`.
