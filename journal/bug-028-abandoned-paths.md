# Closed tabs kept their relay capacity

An independent model tester made ten calls, one after another, whose peers closed without leaving. Two small relays then had no allocation and no traffic,
but refused the cluster's only call. A default relay would have been full after 5,000 such calls in a day.

**Cause.** A path is reserved until its session expires, after 24 h. The relay reported every reserved path as load, and an active one without traffic even as
starting, which also lowered the rate caps of live calls. The allocations of a killed tab counted for their ten minutes too.

**Fix.** The relay leaves a path out of its load after 30 s without traffic, and at its allocation limit replaces an allocation of such a path. The leader also marks
the paths of an `absent` session. The probes of the peer that still waits then count only as a standby, and a restarted relay does not count those paths for its first 30 s.

**Rejected.** Dropping the paths would be simpler, but silence is also what a regional outage looks like, and each returning call would then need an admission.
The reservation costs a few hundred bytes and stays.

**Cost.** If both peers of many calls are silent for over 30 s while new calls fill the relay, their return exceeds its guaranteed rate. All calls then share the egress equally.
The path counts in the API and the console omit these paths.

**Tests.** `TestPathWithoutTrafficHoldsNoCapacityButStillForwards`, `TestPathOfAnAbsentPeerCountsOnlyAsAStandbyWhileItIsUsed` and
`TestRelayLearnsThatAPeerIsAbsentAndThatItHasReturned`.
