# Freeze searches miss sessions beside a node of a457f88

**Found by** an independent model tester.

**How it showed.** During that upgrade, `--min-freeze 4s` found 5 of 9 sessions, and `--order longest_freeze` was unsorted.

**Cause.** The old leader applies such a query to the latest freeze only.

**Fix.** Those queries give 503 until the cluster has format 3.

**Not changed.** A retried `freeze.recorded` can gain the fields that a457f88 does not know, when its shard moves to a new node. No field
that both bodies have differs.

**Cost.** They are unavailable during an upgrade from a457f88.

**Tests.** `TestUpgradeFromSecondReleaseStallsNoCall`.
