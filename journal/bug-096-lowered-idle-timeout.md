# A lowered idle timeout ended working calls

An independent model tester lowered `session-idle-timeout` from 24 h to 40 s in a rolling restart. A direct call that then lost signaling for 20 s ended as `expired`.

**Cause.** A leader writes a session's presence once in a sixteenth of the timeout, and a sweep allows for that sixteenth. The new leader applied the allowance of the new
timeout, 2.5 s, to marks that were up to 90 minutes old.

**Fix.** The registry remembers the timeout of the last sweep. When a sweep has a lower one, all idle times start again.

**Rejected.** A leader could wait a whole timeout after its election, which needs no stored state. But no session would then expire in a cluster with one election a day.

**Cost.** Two numbers in the snapshot of format 4. After the timeout is lowered, and once after the upgrade, abandoned sessions stay for up to one more timeout.

**Test.** `TestLoweredIdleTimeoutExpiresNoSessionEarly`. The first attempt worked.
