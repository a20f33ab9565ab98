# Paused nodes dated a freeze 4 s late

An independent model tester paused all nodes of bfc521f for 4 s while a freeze's report was on its way. The registry dated the freeze by the report's arrival.

The changes in [freeze-reports.md](freeze-reports.md#dates-crashes-and-sleep) had already fixed it: pongs carry the cluster's time, for 7 bytes each, and the report states its
departure. `TestFreezeIsDatedByItsDepartureFromThePeer` now has this trigger.

**Cost.** Those 7 bytes in each pong. This bug needed no further change.
