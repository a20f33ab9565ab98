# A late call could not leave a draining relay

An independent model tester drained relays under a call with a round trip of 1.2 s, which plays as `video_late`. Each drain lasted its whole timeout, and in the
second the picture stopped for 3.6 s, or 20 s without a standby.

**Cause.** Only the completion of an attempt takes a path out of use, and a late picture completes none. So the retired path was never dropped, although the media had
moved to the spare. When that spare was retired in turn, it blocked its own replacement, and without an active path the planner saw no need for one.

**Fix.** The planner judges by the path that carries the media. If that is retired, it adds a replacement beside it. Once another path has carried an unrecovered call
steadily, it drops the retired one, in use or not.

**Failed attempt.** The first version dropped a retired spare as soon as the best route changed. Without a standby it then dropped the replacement too, as an idle spare, at
the next change of route. An unrecovered call now keeps its spare.

**Cost.** Adding a path beside a retired spare needs registry format 4.

**Test.** `TestLateCallLeavesDrainingRelaysWithoutAStall`.
