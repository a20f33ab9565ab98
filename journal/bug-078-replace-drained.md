# Replacing a drained node never completed

**Found by** two independent model testers.

**Symptom.** `cluster replace`, `add` and `remove` waited for their whole timeout while any node was drained.

**Cause.** They wait for balance, which required every preferred leader to lead. A node that is drained, or has a slow disk, a wrong clock
or no relay, never does.

**Fix.** Any leader counts as balanced once the preferred one has run for 5 s without being able to lead. Without that delay, a node that
has just started would make the cluster look balanced too early.

**Cost.** Such a command takes 5 s for each change of the members.

**Test.** `TestClusterBalancesWhileAMemberCannotLead`.
