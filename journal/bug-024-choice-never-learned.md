# Bug 24: a peer without signaling missed a pause, resume or leave

**Found by** independent model testers.

**How it showed.** The field peer had working routes but no signaling. After a loss of 150 ms it never learned of the expert's pause, and its
camera kept sending. The same held for a resume, for any leave, and for any choice while 40 transfers were paused.

**Causes.**

1. A heartbeat carried the intent only until the registry had committed it, which is about one heartbeat.
2. An intent that made the control exceed 320 bytes was left out whole, with its pause and mute flags.
3. A leave closed the paths before any heartbeat could announce it.

**Fix.**

1. The receiver answers an announcement with a receipt, and the sender repeats it until then. A rejoin voids the receipts.
2. A large intent travels in parts, each with all flags and one range of transfer IDs. The receipt names the next range.
3. After a leave the paths stay open, without payload, until the receipt or 2 s after the session's end. The other peer stops its video and
   speech, reports `Left` in its settings, and has the reason `peer_absent`.

An announced leave does not end the other peer's instance. One corrupt datagram could then end a call, and a leave that was never committed is
lost with its store, after which the session goes on.

**Cost.** `Done` can follow a leave up to 2 s later, if the other peer is unreachable or of an earlier release. Such a release sends no receipts, so
every heartbeat to it carries about 10 bytes of intent once the user has made a choice.

**Limit.** The session's end releases its relay paths. A peer that has only those, no signaling, and loses the first heartbeat learns of the leave from the registry.

**Tests.** `TestChoiceIsRepeatedUntilThePeerWithoutSignalingHasIt`, `TestIntentThatExceedsAHeartbeatArrivesWithoutSignaling`,
`TestLeaveReachesThePeerWithoutSignaling` and `TestLeaveOfThePeerWithoutSignalingArrivesAfterAnOutage` in `internal/harness/simulation`.
