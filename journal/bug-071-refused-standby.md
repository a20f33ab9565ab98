# A refused standby blocked the relay fallback

Two independent model testers found it. A direct call beside a relay at 90% had no standby. When its route failed, it froze for 33 s although the relay had room for it.
A peer that restarted on a full relay froze as long, and one that rejoined while all relays were down froze for 10 s after their return.

**Cause.** The expert asks for a spare relay path after each epoch. The leader admitted that request as a recovery, but placed it as a standby, so it was refused, with a retry
after 10 s. The refused request kept its slot in the engine, and a fallback is not allowed while that slot is taken.

**Fix.** A spare path that would carry the session at once may use the last tenth of a relay, and is retried after 2 s. That also heals released peers. The engine no longer lets a
refused standby hold back an attempt, which also works with released nodes, and withdraws it so that only one request spends admissions.

**Not changed.** A rejoin is still placed before its old path is released. On a full relay it gets that capacity back with a retry, 2 to 4 s later, unless another call takes it first.

**Cost.** A stalled session without a relay spends an admission every 2 to 3 s instead of every 10.

**Tests.** `TestCallWithoutAStandbyTakesTheCapacityForStalledSessions` and `TestRejoinWithoutARelayHealsSoonAfterOneHasCapacity`. The simulation's relays had no capacity limit, which hid the bug.
