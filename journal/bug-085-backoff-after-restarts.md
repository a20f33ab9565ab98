# Bug 85: repeated restarts left a call without a standby

**Found by** an independent model tester.

**How it showed.** After seven restarts of the field peer, a relayed call got no second relay path, and the loss of its relay
froze it for 10 to 13 s.

**Cause.** The paths of each rejoin counted toward the expert's backoff, although they had not failed.

**Fix.** A new instance of the other peer resets the backoff, as one of the expert always did. The shard leader's own limit
and admission still bound a crash loop.

**Cost.** A field peer in a crash loop makes the expert ask for relay paths without backoff, within those limits.

**Test.** `TestRelayedCallGetsItsStandbyAfterRepeatedRestarts` in `internal/harness/simulation`.
