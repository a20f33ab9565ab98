# After a clock step, a freeze of 20 s was stored as 5 s

An independent model tester set all nodes' clocks back by 30 s early in a call.

**Cause.** The registry limits a session's freezes to its age, against false reports. It took the age from the wall clock, and noticed a step only while that was negative.

**Fix.** The age is the greatest of three: by the wall clock, by the leader's monotonic clock, and by the shard clock, which spans changes of leader.

**Cost.** One number in a session, and one in such a command, in format 4. The shard clock lags by up to 30 s. After both a step and a change of leader, a call that was frozen for all but
30 s of its life can therefore still lose that much.

**Test.** `TestFreezeKeepsItsDurationAfterTheClocksStepBack`.
