# Relay drains used up the backoff of new paths

**Found by** an independent model tester.

**How it showed.** After six drains in 40 s, relayed calls had no standby, and the crash of a relay froze them for 9 to 28 s beside an idle one.

**Cause.** The replacement of a retired path counted toward the backoff, although no path had failed. It is a twin of [bug 85](bug-085-backoff-after-restarts.md).

**Fix.** Each path that has answered and is then retired makes one creation free. A reset of the backoff was rejected, because a relay whose reports flap would then lift it for failing paths too.

**Cost.** Only the shard leader's limit and admission bound the paths that drains cause.

**Test.** `TestRelayedCallKeepsItsStandbyThroughRepeatedDrains` in `internal/harness/simulation`.
