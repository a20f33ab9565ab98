# A change of leader forgot that a peer had closed

An independent model tester closed the expert's program, and restarted the nodes within 15 s. The session then read `degraded` instead of `absent`, and its end recorded
a freeze of 50 s that nobody had seen.

**Cause.** That a peer closed its socket was the leader's soft state. No gateway repeats it, and it reached the registry only through `absent`, after 15 s.

**Fix.** The leader commits the time of the closure, and removes it when that instance returns. The next leader loads it. The commit waits 0.5 s, because a peer that replaces
its socket also closes one. Letting the gateway repeat the closure was rejected, since a rolling restart ends the gateway too.

**Cost.** One commit for a closed tab, in registry format 4. A leader that is lost within that half second still takes the closure with it.

**Test.** `TestClosedTabOutlastsAChangeOfLeader`.
