# A restarted local cluster found its port in use

**Found by** a model developer, once, in `TestDataDirectoryKeepsIdentityAndSessions`.

**Cause**, by reading; it was not reproduced. A parallel test was starting a process, which holds copies of its parent's listeners until its exec. So the first cluster's
port lock outlived its `Close`.

**Fix.** A cluster that reuses stored ports waits up to a second for each lock.

**Tests.** That test, unchanged.
